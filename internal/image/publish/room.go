package publish

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"

	"swarmboot/internal/image/piece"
)

const (
	// segmentBytes is the length of a held segment, and the step by which others grow. Lengths have no effect on the result.
	segmentBytes = 2 << 20
	windowBytes  = piece.MaxPlain + segmentBytes
	// windowStep divides every window's length, so that shorter windows can be reused too.
	windowStep = 128 << 10
	// skimBytes makes the few pieces that are guessed wrongly, at a segment's start, 2% of it.
	skimBytes = 16 << 20

	// waitingSegments keeps the cores busy while other held segments wait for the destination's answer.
	waitingSegments = 16
	// maxSkimmed lets the reading run 4 GB ahead, in 25 MB. New pieces come in runs, and the link then carries one run while the
	// cores look for the next.
	maxSkimmed = 256
	// firstWindows is enough for a small image, which is then spared the memory of the rest.
	firstWindows = 2
)

// A room bounds the segments under way, and chooses how each is read. See journal/skimming.md.
//
// A held segment keeps its bytes until the destination has its pieces. A skimmed one keeps only hashes, and reads again
// the pieces that are wanted. That pays while most are not, and if a read of the input costs only a copy.
// Skimming comes first, since it goes on while the destination prepares its first answer.
type room struct {
	held    *semaphore.Weighted                 // the bytes of windows in use
	windows chan []byte                         // for held segments of full length
	unmade  int                                 // windows; only the one goroutine that calls enter makes them
	shorter [windowBytes / windowStep]sync.Pool // of *[]byte: the other windows, by their length in steps
	skimmed chan struct{}
	cores   cores

	rereadable bool
	balance    atomic.Int64 // bytes that the destination had, less those that it lacked
}

func newRoom(in *input) *room {
	cores := newCores()
	held := cap(cores.making) + waitingSegments
	if in.Size >= 0 {
		held = min(held, int(in.Size/segmentBytes)+1)
	}
	r := &room{windows: make(chan []byte, held), skimmed: make(chan struct{}, maxSkimmed), cores: cores}
	r.rereadable = in.rereadable
	r.held, r.unmade = semaphore.NewWeighted(int64(held)*windowBytes), held
	r.makeWindows(firstWindows)
	return r
}

func (r *room) makeWindows(most int) {
	count := min(most, r.unmade)
	r.unmade -= count
	memory := make([]byte, count*windowBytes)
	_ = unix.Madvise(memory, unix.MADV_HUGEPAGE) // only faster
	for window := range slices.Chunk(memory, windowBytes) {
		r.windows <- window
	}
}

// segments is how many fit.
func (r *room) segments() int { return cap(r.windows)*windowBytes/piece.MaxPlain + cap(r.skimmed) }

// enter waits for room, gives the segment a window if it is to be held, and returns the most that it may cover.
// The caller needs no more than the wanted bytes.
func (r *room) enter(ctx context.Context, s *segment, wanted int64) (most int, err error) {
	if !r.rereadable || r.balance.Load() < 0 {
		s.window, err = r.takeWindow(ctx, piece.MaxPlain+min(wanted, segmentBytes))
		return segmentBytes, err
	}
	if err := cmp.Or(take(ctx, r.skimmed), take(ctx, r.cores.working)); err != nil {
		return 0, err
	}
	// Segments shrink towards the end, so that the cores finish together.
	return int(min(skimBytes, 1+(s.in.Size-s.offset)/int64(4*cap(r.cores.working)))), nil
}

// takeWindow counts bytes and not segments. A delta has thousands of short ones, and each waits for several round trips.
func (r *room) takeWindow(ctx context.Context, size int64) ([]byte, error) {
	size = (size + windowStep - 1) / windowStep * windowStep
	if err := r.held.Acquire(ctx, size); err != nil {
		return nil, err
	} else if size < windowBytes {
		if window, reused := r.shorter[size/windowStep].Get().(*[]byte); reused {
			return *window, nil
		}
		return make([]byte, size), nil
	}
	if len(r.windows) == 0 && r.unmade > 0 {
		r.makeWindows(r.unmade)
	}
	return <-r.windows, nil
}

// read reads a segment that has entered.
func (r *room) read(s *segment) error {
	if s.window == nil {
		defer func() { <-r.cores.working }()
	}
	return s.read()
}

func (r *room) leave(s *segment) {
	r.balance.Add(s.counts.Data - 2*s.made)
	if s.window == nil {
		<-r.skimmed
		return
	}
	size := len(s.window)
	if size == windowBytes {
		r.windows <- s.window
	} else {
		r.shorter[size/windowStep].Put(new(s.window))
	}
	s.window = nil // A finished segment may wait long for its turn in the index.
	r.held.Release(int64(size))
}
