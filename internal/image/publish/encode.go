package publish

import (
	"cmp"
	"context"
	"fmt"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
)

// segmentBytes is how much of the image one goroutine handles. It has no effect on the result.
const segmentBytes = 2 << 20

// waitingSegments keeps the cores busy while other segments wait for the destination's answer.
const waitingSegments = 16

// maxAhead is how many segments may be finished behind a slow one. They hold only their entries.
const maxAhead = 1024

// A segment is read, marked, hashed and compressed in parallel with others. Only cutting goes in order.
type segment struct {
	offset int64
	length int
	last   bool
	*buffers

	marked chan struct{} // closed once marks is set
	marks  []mark

	done    chan struct{} // closed once the fields below are set
	entries []index.Entry
	counts  Progress
}

type buffers struct {
	window []byte // room for a leftover, then the segment
	stored []byte
}

// newBuffers asks for huge pages, which take fewer faults.
func newBuffers(count int) (all []*buffers) {
	const windowBytes, eachBytes = piece.MaxPlain + segmentBytes, 3*piece.MaxPlain + segmentBytes
	memory := make([]byte, count*eachBytes)
	_ = unix.Madvise(memory, unix.MADV_HUGEPAGE) // only faster
	for each := range slices.Chunk(memory, eachBytes) {
		all = append(all, &buffers{each[:windowBytes], each[windowBytes:]})
	}
	return all
}

func (s *segment) data() []byte { return s.window[piece.MaxPlain:][:s.length] }

// encode sends an image's pieces and pages to a destination.
func encode(ctx context.Context, in *input, maker *pieceMaker, report func(Progress)) (digest piece.Name, size int64, err error) {
	inFlight := 2*runtime.GOMAXPROCS(0) + waitingSegments
	if in.size >= 0 {
		inFlight = min(inFlight, int(in.size/segmentBytes)+1)
	}
	toCut, toAssemble, free := make(chan *segment, inFlight), make(chan *segment, maxAhead), make(chan *buffers, inFlight)
	for _, b := range newBuffers(inFlight) {
		free <- b
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		defer close(toCut)
		return in.split(ctx, free, func(s *segment) {
			toCut <- s // it has room for every buffer
			group.Go(func() error { return s.read(in) })
		})
	})
	// One goroutine cuts, since handing the leftover from segment to segment would wait for a sleeping core each time.
	group.Go(func() error {
		defer close(toAssemble)
		var left leftover
		for s := range toCut {
			if _, err := receive(ctx, s.marked); err != nil {
				return err
			}
			if in.hash != nil {
				in.hash.Write(s.data())
			}
			pieces := s.cut(&left)
			group.Go(func() error {
				defer func() { free <- s.buffers }()
				return s.store(ctx, maker, pieces)
			})
			select {
			case toAssemble <- s:
			case <-ctx.Done():
			}
		}
		return ctx.Err()
	})
	group.Go(func() (err error) {
		digest, size, err = assemble(ctx, toAssemble, in.size, in.patch.kept(), newPageWriter(maker.to, maker.proof), report)
		return err
	})
	err = group.Wait()
	return digest, size, err
}

// splitRange starts a range's segments in order, leaving out all but the first of each long hole. A stream's end is negative.
func (in *input) splitRange(ctx context.Context, offset, end int64, free <-chan *buffers, start func(*segment)) error {
	for end < 0 || offset < end {
		s := &segment{offset: offset, marked: make(chan struct{}), done: make(chan struct{})}
		var err error
		s.buffers, err = receive(ctx, free)
		if err != nil {
			return err
		}
		if in.stream != nil {
			s.length, s.last, err = in.readStream(ctx, s.window[piece.MaxPlain:])
			offset += segmentBytes
		} else {
			s.length, s.last = int(min(segmentBytes, end-offset)), end-offset <= segmentBytes
			offset = max(offset+segmentBytes, in.disk.nextData(offset)/segmentBytes*segmentBytes)
		}
		if err != nil {
			return err
		}
		start(s)
		if s.last {
			break
		}
	}
	return nil
}

func receive[T any](ctx context.Context, c <-chan T) (value T, err error) {
	select {
	case value = <-c:
	case <-ctx.Done():
	}
	return value, ctx.Err()
}

func (s *segment) read(in *input) error {
	if in.stream == nil {
		if err := in.disk.read(s.data(), s.offset); err != nil {
			return fmt.Errorf("reading %s: %w", in.name, err)
		}
	}
	s.marks = appendMarks(make([]mark, 0, segmentBytes/piece.BlockSize), s.data())
	close(s.marked)
	return nil
}

// A leftover is the blocks of a piece that a segment left unfinished.
type leftover struct {
	data  []byte
	marks []mark
}

// cut returns the pieces that end in the segment, and replaces the last segment's leftover with its own.
func (s *segment) cut(left *leftover) []cutPiece {
	data, offset := s.window[piece.MaxPlain-len(left.data):piece.MaxPlain+s.length], s.offset-int64(len(left.data))
	copy(data, left.data)
	marks := slices.Concat(left.marks, s.marks)
	spans, rest := cut(marks, s.last)
	left.data, left.marks = append(left.data[:0], data[min(rest*piece.BlockSize, len(data)):]...), marks[rest:]

	pieces := make([]cutPiece, len(spans))
	for i, at := range spans {
		from, to := at.first*piece.BlockSize, min(at.end*piece.BlockSize, len(data))
		pieces[i] = cutPiece{offset: offset + int64(from), plain: data[from:to]}
	}
	return pieces
}

// store sees that the destination has the segment's pieces.
func (s *segment) store(ctx context.Context, maker *pieceMaker, pieces []cutPiece) error {
	contents := make([]store.Content, len(pieces))
	for i := range pieces {
		contents[i] = store.Describe(pieces[i].plain)
		pieces[i].content = contents[i]
	}
	s.entries = make([]index.Entry, 0, len(pieces))
	for i, found := range maker.to.Find(maker.proof, contents...) {
		p := pieces[i]
		ref, added, err := maker.make(ctx, s.stored, p, found)
		err = cmp.Or(err, ctx.Err())
		if err != nil {
			return err
		}
		s.entries = append(s.entries, index.Entry{Offset: p.offset, Length: uint32(len(p.plain)), Ref: ref})
		s.counts.Data += int64(len(p.plain))
		s.counts.Added += int64(added)
		if added == 0 {
			s.counts.Known += int64(len(p.plain))
		}
	}
	close(s.done)
	return nil
}

// assemble builds the index from the segments, in order. size is negative for a stream.
func assemble(ctx context.Context, segments <-chan *segment, size int64, kept []index.Part,
	pages *pageWriter, report func(Progress)) (piece.Name, int64, error) {
	progress := Progress{Total: size}
	defer func() { _, _ = pages.wait() }() // after a failure too, since the destination is about to be closed
	builder := index.NewBuilder(pages.add)
	builder.Reuse(kept)
	if report == nil {
		report = func(Progress) {}
	}
	for s := range segments {
		if _, err := receive(ctx, s.done); err != nil {
			return piece.Name{}, 0, err
		}
		for _, e := range s.entries {
			if err := builder.Add(e); err != nil {
				return piece.Name{}, 0, err
			}
		}
		progress.Done = s.offset + int64(s.length)
		progress.Data += s.counts.Data
		progress.Known += s.counts.Known
		progress.Added += s.counts.Added
		report(progress)
	}
	progress.Done = max(progress.Done, size)
	digest, err := builder.Finish(progress.Done)
	added, pagesErr := pages.wait()
	progress.Added += added
	report(progress)
	return digest, progress.Done, cmp.Or(err, pagesErr)
}
