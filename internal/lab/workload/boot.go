package workload

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"swarmboot/internal/lab/synth"
	"swarmboot/internal/lab/trace"
)

// The rest of a full-size boot, as recorded.
const (
	bootThink    = 3300 * time.Millisecond
	thinkSpread  = 1.6 // sigma of the log-normal think times: the mean is 3.6 medians
	bootWrites   = 1450
	bootFlushes  = 600
	writesABurst = 10
	largeWrites  = 0.03 // the share of writes, of up to 1.3 MB, that carries half of the 44 MB
)

// boot makes guest i's trace.
func (g *generator) boot(i int) trace.Trace {
	random := rand.New(rand.NewPCG(g.seed, synth.Mix(uint64(i))))
	steps := append(slices.Clone(g.fixed), g.pickSuites(random)...)
	random.Shuffle(len(steps), func(i, j int) { steps[i], steps[j] = steps[j], steps[i] })
	t := scatter(interleave(steps, random), g.privateReads(random), random)
	t = scatter(t, g.writes(random), random)
	t = append(interleave([]step{g.head}, random), t...)

	for i := range t {
		t[i].Think = time.Duration(1e6 * math.Exp(thinkSpread*min(random.NormFloat64(), 4)))
	}
	t.ScaleThink(g.scale * float64(bootThink) / float64(t.Think()))
	return t
}

// pickSuites draws distinct suites, the one of rank k in proportion to 1/k.
func (g *generator) pickSuites(random *rand.Rand) (picked []step) {
	taken := map[int]bool{}
	for len(picked) < suitesABoot {
		if k := random.IntN(len(g.suites)); !taken[k] && random.IntN(k+1) == 0 {
			picked, taken[k] = append(picked, g.suites[k]), true
		}
	}
	return picked
}

// interleave runs the steps as two jobs, each taking the next step when it is free.
func interleave(steps []step, random *rand.Rand) (t trace.Trace) {
	var job, other step
	for len(job)+len(other)+len(steps) > 0 {
		if len(job) == 0 && len(steps) > 0 {
			job, steps = steps[0], steps[1:]
		}
		if len(job) > 0 {
			t, job = append(t, job[0].op(trace.Read)), job[1:]
		}
		if len(job) == 0 || random.Float64() < switchJob {
			job, other = other, job
		}
	}
	return t
}

// privateReads are short runs anywhere in the image.
func (g *generator) privateReads(random *rand.Rand) (bursts []trace.Trace) {
	for left := int64(g.private*g.scale*bootBytes) / synth.BlockSize; left > 0; {
		var burst trace.Trace
		for at := random.Int64N(g.blocks); at < g.blocks && (burst == nil || random.Float64() < continueRun); {
			r := read{at, min(readBlocks(random), g.blocks-at)}
			burst, at, left = append(burst, r.op(trace.Read)), at+r.blocks, left-r.blocks
		}
		bursts = append(bursts, burst)
	}
	return bursts
}

// writes append to a journal in the image's last 2%, and rewrite blocks in the 2% before it.
func (g *generator) writes(random *rand.Rand) (bursts []trace.Trace) {
	area, journal := g.blocks/50, int64(0)
	for range int(math.Ceil(g.scale * bootWrites / writesABurst)) {
		var burst trace.Trace
		for range writesABurst {
			blocks := int64(1)
			if draw := random.Float64(); draw < largeWrites {
				blocks = 16 + random.Int64N(300)
			} else if draw < 0.45 {
				blocks = 2 + random.Int64N(9)
			}
			w := read{blocks: min(blocks, area/2)}
			if random.IntN(2) == 0 {
				w.start = g.blocks - 2*area + random.Int64N(area-w.blocks)
			} else {
				journal %= area - w.blocks
				w.start, journal = g.blocks-area+journal, journal+w.blocks
			}
			burst = append(burst, w.op(trace.Write))
			if random.IntN(bootWrites) < bootFlushes {
				burst = append(burst, trace.Op{Kind: trace.Flush})
			}
		}
		bursts = append(bursts, burst)
	}
	return bursts
}

// scatter inserts the bursts, in order, at random places.
func scatter(t trace.Trace, bursts []trace.Trace, random *rand.Rand) (mixed trace.Trace) {
	for len(t)+len(bursts) > 0 {
		if random.IntN(len(t)+len(bursts)) < len(bursts) {
			mixed, bursts = append(mixed, bursts[0]...), bursts[1:]
		} else {
			mixed, t = append(mixed, t[0]), t[1:]
		}
	}
	return mixed
}

func (r read) op(kind byte) trace.Op {
	return trace.Op{Kind: kind, Offset: r.start * synth.BlockSize, Length: int32(r.blocks * synth.BlockSize)}
}
