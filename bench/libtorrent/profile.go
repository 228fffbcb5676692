package main

import (
	"cmp"
	"hash/maphash"
	"maps"
	"math"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"swarmboot/internal/lab/synth"
	"swarmboot/internal/lab/trace"
	"swarmboot/internal/lab/workload"
)

const (
	blockSize = synth.BlockSize
	never     = time.Duration(math.MaxInt64)
)

// content is the hash of a block.
type content uint64

var seed = maphash.MakeSeed()

// profile is what the training boots read. The rival does not learn, so it is given their traces.
type profile struct {
	boots    []trace.Trace
	previous map[content]time.Duration // if they booted another release: each block's first use, or never
}

// learn does the work that does not need the storm's image. training may be nil.
func learn(training *workload.Workload, image string) (*profile, error) {
	p := &profile{}
	if training == nil {
		return p, nil
	}
	for i := range training.Guests {
		p.boots = append(p.boots, training.Trace(i))
	}
	if training.Image == image {
		return p, nil
	}
	blocks, err := hashBlocks(training.Source)
	p.previous = make(map[content]time.Duration, len(blocks))
	for _, block := range blocks {
		p.previous[block] = never
	}
	for i, at := range p.firstUse(blockSize) {
		if i < int64(len(blocks)) {
			p.previous[blocks[i]] = min(p.previous[blocks[i]], at)
		}
	}
	p.previous[content(maphash.Bytes(seed, make([]byte, blockSize)))] = never
	return p, err
}

// order lists the pieces of an image that its boots are expected to read, the earliest first.
func (p *profile) order(image synth.Source, pieceBytes int64) (pieces []int64, err error) {
	use := p.firstUse(pieceBytes)
	if p.previous != nil {
		use, err = p.carryOver(image, pieceBytes)
	}
	return slices.SortedFunc(maps.Keys(use), func(a, b int64) int {
		return cmp.Or(cmp.Compare(use[a], use[b]), cmp.Compare(a, b))
	}), err
}

// firstUse gives the mean time at which the training boots first read each piece.
func (p *profile) firstUse(pieceBytes int64) map[int64]time.Duration {
	use, readers := map[int64]time.Duration{}, map[int64]time.Duration{}
	for _, boot := range p.boots {
		seen := map[int64]bool{}
		var now time.Duration
		for _, op := range boot {
			now += op.Think + time.Microsecond // keeps the order of requests without think time
			for piece := op.Offset / pieceBytes; op.Kind == trace.Read && piece*pieceBytes < op.End(); piece++ {
				if !seen[piece] {
					seen[piece] = true
					use[piece] += now
					readers[piece]++
				}
			}
		}
	}
	for piece := range use {
		use[piece] /= readers[piece]
	}
	return use
}

// carryOver finds the blocks that the last release's boots read, wherever a rebuild has moved them.
// A run of new blocks counts as read with a neighbour: it is probably a changed part of the same file.
func (p *profile) carryOver(image synth.Source, pieceBytes int64) (map[int64]time.Duration, error) {
	blocks, err := hashBlocks(image)
	use := map[int64]time.Duration{}
	note := func(block int, at time.Duration) {
		piece := int64(block) * blockSize / pieceBytes
		if earlier, known := use[piece]; at != never && (!known || at < earlier) {
			use[piece] = at
		}
	}
	runStart, beforeRun := 0, never
	for i, block := range blocks {
		at, old := p.previous[block]
		if !old {
			continue
		}
		for ; runStart < i; runStart++ {
			note(runStart, min(beforeRun, at))
		}
		note(i, at)
		runStart, beforeRun = i+1, at
	}
	return use, err
}

func hashBlocks(image synth.Source) ([]content, error) {
	const batch = 64 // blocks a read
	blocks, workers := make([]content, image.Size()/blockSize), runtime.GOMAXPROCS(0)
	var all errgroup.Group
	for worker := range workers {
		all.Go(func() error {
			buffer := make([]byte, batch*blockSize)
			for first := worker * batch; first < len(blocks); first += workers * batch {
				data := buffer[:min(batch, len(blocks)-first)*blockSize]
				if n, err := image.ReadAt(data, int64(first)*blockSize); n < len(data) {
					return err
				}
				for i := range len(data) / blockSize {
					blocks[first+i] = content(maphash.Bytes(seed, data[i*blockSize:][:blockSize]))
				}
			}
			return nil
		})
	}
	return blocks, all.Wait()
}
