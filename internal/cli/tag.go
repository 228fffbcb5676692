package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"
	"time"

	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/origin/originclient"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/platform/retry"
)

// quorumFlag is that of the commands that can do without an origin.
type quorumFlag struct {
	// MinOrigins lets a release go on while an origin is down. It is off because the image then has fewer copies until that origin
	// catches up. Set it while an origin is being repaired. See journal/catalogue.md.
	MinOrigins *int `placeholder:"N" help:"Go on if this many origins take the image; the rest catch up. This counts copies. The change still needs a majority of the votes, so a farm of two origins needs a witness (default: every origin, and one for a tag)."`
}

// least is 0 for every origin.
func (f quorumFlag) least() (int, error) {
	if f.MinOrigins == nil {
		return 0, nil
	} else if *f.MinOrigins < 1 {
		return 0, wrongValue{errors.New("--min-origins must be at least 1")}
	}
	return *f.MinOrigins, nil
}

// copies words how far an image has got.
func copies(copies, origins int) string {
	text := fmt.Sprintf("on %d of %d origins", copies, origins)
	if copies < origins {
		text += ", and the rest catch up when they return"
	}
	return text
}

type tagCommand struct {
	Image string `arg:"" help:"NAME, NAME@DIGEST, or another tag. With --back, the tag itself."`
	Tag   string `arg:"" optional:"" help:"The tag to make or move."`
	Back  bool   `env:"-" config:"table" help:"Undo the tag's last move. A repeat changes nothing, so add --if to go further back."`
	If    string `env:"-" config:"table" placeholder:"OLD" help:"Exit 1 unless the tag points at this NAME or NAME@DIGEST. Write none for a tag that must have no image yet."`
	quorumFlag
	Farm farmFlags `embed:""`
}

// Validate is called by the parser.
func (c *tagCommand) Validate() error {
	if c.Back == (c.Tag != "") {
		return errors.New("want `tag IMAGE TAG` or `tag --back TAG`")
	}
	return nil
}

func (c *tagCommand) Run(e *env) (err error) {
	tagging := catalog.Tagging{Tag: c.Tag, Back: c.Back}
	if c.Back {
		tagging.Tag, err = c.Image, store.CheckName(c.Image)
	} else {
		tagging.Image, err = catalog.ParseRef(c.Image)
	}
	if err == nil && c.If != "" {
		tagging.If, err = catalog.ParseRef(c.If)
	}
	if err != nil {
		return wrongValue{err}
	}
	return moveTag(e, c.Farm, c.quorumFlag, tagging)
}

type untagCommand struct {
	Tag string `arg:"" help:"The tag to delete. Its image and its history stay."`
	quorumFlag
	Farm farmFlags `embed:""`
}

func (c *untagCommand) Run(e *env) error {
	return moveTag(e, c.Farm, c.quorumFlag, catalog.Tagging{Tag: c.Tag})
}

func moveTag(e *env, flags farmFlags, quorum quorumFlag, tagging catalog.Tagging) error {
	least, err := quorum.least()
	if err != nil {
		return err
	}
	client, err := flags.connect(keys.Publisher)
	if err != nil {
		return err
	}
	defer client.Close()
	done, err := client.Tag(e.ctx, tagging, least)
	plainBack := tagging.Back && tagging.If.Name == ""
	if plainBack && retry.Worthwhile(err) {
		return fmt.Errorf("%w; add --if and the image to undo, so that a repeat cannot undo a newer release", err)
	} else if err != nil {
		return err
	}
	err = e.printChange(done, func(w io.Writer) {
		fmt.Fprintln(w, describeMove(done.Tagged))
		if done.Repeat && tagging.Back {
			fmt.Fprintf(w, "to go further back, run `swarmboot tag --back %s --if %s`\n", done.Tag, done.Image.Name)
		}
	})
	if err == nil && plainBack {
		client.Acknowledge(e.ctx, tagging.Tag)
	}
	return err
}

func describeMove(done catalog.Tagged) string {
	if done.Stayed {
		return fmt.Sprintf("%s has moved since %s was first published, and stays as it is (%s); `swarmboot tag %[2]s %[1]s` moves it",
			done.Tag, done.Image.Name, cmp.Or(done.Was, "deleted"))
	}
	text := done.Tag + " is deleted"
	if done.Image.Name != "" {
		text = fmt.Sprintf("%s is now %s@%.12s", done.Tag, done.Image.Name, done.Image.Digest)
	}
	if done.Was != "" && done.Was != done.Image.Name {
		text += " (it was " + done.Was + ")"
	}
	if done.Repeat {
		text += "; an earlier command did that, and this one changed nothing"
	}
	return text
}

type tagsCommand struct {
	Tag  string    `arg:"" optional:"" help:"Only this tag."`
	Farm farmFlags `embed:""`
}

func (c *tagsCommand) Run(e *env) error {
	return showOverview(e, c.Farm, func(_ *originclient.Client, all originapi.Overview) error {
		maps.DeleteFunc(all.Tags, func(tag string, _ catalog.Tag) bool { return c.Tag != "" && tag != c.Tag })
		if c.Tag != "" && len(all.Tags) == 0 {
			return fmt.Errorf("tag %s: %w", c.Tag, originapi.ErrNotFound)
		}
		return e.print(all.Tags, func(w io.Writer) {
			table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
			fmt.Fprintln(table, "TAG\tMOVE\tIMAGE\tWHEN")
			for _, tag := range slices.Sorted(maps.Keys(all.Tags)) {
				for _, move := range all.Tags[tag] {
					image := cmp.Or(move.Image, "(deleted)")
					if move.Back {
						image += " (back)"
					}
					fmt.Fprintf(table, "%s\t%d\t%s\t%s\n", tag, move.Number, image, move.At.Local().Format(time.DateTime))
				}
			}
			table.Flush()
		})
	})
}
