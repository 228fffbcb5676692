package publish

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/source"
	"swarmboot/internal/image/store"
)

// A segment is read, marked, hashed and compressed in parallel with others. Only cutting goes in order.
type segment struct {
	in     *input
	offset int64
	length int
	last   bool
	window []byte // room for a leftover, then the segment; nil if it is skimmed

	// These are for a delta.
	kept      index.Range // The base's pieces in it come before the segment's.
	seamLimit int64       // The segment may grow up to this offset.
	seamBytes int         // of length, by which it has grown; they are not in the window

	marked  chan struct{} // closed once the next two are set
	marks   []mark
	guesses map[index.Range]store.Content // the pieces that there would be, if one began with the segment

	done    chan struct{} // closed once the fields below are set
	entries []index.Entry
	counts  Progress
	made    int64 // the plain bytes that it had to compress
}

// skimStep repays a system call, and is still in the core's own cache when it is hashed.
const skimStep = 128 << 10

// scratch is one goroutine's working memory. A pool gives each core back what is in its cache.
type scratch struct {
	plain  [piece.MaxPlain + skimStep]byte
	stored [2 * piece.MaxPlain]byte
}

var scratches = sync.Pool{New: func() any { return new(scratch) }}

func (in *input) newSegment(offset int64) *segment {
	return &segment{in: in, offset: offset, marked: make(chan struct{}), done: make(chan struct{})}
}

func (s *segment) end() int64 { return s.offset + int64(s.length) }

func (s *segment) data() []byte { return s.window[piece.MaxPlain:][:s.length-s.seamBytes] }

func (s *segment) read() (err error) {
	s.marks = make([]mark, 0, s.length/piece.BlockSize+1)
	switch {
	case s.window == nil:
		err = s.skim()
	case s.in.Stream == nil && s.length > 0: // A reader may answer an empty read at its end with io.EOF.
		err = s.in.read(s.data(), s.offset)
	}
	if err != nil {
		return err
	}
	if s.window != nil {
		s.marks = appendMarks(s.marks, s.data(), s.in.cutting)
	}
	if err := s.readSeam(nil); err != nil {
		return err
	}
	close(s.marked)
	return nil
}

// skim marks and hashes the segment a step at a time. The true cuts depend on the segments before it, so it guesses:
// cutting that starts anywhere falls in with them after a few pieces.
func (s *segment) skim() error {
	space := scratches.Get().(*scratch)
	defer scratches.Put(space)
	s.guesses = make(map[index.Range]store.Content, s.length/(minBlocks*piece.BlockSize))
	uncut := space.plain[:0]
	for done := 0; done < s.length; {
		start, step := done-len(uncut), min(skimStep, s.length-done)
		fresh := space.plain[len(uncut):][:step]
		if err := s.in.read(fresh, s.offset+int64(done)); err != nil {
			return err
		}
		s.marks, uncut, done = appendMarks(s.marks, fresh, s.in.cutting), uncut[:len(uncut)+step], done+step
		spans, rest := cut(s.marks[start/piece.BlockSize:], s.last && done == s.length)
		for _, at := range spans {
			from, to := at.bytes(len(uncut))
			s.guesses[index.Range{Offset: s.offset + int64(start+from), Length: int64(to - from)}] = s.in.describe(uncut[from:to], s.offset+int64(start+from))
		}
		uncut = append(uncut[:0], uncut[min(rest*piece.BlockSize, len(uncut)):]...)
	}
	return nil
}

// A leftover is the blocks of a piece that a segment left unfinished.
type leftover struct {
	marks []mark
	data  []byte // all of their bytes, or none
}

// A cutPiece is a piece of the input, in its place.
type cutPiece struct {
	in      *input
	offset  int64
	length  int
	held    []byte // nil if it must be read again
	content store.Content
}

// cut returns the pieces that end in the segment, and replaces the last segment's leftover with its own.
func (s *segment) cut(left *leftover) []cutPiece {
	before := len(left.marks) * piece.BlockSize
	marks := slices.Concat(left.marks, s.marks)
	spans, rest := cut(marks, s.last)
	firstHeld := before - len(left.data)
	var data []byte // parallels marks
	if s.window != nil {
		data = s.window[piece.MaxPlain-before : piece.MaxPlain+len(s.data())]
		copy(data, left.data)
	}
	held := func(blocks span) []byte {
		if from, to := blocks.bytes(before + s.length); firstHeld <= from && from < to && to <= len(data) {
			return data[from:to]
		}
		return nil
	}
	left.data, left.marks = append(left.data[:0], held(span{rest, len(marks)})...), marks[rest:]

	pieces := make([]cutPiece, len(spans))
	for i, at := range spans {
		from, to := at.bytes(before + s.length)
		pieces[i] = cutPiece{in: s.in, offset: s.offset + int64(from-before), length: to - from, held: held(at)}
	}
	return pieces
}

