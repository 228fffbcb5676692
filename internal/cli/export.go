package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"swarmboot/internal/image/export"
	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/origin/originclient"
	"swarmboot/internal/platform/retry"
	"swarmboot/internal/swarm/direct"
)

type exportCommand struct {
	Image  string        `arg:"" help:"NAME, NAME@DIGEST, or a tag."`
	File   string        `arg:"" placeholder:"FILE" help:"The file to write. It must not exist. Each part of the image goes to FILE.PART."`
	Format export.Format `env:"SWARMBOOT_EXPORT_FORMAT" config:"table" placeholder:"raw|qcow2" help:"How the file holds the disk (default: qcow2 if its name ends in .qcow2, and otherwise sparse raw)."`
	staleFlag
	Farm farmFlags `embed:""`

	ref catalog.Ref
}

// formatsByExtension has "" for the names that promise a format that export does not write.
var formatsByExtension = map[string]export.Format{
	".raw": export.Raw, ".qcow2": export.QCOW2, ".qcow": "", ".vmdk": "", ".vhd": "", ".vhdx": "", ".vdi": "", ".ova": "",
	".xz": "", ".gz": "", ".zst": "", ".bz2": "", ".zip": "", ".tar": "", ".lz4": "", ".7z": "", ".box": "",
	".tgz": "", ".txz": "", ".tzst": "", ".tbz": "", ".tbz2": "",
}

// Validate is called by the parser, even if an argument is missing.
func (c *exportCommand) Validate() (err error) {
	promised, promises := formatsByExtension[strings.ToLower(filepath.Ext(c.File))]
	switch {
	case c.File == "":
		return nil
	case c.File == "-" || strings.HasSuffix(c.File, "/"):
		return errors.New("name a file to write: pieces arrive in any order, so a pipe or a folder will not do")
	case c.Format != "" && c.Format != export.Raw && c.Format != export.QCOW2:
		return fmt.Errorf("--format is raw or qcow2, not %.40q", c.Format)
	case c.Format == "" && promises && promised == "":
		return fmt.Errorf("only raw and qcow2 are written, and %s is neither: choose another name, or give --format", filepath.Ext(c.File))
	case c.Format != "" && promised != "" && c.Format != promised:
		return fmt.Errorf("the format is %s, and the file's name says %s: change one of them", c.Format, promised)
	}
	c.Format = cmp.Or(c.Format, promised, export.Raw)
	c.ref, err = catalog.ParseRef(c.Image)
	return err
}

type exported struct {
	File      string         `json:"file"`
	Format    export.Format  `json:"format"`
	Name      string         `json:"name"`
	Digest    piece.Name     `json:"digest"`
	Size      int64          `json:"size"`
	DataBytes int64          `json:"data_bytes"`
	Parts     []exportedPart `json:"parts,omitempty"`
}

type exportedPart struct {
	index.Part
	File string `json:"file"`
}

func (c *exportCommand) Run(e *env) error {
	if err := export.CheckFree(c.File); err != nil {
		return err
	}
	ring, role, err := c.Farm.key("")
	if err != nil {
		return err
	}
	client, err := originclient.NewClient(c.Farm.Origins, ring, role)
	if err != nil {
		return err
	}
	defer client.Close()
	image, err := c.resolve(e, client, c.ref)
	if err != nil {
		return err
	}
	release, err := client.HoldResolved(e.ctx, image)
	if err != nil {
		return err
	}
	defer release()
	source, err := direct.Open(direct.Config{Origins: c.Farm.Origins, Keys: ring, Role: role, Log: e.log})
	if err != nil {
		return err
	}
	defer source.Close()
	uploaded := func() error { return awaitSafe(e, client, image.Name) }
	show, finish := progressBar(image.Name)
	config := export.Config{Source: afterUpload{source, sync.OnceValue(uploaded)}, Digest: image.Digest, Size: image.Size, Path: c.File, Format: c.Format, Progress: show}
	result := exported{File: c.File, Format: c.Format, Name: image.Name, Digest: image.Digest, Size: image.Size}
	config.Parts, err = index.New(config.Source, image.Digest, image.Size).Parts(e.ctx, piece.Need{Urgency: piece.Bulk})
	if err == nil {
		result.DataBytes, err = export.Write(e.ctx, config)
	}
	finish()
	if err != nil && e.ctx.Err() != nil {
		err = retry.Later(err)
	}
	if err != nil {
		return fmt.Errorf("exporting to %s: %w", c.File, err)
	}
	for _, part := range config.Parts {
		result.Parts = append(result.Parts, exportedPart{part, export.PartPath(c.File, part.Name)})
	}
	return e.print(result, func(w io.Writer) {
		for _, part := range result.Parts {
			fmt.Fprintf(w, "%s: the part %s, %s\n", part.File, part.Name, inBytes(part.Size))
		}
		fmt.Fprintf(w, "%s: %s as %s, %s%s with %s of data\n%s\n", c.File, image.Name, c.Format,
			inBytes(image.Size), andParts(config.Parts), inBytes(result.DataBytes), image.Digest)
	})
}

// refusalPatience outlasts a brief fault of an origin's device.
const refusalPatience = 10 * time.Second

// afterUpload asks again for a piece that the origins lack, once the image is safe. Unlike a guest, an export does not have them
// pull it from an early publisher, whose link would then carry the image twice.
type afterUpload struct {
	piece.Source
	await func() error
}

func (s afterUpload) Get(ctx context.Context, ref piece.Ref, need piece.Need) ([]byte, error) {
	if stored, err := s.Source.Get(ctx, ref, need); !errors.Is(err, direct.ErrNoCopy) {
		return stored, err
	} else if err := s.await(); err != nil {
		return nil, err
	}
	for began := time.Now(); ; {
		stored, err := s.Source.Get(ctx, ref, need)
		if !errors.Is(err, direct.ErrNoCopy) {
			return stored, err
		} else if time.Since(began) > refusalPatience || !retry.Sleep(ctx, time.Second) {
			return nil, retry.Later(err) // a device may recover, and a publish can repair the image
		}
	}
}

// awaitSafe returns once an image is safe, or has been removed.
func awaitSafe(e *env, client *originclient.Client, name string) error {
	const timeout, period = 5 * time.Minute, time.Second
	pending := func(l originapi.Listing) bool { return l.Name == name && l.Stage == catalog.Bootable && !l.Removed }
	for waited := time.Duration(0); ; waited += period {
		all, err := client.List(e.ctx, name)
		if (err == nil || all.Farm != "") && !slices.ContainsFunc(all.Images, pending) {
			return nil
		} else if waited == 0 {
			e.log.Info("waiting for the image's upload", "image", name, "at_most", timeout)
		}
		if waited >= timeout || !retry.Sleep(e.ctx, period) {
			return retry.Later(errors.Join(fmt.Errorf("the origins lack pieces of %s, which is not safe yet: let its publish end, or repeat that", name), err))
		}
	}
}
