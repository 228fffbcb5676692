package publish

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/source"
	"swarmboot/internal/image/store"
	"swarmboot/internal/platform/vfs"
)

// Config says what to publish, and where.
type Config struct {
	// Options say which source is read, and how. Run sets their OpenBase.
	source.Options
	// Stream, if set, supplies the bytes in place of Path. Unlike a pipe, it must fail if it is cut short.
	Stream io.Reader
	// Patch, if set, supplies the disk in place of Path, and the parent.
	Patch *Patch
	// Parts are all of the image's. It inherits none from a parent, a base or a patch's image, since those belong with another disk.
	Parts []PartFile
	Name  string
	// Build, if set, writes the file in Path, and fails unless that is finished. Run calls it, and sends the file's pieces meanwhile.
	Build func(context.Context) error

	Labels    store.Labels
	Publisher string // origins put the key's label in its place

	// Store is a store's folder. It is not used if To is set.
	Store string
	// To opens another destination, once the input has been found readable.
	To func(ctx context.Context) (Destination, error)

	Codec  piece.Codec // for new pieces; default Libzstd
	Parent string      // the name of the image whose boots this one inherits; by default the most alike

	// Base, if set, names the image that takes the place of a qcow2 overlay's backing file.
	Base string
	// Notes, if set, is a folder that remembers which files were published. Their overlays and copies are read only where they differ.
	Notes string

	// Progress, if set, is called often, by one goroutine at a time.
	Progress func(Progress)
	// OnParts, if set, is told the parts' sizes once their files are open.
	OnParts func([]index.Part)
}

// Progress counts bytes, of the disk and the parts together.
type Progress struct {
	Done   int64 `json:"-"`                // of the image, from its start
	Total  int64 `json:"-"`                // -1 for a pipe
	Data   int64 `json:"data"`             // of Done, those outside holes
	Known  int64 `json:"reused"`           // of Data, those that the destination already had
	Unread int64 `json:"unread,omitempty"` // of Known, those that were not read, since they are an earlier image's
	Added  int64 `json:"added"`            // stored bytes handed to the destination
}

// Destination receives an image. Get, Find and Add are called concurrently, and must not keep their arguments.
type Destination interface {
	// Image looks up a name, failing with store.ErrNotFound or store.ErrRemoved.
	Image(ctx context.Context, name string) (store.Record, error)
	// BuildOn is Image for one whose pieces the new image takes over, or reads. They are safe from gc until Close.
	BuildOn(ctx context.Context, name string) (store.Record, error)
	// Source reads what the destination holds, failing with store.ErrNotFound.
	piece.Source
	// Find says, for each of some contents, whether the destination already holds a sound piece with it.
	Find(contents ...store.Content) []store.Found
	// Add takes a piece or an index page, perhaps more than once. Unless it decodes to the content, Add or Finish fails.
	Add(name piece.Name, stored []byte, content store.Content) error
	// ReadAhead says that the image takes over pieces of an earlier one without asking about each. Finish must see
	// that those are sound, and the destination may start to read them now.
	ReadAhead(earlier piece.Name)
	// Finish makes the pieces durable and then binds the name. It chooses the parent if r has none,
	// and returns the record that stands, which is an earlier one if this publish is a repeat.
	Finish(ctx context.Context, r store.Record) (store.Record, error)
	// Close gives no name to what was not finished.
	Close()
}