// load returns the piece's bytes as they are now.
func (p cutPiece) load(space *scratch) ([]byte, error) {
	if p.held != nil {
		return p.held, nil
	}
	return space.plain[:p.length], p.in.read(space.plain[:p.length], p.offset)
}

// plain returns the bytes that have the piece's content. A store that took others for it would spoil later images.
func (p cutPiece) plain(space *scratch) ([]byte, error) {
	plain, err := p.load(space)
	if err == nil && p.held == nil && store.Describe(plain) != p.content {
		return nil, source.Changed(p.in.Name)
	}
	return plain, err
}

// describe returns the pieces' contents, hashing those that were not guessed.
func (s *segment) describe(pieces []cutPiece) ([]store.Content, error) {
	space := scratches.Get().(*scratch)
	defer scratches.Put(space)
	contents := make([]store.Content, len(pieces))
	for i, p := range pieces {
		content, guessed := s.guesses[index.Range{Offset: p.offset, Length: int64(p.length)}]
		if !guessed {
			plain, err := p.load(space)
			if err != nil {
				return nil, err
			}
			content = s.in.describe(plain, p.offset)
		}
		contents[i] = content
	}
	s.guesses = nil
	return contents, nil
}

// store sees that the destination has the segment's pieces.
func (s *segment) store(ctx context.Context, maker *pieceMaker, cores cores, pieces []cutPiece) error {
	contents, err := s.describe(pieces)
	if err != nil {
		return err
	}
	finds := maker.to.Find(contents...)
	s.entries = make([]index.Entry, len(pieces))
	added := make([]int, len(pieces))
	for i := range pieces {
		pieces[i].content = contents[i]
	}
	var making errgroup.Group
	for first, end := 0, 0; first < len(pieces); first = end {
		end = first + shareLength(finds[first:])
		from, to := first, end
		making.Go(func() error {
			return within(ctx, cores.making, func() error {
				return storeShare(ctx, maker, cores, pieces[from:to], finds[from:to], s.entries[from:to], added[from:to])
			})
		})
	}
	if err := making.Wait(); err != nil {
		return err
	}
	for i, p := range pieces {
		s.counts.Data += int64(p.length)
		s.counts.Added += int64(added[i])
		if added[i] > 0 {
			s.made += int64(p.length)
		} else if !s.in.draft.hasAdded(contents[i]) {
			s.counts.Known += int64(p.length)
		}
	}
	close(s.done)
	return nil
}

// storeShare makes some pieces on one core, and then hands them to the destination. It sets their entries, and the bytes that each took.
func storeShare(ctx context.Context, maker *pieceMaker, cores cores, pieces []cutPiece, finds []store.Found, entries []index.Entry, added []int) error {
	made := make([][]byte, len(pieces))
	err := within(ctx, cores.working, func() error {
		space := scratches.Get().(*scratch)
		defer scratches.Put(space)
		for i, p := range pieces {
			ref, stored, err := maker.make(ctx, space, p, finds[i])
			if err != nil || ctx.Err() != nil {
				return cmp.Or(err, ctx.Err())
			} else if stored != nil {
				made[i] = append(piece.NewBuffer(len(stored))[:0], stored...)
			}
			entries[i], added[i] = index.Entry{Offset: p.offset, Length: uint32(p.length), Ref: ref}, len(stored)
		}
		return nil
	})
	for i := 0; i < len(made) && err == nil; i++ {
		if made[i] != nil {
			err = maker.to.Add(entries[i].Ref.Name, made[i], pieces[i].content)
			piece.Recycle(made[i])
		}
	}
	return err
}

// shareLength says how many pieces one core takes at a time. New ones cost twenty times as much as the rest, and come in
// runs, so a core that took a whole segment of them would still be compressing when the others had finished.
func shareLength(finds []store.Found) int {
	const newPieces = 32
	lacking := 0
	for i, found := range finds {
		if lacking == newPieces {
			return i
		} else if !found.Held {
			lacking++
		}
	}
	return len(finds)
}
