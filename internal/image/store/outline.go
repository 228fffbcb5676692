package store

import (
	"context"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
)

// An outline is an index without its leaves' rows. An image of 80 GB has three pages above 2,600 leaves.
type outline struct {
	upper      []piece.Ref      // the pages above the leaves
	unreadable []piece.Ref      // more of those
	leaves     [][]index.Branch // by the page above them; a root may be the only one
}

// A pageReader is for one goroutine.
type pageReader struct {
	opener index.Opener
	buf    []byte
	refs   []piece.Ref // for readLeaves
}

var pageReaders = sync.Pool{New: func() any {
	const rowBytes = 48 // at the most
	return &pageReader{buf: make([]byte, 0, index.MaxLeafRows*rowBytes), refs: make([]piece.Ref, 0, index.MaxLeafRows+1)}
}}

// open returns a page's rows, which last until the next call. An error means that the page is sound, but does not fit its place.
func (r *pageReader) open(s *Store, page *index.Branch) (below []index.Branch, readable bool, err error) {
	r.buf, err = s.readFrom(s.table.Load(), page.Ref.Name, r.buf)
	if err != nil {
		r.buf, err = s.Read(page.Ref.Name) // which looks for new packs
	}
	if err != nil {
		return nil, false, nil //nolint:nilerr // The caller lists the page.
	}
	page.Ref.Size = uint32(len(r.buf)) // no page states the root's size
	page.Level, below, err = r.opener.Open(r.buf, *page)
	return below, true, err
}

// outline reads the pages above an image's leaves. size may be index.AnySize.
func (s *Store) outline(ctx context.Context, digest piece.Name, size int64) (o outline, _ error) {
	reader := pageReaders.Get().(*pageReader)
	defer pageReaders.Put(reader)
	var read func(page index.Branch) error
	read = func(page index.Branch) error {
		below, readable, err := reader.open(s, &page)
		switch {
		case err != nil:
			return err
		case !readable:
			o.unreadable = append(o.unreadable, page.Ref)
		case page.Level == 0:
			o.leaves = append(o.leaves, []index.Branch{page})
		case page.Level == 1:
			o.upper, o.leaves = append(o.upper, page.Ref), append(o.leaves, slices.Clone(below))
		default:
			o.upper = append(o.upper, page.Ref)
			for _, child := range slices.Clone(below) {
				if err := read(child); err != nil {
					return err
				}
			}
		}
		return ctx.Err()
	}
	err := read(index.Root(digest, size))
	return o, err
}

// lookers is how many goroutines read pages and look their pieces up. The other cores are the guests'.
func lookers() int { return max(4, runtime.GOMAXPROCS(0)/2) }

// readLeaves shows each leaf with the pieces that it lists, itself last, or with nothing if it cannot be read.
func (s *Store) readLeaves(ctx context.Context, leaves []index.Branch, show func(leaf piece.Ref, refs []piece.Ref) error) error {
	reader := pageReaders.Get().(*pageReader)
	defer pageReaders.Put(reader)
	refs := reader.refs
	for _, leaf := range leaves {
		below, readable, err := reader.open(s, &leaf)
		if err != nil {
			return err
		}
		refs = refs[:0]
		for _, entry := range below {
			refs = append(refs, entry.Ref)
		}
		if readable {
			refs = append(refs, leaf.Ref)
		}
		if err := show(leaf.Ref, refs); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// A survey reads the indexes of many images, and a leaf that several share only once. It trusts nothing but the pages. It is for one goroutine.
type survey struct {
	store *Store
	// sift is shown pages and pieces, on several goroutines at once, and returns those that are at fault. It must not keep its argument.
	sift   func([]piece.Ref) ([]piece.Ref, error)
	leaves map[key][]piece.Ref // that have been read, with their faults
	images map[key]bool        // whose every page has been read, with no fault
}

func (s *Store) newSurvey(sift func([]piece.Ref) ([]piece.Ref, error)) *survey {
	return &survey{store: s, sift: sift, leaves: map[key][]piece.Ref{}, images: map[key]bool{}}
}

// add returns an image's faults, and the pages that cannot be read.
func (v *survey) add(ctx context.Context, digest piece.Name, size int64) (faults, unreadable []piece.Ref, _ error) {
	if v.images[keyOf(digest)] && size == index.AnySize {
		return nil, nil, nil
	}
	o, err := v.store.outline(ctx, digest, size)
	if err != nil {
		return nil, nil, err
	}
	faults, unreadable, err = v.addLeaves(ctx, slices.Concat(o.leaves...))
	if err != nil {
		return nil, nil, err
	}
	above, err := v.sift(o.upper)
	faults, unreadable = append(faults, above...), append(unreadable, o.unreadable...)
	v.images[keyOf(digest)] = err == nil && len(faults)+len(unreadable) == 0
	return faults, unreadable, err
}

// lacking is add for a caller that takes both alike.
func (v *survey) lacking(ctx context.Context, r Record) ([]piece.Ref, error) {
	faults, unreadable, err := v.add(ctx, r.Digest, r.Size)
	return distinct(append(faults, unreadable...)), err
}

func (v *survey) addLeaves(ctx context.Context, leaves []index.Branch) (faults, unreadable []piece.Ref, _ error) {
	var unread []index.Branch
	for _, leaf := range leaves {
		if own, read := v.leaves[keyOf(leaf.Ref.Name)]; read {
			faults = append(faults, own...)
		} else {
			unread = append(unread, leaf)
		}
	}
	err := v.read(ctx, unread)
	for _, leaf := range unread {
		if own, read := v.leaves[keyOf(leaf.Ref.Name)]; read {
			faults = append(faults, own...)
		} else {
			unreadable = append(unreadable, leaf.Ref)
		}
	}
	return faults, unreadable, err
}

func (v *survey) read(ctx context.Context, leaves []index.Branch) error {
	var mu sync.Mutex // guards v.leaves
	var reading errgroup.Group
	reading.SetLimit(lookers())
	for some := range slices.Chunk(leaves, 8) {
		reading.Go(func() error {
			return v.store.readLeaves(ctx, some, func(leaf piece.Ref, refs []piece.Ref) error {
				faults, err := v.sift(refs)
				if err == nil && len(refs) > 0 {
					mu.Lock()
					defer mu.Unlock()
					v.leaves[keyOf(leaf.Name)] = faults
				}
				return err
			})
		})
	}
	return reading.Wait()
}