// Run publishes an image. It can be repeated, and after an error the name is as it was.
// It fails with store.ErrIncomplete if the destination has lost a piece that was left unread. A run without Notes supplies that.
func Run(ctx context.Context, c Config) (store.Record, error) {
	err := cmp.Or(store.CheckName(c.Name), CheckParts(c.Parts))
	free := false
	if err == nil && c.Build != nil {
		free, err = c.checkBeforeBuild(ctx)
	}
	if err != nil {
		return store.Record{}, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var closeDestination func()
	c.To, closeDestination = c.openOnce(ctx)
	defer closeDestination()
	var drafted *draft
	if free {
		drafted, err = c.follow(ctx, cancel)
	} else if c.Build != nil { // A repeat must arrive at the pieces that its name stands for, so a draft would be in vain.
		err = c.build(ctx)
	}
	if err != nil {
		return store.Record{}, err
	}
	return c.publishFinished(ctx, drafted)
}

// publishFinished publishes a source that nobody writes any more. The draft may be nil.
func (c Config) publishFinished(ctx context.Context, draft *draft) (store.Record, error) {
	began := time.Now()
	reading, stopReading := context.WithCancel(ctx)
	defer stopReading()
	in, err := openInput(reading, c)
	if err != nil {
		return store.Record{}, err
	}
	defer in.end()
	parts, err := openParts(reading, c.Parts)
	if err != nil {
		stopReading()
		return store.Record{}, err
	}
	defer parts.end()
	defer stopReading()
	if c.OnParts != nil {
		c.OnParts(parts.table)
	}
	to, err := c.To(ctx)
	if err != nil {
		return store.Record{}, err
	}

	// What can be known about the name is checked before the long work, and again before anything is kept.
	bound, err := boundTo(ctx, to, c.Name)
	if err != nil {
		return store.Record{}, err
	} else if bound != nil && in.Size >= 0 && bound.Size != in.Size {
		return store.Record{}, store.Taken(*bound)
	}
	r := store.Record{Name: c.Name}
	r.Provenance = store.Provenance{Labels: c.Labels, Publisher: c.Publisher, SourceChecksum: c.Checksum()}
	if c.Patch != nil {
		if err := c.Patch.checkParent(ctx, to); err != nil {
			return store.Record{}, err
		}
		if len(c.Patch.Kept) > 0 {
			to.ReadAhead(c.Patch.Digest)
		}
	}
	if c.Patch != nil && !c.Patch.Release {
		r.Parent, r.Commit = c.Patch.Digest, true
	} else if c.Parent != "" && bound == nil { // a repeat keeps the parent that it has, which may be gone
		parent, err := to.Image(ctx, c.Parent)
		if err != nil {
			return store.Record{}, fmt.Errorf("parent: %w", err)
		}
		r.Parent = parent.Digest
	}
	var known notes
	if bound == nil { // A repeat is a repair, which needs every piece.
		known = in.notes.read()
	}
	in.delta = in.findDelta(reading, to, known)
	if in.delta != nil && in.delta.base.Name != c.Base {
		if _, err := to.BuildOn(ctx, in.delta.base.Name); err != nil { // it has just been removed, and the input has every byte
			in.delta = nil
		}
	}
	if in.delta != nil {
		base := in.delta.base
		in.fetching.Go(base.fetchIndex)
		to.ReadAhead(base.Digest)
		in.Remark("%s was read only where it differs from %s", in.Name, base.Name)
	}
	in.chooseCutting(bound)
	if c.Patch == nil {
		r.Cutting = in.cutting
	}
	if draft != nil && bound == nil {
		in.draft, in.draftAdded = draft, draft.added.Load()
	}
	maker := newPieceMaker(in.draft.before(to), cmp.Or(c.Codec, piece.Libzstd), bound)
	r.Libzstd, r.Codec = maker.codec == piece.Libzstd && piece.HasLibzstd, codecNames[maker.codec]
	if c.Patch == nil && len(c.Parts) == 0 && maker.mustRetrace(ctx) {
		r.Digest, r.Size, err = retrace(ctx, in, maker, c.Progress)
	} else {
		r.Digest, r.Size, err = parts.encodeAfter(ctx, in, maker, c.Progress)
	}
	if err != nil {
		return store.Record{}, err
	}
	if err := parts.prove(); err != nil {
		return store.Record{}, err
	} else if err := in.Prove(r.Size); err != nil {
		return store.Record{}, err
	}
	bound, err = boundTo(ctx, to, c.Name)
	if err != nil {
		return store.Record{}, err
	} else if bound != nil && bound.Digest != r.Digest {
		return store.Record{}, maker.mismatch(*bound)
	}
	if r.Parent == r.Digest {
		r.Parent = piece.Name{}
	}
	r.Published, r.Publishing = time.Now().UTC(), time.Since(began)
	r, err = to.Finish(ctx, r)
	if err == nil {
		in.notes.write(source.FingerprintOf(in.Disk), r)
	} else if c.Base != "" && errors.Is(err, store.ErrIncomplete) {
		err = fmt.Errorf("%w; an overlay cannot mend its base, so first publish %s again", err, c.Base)
	}
	return r, err
}

// openOnce lets the input and Run share one destination. An input that has a Base is the first to need it.
func (c Config) openOnce(ctx context.Context) (open func(context.Context) (Destination, error), closeIfOpen func()) {
	if c.To == nil {
		c.To = func(ctx context.Context) (Destination, error) { return ToStore(ctx, vfs.OS, c.Store) }
	}
	var opened Destination
	once := sync.OnceValues(func() (Destination, error) {
		to, err := c.To(ctx)
		if err == nil {
			opened = to
		}
		return to, err
	})
	return func(context.Context) (Destination, error) { return once() }, func() {
		if opened != nil {
			opened.Close()
		}
	}
}

// boundTo returns what a name stands for, or nil if it is free.
func boundTo(ctx context.Context, to Destination, name string) (*store.Record, error) {
	bound, err := to.Image(ctx, name)
	if errors.Is(err, store.ErrNotFound) {
		return nil, ctx.Err()
	}
	return &bound, cmp.Or(err, ctx.Err())
}

// Repeatable reports whether the source is an image that Run could read a second time. A pipe is not, and neither is a VM's disk.
func (c Config) Repeatable() bool { return c.Patch == nil && c.Stream == nil && c.Options.Repeatable() }
