package cli

import (
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/dustin/go-humanize/english"

	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/platform/vfs"
)

type verifyCommand struct {
	Store string    `default:"/var/lib/swarmboot/store" placeholder:"DIR" help:"The store to check. Its origin may be running."`
	Farm  farmFlags `embed:""`
}

type verifyResult struct {
	Images  int            `json:"images"`
	Damaged []damagedImage `json:"damaged"`
}

type damagedImage struct {
	Name     string `json:"name"`
	Reason   string `json:"reason"`
	Repaired bool   `json:"repaired"`
}

func (c *verifyCommand) Run(e *env) error {
	if _, err := os.Stat(c.Store); err != nil {
		return fmt.Errorf("no store: %w", err)
	}
	st, err := store.Open(vfs.OS, c.Store)
	if err != nil {
		return err
	}
	defer st.Close()
	records, err := st.Records()
	if err != nil {
		return err
	}
	held, err := catalog.Needed(vfs.OS, c.Store, records)
	if err != nil {
		e.log.Warn("checking every removed image, since any may be in use", "err", err)
		for _, record := range records {
			held = append(held, record.Digest)
		}
	}
	found, err := st.Verify(e.ctx, held...)
	if err != nil {
		return err
	}
	result := verifyResult{Damaged: []damagedImage{}}
	var failures error
	for _, damage := range found {
		err := c.repair(e, st, damage)
		if err != nil {
			failures = errors.Join(failures, fmt.Errorf("cannot repair %s: %w", damage.Name, err))
		}
		result.Damaged = append(result.Damaged, damagedImage{damage.Name, damage.Reason, err == nil})
	}
	images, err := st.Images()
	result.Images = len(images)
	return errors.Join(failures, err, e.print(result, func(w io.Writer) {
		for _, image := range result.Damaged {
			fmt.Fprintf(w, "%s: %s", image.Name, image.Reason)
			if image.Repaired {
				fmt.Fprint(w, "; repaired")
			}
			fmt.Fprintln(w)
		}
		fmt.Fprintf(w, "checked %s: %d damaged\n", english.Plural(result.Images, "image", ""), len(found))
	}))
}

func (c *verifyCommand) repair(e *env, st *store.Store, damage store.Damage) error {
	client, err := c.Farm.connect("")
	if err != nil {
		return errors.New(err.Error()) // the exit code tells of the damage, not of the flags
	}
	defer client.Close()
	return client.Repair(e.ctx, st, damage)
}
