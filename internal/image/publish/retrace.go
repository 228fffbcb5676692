package publish

import (
	"cmp"
	"context"
	"slices"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/internal/platform/streams"
)

// A commit is cut where its guest wrote, so cutting the same bytes anew gives another digest. To repair such an image, this file
// takes the cuts from its index.

// retraceBytes of pieces repay a question to the destination.
const retraceBytes = 32 << 20

// mustRetrace reports whether the name stands for an image that may be cut in another way, and whose whole index can be read.
func (m *pieceMaker) mustRetrace(ctx context.Context) bool {
	return m.index != nil && !isKnown(m.bound.Cutting) && m.index.Walk(ctx, piece.Demand, nil, func(index.Entry) error { return nil }) == nil
}

// A retracer reads the input once, in order.
type retracer struct {
	in       *input
	maker    *pieceMaker
	cores    cores
	entries  []index.Entry // read, and not yet stored
	pieces   []cutPiece    // what the input has in their places
	held     []byte        // their bytes
	progress Progress
	report   func(Progress)
}

// retrace is encode with the cuts of the image that the name stands for. It fails unless the input has that image's bytes.
// It writes no index, since a commit's pages may end anywhere too.
func retrace(ctx context.Context, in *input, maker *pieceMaker, report func(Progress)) (digest piece.Name, size int64, err error) {
	r := &retracer{in: in, maker: maker, cores: newCores(), held: make([]byte, 0, retraceBytes+segmentBytes),
		progress: Progress{Total: maker.bound.Size}, report: report}
	err = maker.index.Walk(ctx, piece.Demand, nil, func(e index.Entry) error { return r.take(ctx, e) })
	if err == nil {
		err = r.end(ctx, maker.bound.Size)
	}
	return maker.bound.Digest, maker.bound.Size, err
}

func (r *retracer) take(ctx context.Context, e index.Entry) error {
	if err := r.passHole(ctx, e.Offset); err != nil {
		return err
	}
	plain, err := r.next(ctx, int64(e.Length))
	if err != nil {
		return err
	}
	r.held, r.entries = r.held[:len(r.held)+len(plain)], append(r.entries, e)
	r.pieces = append(r.pieces, cutPiece{in: r.in, offset: e.Offset, length: len(plain), held: plain})
	if len(r.held) < retraceBytes {
		return nil
	}
	return r.store(ctx)
}

// next reads up to segmentBytes into the room after the held bytes.
func (r *retracer) next(ctx context.Context, length int64) ([]byte, error) {
	p, at := r.held[len(r.held):][:length], r.progress.Done
	r.progress.Done += length
	if r.in.Stream == nil {
		return p, cmp.Or(ctx.Err(), r.in.read(p, at))
	}
	n, _, err := r.in.ReadStream(ctx, p)
	if err == nil && n < len(p) {
		err = store.Taken(r.maker.bound)
	}
	return p, err
}

// passHole fails unless the input has only zeros up to an offset.
func (r *retracer) passHole(ctx context.Context, end int64) error {
	for {
		if r.in.Stream == nil && r.progress.Done < end {
			r.progress.Done = min(end, r.in.Disk.NextData(r.progress.Done))
		}
		if r.progress.Done == end {
			return nil
		}
		if p, err := r.next(ctx, min(segmentBytes, end-r.progress.Done)); err != nil {
			return err
		} else if !streams.IsZero(p) {
			return store.Taken(r.maker.bound)
		}
	}
}

// end follows the last piece. A stream is read until it ends, since its checksum counts only then.
func (r *retracer) end(ctx context.Context, size int64) error {
	if err := r.passHole(ctx, size); err != nil {
		return err
	}
	if r.in.Stream != nil {
		if n, _, err := r.in.ReadStream(ctx, make([]byte, 1)); err != nil || n > 0 {
			return cmp.Or(err, store.Taken(r.maker.bound))
		}
	}
	return r.store(ctx)
}

func (r *retracer) store(ctx context.Context) error {
	s := r.in.newSegment(0)
	if err := s.store(ctx, r.maker, r.cores, r.pieces); err != nil {
		return err
	} else if !slices.Equal(s.entries, r.entries) {
		return store.Taken(r.maker.bound)
	}
	r.entries, r.pieces, r.held = r.entries[:0], r.pieces[:0], r.held[:0]
	r.progress.Data += s.counts.Data
	r.progress.Known += s.counts.Known
	r.progress.Added += s.counts.Added
	if r.report != nil {
		r.report(r.progress)
	}
	return nil
}
