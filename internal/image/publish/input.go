package publish

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"swarmboot/internal/image/source"
	"swarmboot/internal/image/store"
)

// input is a source, with what is known of it beside the images that the destination holds.
type input struct {
	*source.Input
	notes      notesFolder
	rereadable bool
	cutting    cutting
	placed     int64          // its offset in the image's index; 0 for the disk
	patch      *Patch         // if set, it is also the disk
	delta      *delta         // if set, it says which parts of the disk are read
	draft      *draft         // if set, it has what was learnt while the file was being built
	draftAdded int64          // the stored bytes that the draft has handed to the destination
	undrafted  *atomic.Int64  // set only while the file is being built; it counts the pieces that are new to the draft
	root       []byte         // its index's, as stored, once it has been encoded
	fetching   sync.WaitGroup // the delta's index, until the context of its base ends
}

func openInput(ctx context.Context, c Config) (_ *input, err error) {
	in := &input{notes: notesFolder(c.Notes), patch: c.Patch}
	if c.Base != "" {
		c.OpenBase = c.openBase
	}
	switch {
	case c.Patch != nil:
		in.Input = source.Of(c.Patch.Name, patchDisk{c.Patch}, c.Patch.Size, c.Patch.Confirm)
	case c.Stream != nil:
		in.Input, err = source.OpenStream(ctx, c.Options, c.Stream)
	default:
		in.Input, err = source.Open(ctx, c.Options)
	}
	if err != nil {
		return nil, err
	}
	in.rereadable = in.Rereadable()
	return in, nil
}

func (in *input) end() {
	in.Close()
	in.fetching.Wait()
}

func (in *input) read(p []byte, off int64) error {
	if err := in.Disk.Read(p, off); err != nil {
		return fmt.Errorf("reading %s: %w", in.Name, err)
	}
	return nil
}

// chooseCutting takes the newest rules, unless the image must match one that was cut by others. bound may be nil.
func (in *input) chooseCutting(bound *store.Record) {
	switch {
	case bound != nil && bound.Cutting == 0 && !bound.Commit: // from before cuttings had numbers
		in.cutting = byContent
	case bound != nil && isKnown(bound.Cutting):
		in.cutting = bound.Cutting
	case in.delta != nil:
		in.cutting = in.delta.base.Cutting
	default:
		in.cutting = newestCutting
	}
}
