// Package guest stands in for a virtual machine: it replays a trace against a disk and
// checks every byte that it reads.
package guest

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"swarmboot/internal/lab/synth"
	"swarmboot/internal/lab/trace"
	"swarmboot/internal/platform/retry"
)

// Config describes one guest.
type Config struct {
	ID    int // guests with different IDs write different bytes
	Image synth.Source
	Depth int // reads in flight; 0 means 1
	// Attach returns the disk's address, as Dial takes it. It is repeated until it succeeds.
	Attach func(context.Context) (string, error)
	// Timeout is how long to try to attach or connect; 0 means as long as the context lasts.
	Timeout time.Duration
	// PowerLoss forgives losing unflushed writes when the connection breaks.
	// Otherwise every acknowledged write must survive.
	PowerLoss bool
	// StopIfWrong ends the boot before any write that follows a wrong read: the disk may be somebody's.
	StopIfWrong bool
	Progress    *atomic.Int64 // if set, grows by the bytes of each read
}

// Guest is one stand-in. Its methods must not overlap, and its disk must start out as the image.
type Guest struct {
	config Config
	line   line

	mu      sync.Mutex // guards what follows
	model   *model
	result  Result
	journal *os.File // nil unless Resume gave one
}

// New returns a guest that has not attached yet.
func New(c Config) *Guest {
	g := &Guest{config: c, model: newModel(c.Image, c.ID), result: Result{ID: c.ID}}
	g.line.guest = g
	return g
}

// Boot is a guest's whole life: Replay, Audit and Close.
func Boot(ctx context.Context, c Config, start time.Time, t trace.Trace) Result {
	g := New(c)
	defer g.Close()
	g.Replay(ctx, start, t)
	return g.Audit(ctx)
}

// Replay attaches at start, and replays the trace until it or ctx ends. It can be called
// again: the times in the result are then the last call's, and the counts add up.
func (g *Guest) Replay(ctx context.Context, start time.Time, t trace.Trace) Result {
	defer g.line.breakAtEnd(ctx)()
	g.result.Start, g.result.Think, g.result.Finished = start, t.Think(), false
	if retry.SleepUntil(ctx, start) && g.line.connect(ctx) != nil {
		g.result.Attach = time.Since(start)
		pace := pacer{idleSince: time.Now()}
		g.result.Finished = g.replay(ctx, t, &pace)
		g.result.Lag = pace.debt
	}
	g.result.Boot = max(0, time.Since(start))
	if !g.result.Finished && ctx.Err() != nil {
		g.result.LastError = strings.TrimSuffix(fmt.Sprintf("%v; %s", context.Cause(ctx), g.result.LastError), "; ")
	}
	return g.result
}

// Audit reads back, untimed, all that a finished guest wrote: traces seldom do so themselves.
func (g *Guest) Audit(ctx context.Context) Result {
	defer g.line.breakAtEnd(ctx)()
	var buf []byte
	for _, op := range g.model.written() {
		if !g.result.Finished {
			break
		}
		_, answered := g.perform(ctx, op, &buf)
		if !answered {
			g.result.Finished, g.result.LastError = false, "no answer when reading back its writes"
		}
	}
	return g.result
}

// Close disconnects.
func (g *Guest) Close() { g.line.hangUp() }

// flight is a read that the guest did not wait for.
type flight struct {
	op       trace.Op
	buf      *[]byte
	at       time.Time // when it was answered
	answered bool
}

// replay issues the requests in order. It goes on without a read's answer while there is room
// for one more read, but a write waits for the reads that it overlaps.
func (g *Guest) replay(ctx context.Context, t trace.Trace, pace *pacer) bool {
	depth := cmp.Or(g.config.Depth, 1)
	landed, alive := make(chan flight, depth), true
	var flying []trace.Op
	free := make([]*[]byte, depth)
	for i := range free {
		free[i] = new([]byte)
	}
	waitWhile := func(blocked func() bool) {
		for blocked() {
			f := <-landed
			i := slices.Index(flying, f.op)
			flying, free, alive = slices.Delete(flying, i, i+1), append(free, f.buf), alive && f.answered
			if f.at.After(pace.idleSince) {
				pace.idleSince = f.at
			}
		}
	}
	for _, op := range t {
		alive = alive && pace.think(ctx, op.Think)
		if !alive {
			break
		}
		pace.idleSince = time.Now()
		waitWhile(func() bool {
			return op.Kind == trace.Write && slices.ContainsFunc(flying, func(r trace.Op) bool { return r.Offset < op.End() && op.Offset < r.End() })
		})
		if op.Kind == trace.Write && g.config.StopIfWrong && g.sawWrong() {
			alive = false
			break
		}
		buf := free[len(free)-1]
		if op.Kind != trace.Read || depth == 1 {
			f := g.timed(ctx, op, buf)
			pace.idleSince, alive = f.at, alive && f.answered
			continue
		}
		flying, free = append(flying, op), free[:len(free)-1]
		go func() { landed <- g.timed(ctx, op, buf) }()
		waitWhile(func() bool { return len(free) == 0 })
	}
	waitWhile(func() bool { return len(flying) > 0 })
	return alive
}

func (g *Guest) sawWrong() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.result.WrongBytes > 0
}

func (g *Guest) timed(ctx context.Context, op trace.Op, buf *[]byte) flight {
	issued := time.Now()
	at, answered := g.perform(ctx, op, buf)
	waited := at.Sub(issued)
	g.mu.Lock()
	defer g.mu.Unlock()
	switch op.Kind {
	case trace.Write:
		g.result.Writing += waited
	case trace.Flush:
		g.result.Flushing += waited
	case trace.Read:
		g.result.Reading += waited
		g.result.Reads.Add(waited)
		if answered {
			g.result.BytesRead += int64(op.Length)
		}
		if g.config.Progress != nil {
			g.config.Progress.Add(int64(op.Length))
		}
	}
	return flight{op, buf, at, answered}
}

// perform issues one request and checks the answer.
func (g *Guest) perform(ctx context.Context, op trace.Op, buf *[]byte) (at time.Time, answered bool) {
	*buf = slices.Grow((*buf)[:0], int(op.Length))
	data := (*buf)[:op.Length]
	var write *layer
	if op.Kind == trace.Write {
		write = g.model.compose(data, op.Offset) // only one goroutine writes
	}
	answered, err := g.line.request(ctx, op, data)
	at = time.Now()
	g.mu.Lock()
	defer g.mu.Unlock()
	switch {
	case op.Kind == trace.Write:
		g.model.wrote(write, answered && err == nil)
	case !answered || err != nil:
	case op.Kind == trace.Flush:
		g.model.flushed()
	default:
		var wrong, first int64
		wrong, first, err = g.model.check(data, op.Offset)
		if wrong > 0 && g.result.WrongBytes == 0 {
			g.result.FirstWrong = fmt.Sprintf("offset %d, in a read of %d bytes at %d", first, op.Length, op.Offset)
		}
		if wrong > 0 {
			g.result.WrongBytes += wrong
			g.log(readWrong)
		}
	}
	switch {
	case op.Kind == trace.Read || !answered:
	case err == nil:
		g.log(succeeded)
	default:
		g.log(failed)
	}
	if err != nil {
		g.result.LastError = fmt.Sprintf("%c at %d: %v", op.Kind, op.Offset, err)
		if op.Kind == trace.Read {
			g.result.FailedReads++
		} else {
			g.result.FailedWrites++
		}
	}
	return at, answered
}
