package publish

import (
	"cmp"
	"context"

	"golang.org/x/sync/errgroup"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
	"swarmboot/internal/platform/streams"
)

// maxAhead is how many segments may be finished behind a slow one. They hold only their entries.
const maxAhead = 1024

// encode sends one file's pieces and pages to a destination.
func encode(ctx context.Context, in *input, maker *pieceMaker, report func(Progress)) (tree index.Tree, err error) {
	room := newRoom(in)
	toCut, toAssemble := make(chan *segment, room.segments()), make(chan *segment, maxAhead)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		defer close(toCut)
		return in.split(ctx, room, func(s *segment) {
			toCut <- s // it holds as many as there is room for
			group.Go(func() error { return room.read(s) })
		})
	})
	// One goroutine cuts, since handing the leftover from segment to segment would wait for a sleeping core each time.
	group.Go(func() error {
		defer close(toAssemble)
		var left leftover
		for s := range toCut {
			if _, err := streams.Receive(ctx, s.marked); err != nil {
				return err
			}
			if err := s.readSeam(left.marks); err != nil { // The segment has only guessed where its seam ends.
				return err
			}
			pieces := s.cut(&left)
			group.Go(func() error {
				defer room.leave(s)
				return s.store(ctx, maker, room.cores, pieces)
			})
			select {
			case toAssemble <- s:
			case <-ctx.Done():
			}
		}
		return ctx.Err()
	})
	group.Go(func() (err error) {
		tree, err = assemble(ctx, toAssemble, in, newPageWriter(maker.to), report)
		return err
	})
	err = group.Wait()
	return tree, err
}

// splitRange starts a range's segments in order, leaving out all but the first step of each long hole. A stream's end is negative.
func (in *input) splitRange(ctx context.Context, offset, end int64, room *room, start func(*segment)) error {
	for end < 0 || offset < end {
		s, wanted := in.newSegment(offset), end-offset
		if in.Stream != nil {
			wanted = segmentBytes
		}
		most, err := room.enter(ctx, s, wanted)
		if err != nil {
			return err
		}
		if in.Stream != nil {
			s.length, s.last, err = in.ReadStream(ctx, s.window[piece.MaxPlain:])
			offset += segmentBytes
		}
		for in.Stream == nil && !s.last && s.length < most && offset == s.end() {
			s.length, s.last = s.length+int(min(segmentBytes, end-offset)), end-offset <= segmentBytes
			offset = max(offset+segmentBytes, in.Disk.NextData(offset)/segmentBytes*segmentBytes)
		}
		if err != nil {
			return err
		}
		last := s.last // The segment is no longer this goroutine's once it has started.
		start(s)
		if last {
			break
		}
	}
	return nil
}

// assemble builds the index from the segments, in order.
func assemble(ctx context.Context, segments <-chan *segment, in *input, pages *pageWriter, report func(Progress)) (index.Tree, error) {
	progress := Progress{Total: in.Size, Added: in.draftAdded}
	defer func() { _, _ = pages.wait() }() // after a failure too, since the destination is about to be closed
	builder := index.NewBuilder(pages.add)
	builder.Reuse(in.patch.kept())
	for s := range segments {
		if s.kept.Length > 0 { // The last segment's seam may have covered the start of it.
			kept, err := in.delta.keep(builder, max(s.kept.Offset, progress.Done), s.kept.End())
			if err != nil {
				return index.Tree{}, err
			}
			progress.Data += kept
			progress.Known += kept
			progress.Unread += kept
		}
		if _, err := streams.Receive(ctx, s.done); err != nil {
			return index.Tree{}, err
		}
		for _, e := range s.entries {
			if err := builder.Add(e); err != nil {
				return index.Tree{}, err
			}
		}
		progress.Done = s.end()
		progress.Data += s.counts.Data
		progress.Known += s.counts.Known
		progress.Added += s.counts.Added
		report(progress)
	}
	progress.Done = max(progress.Done, in.Size)
	tree, err := builder.FinishTree(progress.Done)
	in.root = pages.last
	added, pagesErr := pages.wait()
	progress.Added += added
	report(progress)
	return tree, cmp.Or(err, pagesErr)
}
