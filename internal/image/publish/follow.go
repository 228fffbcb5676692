package publish

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/source"
	"swarmboot/internal/platform/retry"
)

const (
	// lookPeriod is the pause between looks at a file that is being built. A part is read one look after it first had data.
	lookPeriod = 40 * time.Millisecond
	// partBytes of the file are read together.
	partBytes = 8 << 20
	// leadBytes before a part are cut too, since cutting that starts anywhere falls in with the true cuts after a few pieces.
	leadBytes = 512 << 10
	// sweepShare gives one part in this many of the time to reading again what may have been overwritten. The builder needs the rest.
	sweepShare = 8
	// maxDrafts is how many times its own size a file may give in passing content. It bounds the memory, and the waste in the stores.
	maxDrafts = 2
)

// follow runs the builder, and drafts its file meanwhile. abandon ends the destination's waits. See journal/following-the-build.md.
func (c Config) follow(ctx context.Context, abandon func()) (*draft, error) {
	f := &follower{Config: c, draft: newDraft(), seen: source.StateOf(c.Path)}
	drafting, stopDrafting := context.WithCancel(ctx)
	var following sync.WaitGroup
	following.Go(func() { f.run(drafting) })
	defer following.Wait()
	defer stopDrafting()
	err := c.build(ctx)
	if err != nil {
		abandon()
	}
	return f.draft, err
}

func (c Config) build(ctx context.Context) error {
	return cmp.Or(c.Build(ctx), ctx.Err(), c.CheckBuildable())
}

// checkBeforeBuild refuses what would otherwise waste a build, and reports whether the name is free.
// It closes the destination again, since origins have few leases, and a build may work for long before it writes its file.
func (c Config) checkBeforeBuild(ctx context.Context) (free bool, _ error) {
	if err := c.CheckBuildable(); err != nil {
		return false, err
	}
	open, closeDestination := c.openOnce(ctx)
	defer closeDestination()
	to, err := open(ctx)
	if err != nil {
		return false, err
	}
	bound, err := boundTo(ctx, to, c.Name)
	if err == nil && bound == nil && c.Parent != "" {
		if _, err := to.Image(ctx, c.Parent); err != nil {
			return false, fmt.Errorf("parent: %w", err)
		}
	}
	return bound == nil, err
}

// A follower chooses which parts of an unfinished file to draft, and when. What it misses only costs time after the build.
//
// Parts that turn from holes into data come first, since that is how most builders write. Nothing shows where a file was
// overwritten, so a slow sweep reads all of it again while it keeps changing.
type follower struct {
	Config
	draft *draft

	seen    source.State   // at the last look; at first, that of any old file, which is left alone until the builder touches it
	found   map[int64]bool // the parts that have had data, by offset
	due     []int64        // those to read at the next look
	swept   source.State   // when the latest sweep began
	sweep   []int64        // the parts that it has yet to read
	sweepAt time.Time      // when it may go on
	largest int64          // of the file's sizes
}

func (f *follower) run(ctx context.Context) {
	f.found, f.swept = map[int64]bool{}, f.seen
	for retry.Sleep(ctx, lookPeriod) {
		now := source.StateOf(f.Path)
		if now == f.swept && len(f.due)+len(f.sweep) == 0 {
			continue
		} else if !now.GrewFrom(f.seen) {
			clear(f.found)
		}
		f.seen = now
		if file, err := source.OpenUnfinished(f.Options); err == nil { // The finished file's reading reports any lasting failure.
			f.look(ctx, &input{Input: file, draft: f.draft})
			file.Close()
		}
	}
}

func (f *follower) look(ctx context.Context, in *input) {
	f.largest = max(f.largest, in.Size)
	if f.draft.described.Load() > maxDrafts*f.largest {
		return
	}
	due := f.due
	f.due = nil
	for at := int64(0); at < in.Size; at += partBytes {
		if f.found[at] {
			continue
		}
		next := in.Disk.NextData(at)
		if next == in.Size {
			break
		}
		at = next - next%partBytes
		if !f.found[at] {
			f.found[at], f.due = true, append(f.due, at)
		}
	}
	f.read(ctx, in, due)
	if len(f.sweep) == 0 && f.swept != f.seen {
		f.swept, f.sweep = f.seen, slices.Sorted(maps.Keys(f.found))
	}
	if began := time.Now(); began.After(f.sweepAt) && len(f.sweep) > 0 {
		count := min(len(f.sweep), 4*runtime.GOMAXPROCS(0))
		parts := slices.Clone(f.sweep[:count])
		f.sweep = f.sweep[count:]
		f.read(ctx, in, parts)
		f.sweepAt = began.Add(sweepShare * time.Since(began))
	}
}

// read drafts some parts. One that has changed and still has holes is probably being filled, so the sweep takes it next.
func (f *follower) read(ctx context.Context, in *input, parts []int64) {
	if len(parts) == 0 {
		return
	}
	to, err := f.To(ctx)
	if err != nil {
		return
	}
	maker := newPieceMaker(f.draft.before(to), cmp.Or(f.Codec, piece.Libzstd), nil)
	cores := newCores()
	filling := make([]bool, len(parts))
	var reading errgroup.Group
	reading.SetLimit(maxSkimmed)
	for i, at := range parts {
		if at < in.Size && ctx.Err() == nil {
			reading.Go(func() (err error) {
				filling[i], err = draftPart(ctx, in, maker, cores, at)
				return err
			})
		}
	}
	_ = reading.Wait() // A part may change under its reading. A destination that has failed will fail the finished file too.
	for i, at := range parts {
		if filling[i] {
			f.sweep = slices.Insert(slices.DeleteFunc(f.sweep, func(other int64) bool { return other == at }), 0, at)
		}
	}
}

// draftPart gives the destination the pieces that start in a part. It writes no index page, so no host hears of them.
func draftPart(ctx context.Context, file *input, maker *pieceMaker, cores cores, at int64) (filling bool, _ error) {
	in := &input{Input: file.Input, cutting: newestCutting, draft: file.draft, undrafted: new(atomic.Int64)}
	s := in.newSegment(max(0, at-leadBytes))
	s.length = int(min(in.Size, at+partBytes+piece.MaxPlain) - s.offset)
	s.last = s.end() == in.Size
	err := within(ctx, cores.working, s.read)
	if err != nil {
		return false, err
	}
	pieces := slices.DeleteFunc(s.cut(new(leftover)), func(p cutPiece) bool { return p.offset < at || p.offset >= at+partBytes })
	err = s.store(ctx, maker, cores, pieces)
	return in.undrafted.Load() > 0 && s.counts.Data < partBytes-piece.MaxPlain, err
}
