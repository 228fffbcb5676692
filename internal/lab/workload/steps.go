package workload

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"swarmboot/internal/lab/synth"
)

// What a full-size boot reads, in bytes. Recorded boots share their first 50 MB in order, share
// about 84% in all, and run their steps two at a time.
const (
	bootBytes   = 700e6
	headBytes   = 50e6
	fixedSteps  = 10
	fixedBytes  = 53e6
	suiteCount  = 36
	suiteBytes  = 25e6
	suitesABoot = 4

	// These are tuned until runs and amplification match the recorded boots'.
	continueRun  = 0.33 // a read follows on from its job's last one
	skipAfter    = 0.16 // some blocks after a read are never read
	maxSkip      = 24
	shuffledRuns = 48 // how many neighbouring runs are read in any order
	switchJob    = 0.55
)

// TooSmallError says that an image has too little data for boots of the scale asked for.
type TooSmallError struct {
	Data  int64
	Scale float64 // one to try
}

func (e TooSmallError) Error() string {
	return fmt.Sprintf("an image with %d MB of data is too small for such boots: try --scale %.2g", e.Data/1e6, e.Scale)
}

// read is a run of blocks.
type read struct{ start, blocks int64 }

// step is the reads of one program, in an order that all guests keep.
type step []read

// generator holds what all guests of an image share.
type generator struct {
	seed           uint64
	scale, private float64
	blocks         int64 // in the image
	head           step
	fixed, suites  []step // suites: most popular first
}

// newGenerator deals the image's hot files out to the steps. Nothing it draws depends on the
// release, so a step reads the same parts of the same files in each.
func newGenerator(s Spec, image synth.Spec) (*generator, error) {
	_, files := image.Build()
	random := rand.New(rand.NewPCG(image.Seed, 1+s.Job))
	var folders [][]synth.File
	for i, file := range files {
		if file.Hot && (i == 0 || !files[i-1].Hot || len(folders[len(folders)-1]) >= 8) {
			folders = append(folders, nil)
		}
		if file.Hot {
			folders[len(folders)-1] = append(folders[len(folders)-1], file)
		}
	}
	random.Shuffle(len(folders), func(i, j int) { folders[i], folders[j] = folders[j], folders[i] })
	unread := slices.Concat(folders...)
	take := func(bytes float64) step { return takeStep(&unread, int64(bytes*s.Scale)/synth.BlockSize+1, random) }

	g := &generator{seed: s.Seed, scale: s.Scale, private: s.Private, blocks: image.Size / synth.BlockSize, head: take(headBytes)}
	for range fixedSteps {
		g.fixed = append(g.fixed, take(fixedBytes))
	}
	for len(g.suites) < suiteCount && len(unread) > 0 {
		g.suites = append(g.suites, take(suiteBytes))
	}
	if len(g.suites) <= suitesABoot {
		return nil, TooSmallError{image.Size, min(s.Scale/2, float64(image.Size)/3e9)}
	}
	return g, nil
}

// takeStep cuts about this many blocks of reads from the front of files.
func takeStep(files *[]synth.File, blocks int64, random *rand.Rand) step {
	var runs []step
	follows := false
	for blocks > 0 && len(*files) > 0 {
		file := &(*files)[0]
		r := read{file.Start, min(readBlocks(random), file.Blocks, blocks)}
		if !follows {
			runs = append(runs, nil)
		}
		runs[len(runs)-1] = append(runs[len(runs)-1], r)
		used := r.blocks
		follows = random.Float64() < continueRun
		if !follows && random.Float64() < skipAfter {
			used += 1 + random.Int64N(maxSkip)
		}
		blocks -= r.blocks
		file.Start, file.Blocks = file.Start+used, file.Blocks-used
		if file.Blocks <= 0 {
			*files = (*files)[1:]
		}
	}
	for near := range slices.Chunk(runs, shuffledRuns) {
		random.Shuffle(len(near), func(i, j int) { near[i], near[j] = near[j], near[i] })
	}
	return slices.Concat(runs...)
}

// readBlocks draws a read's size. Ends of files cut some short, which gives the recorded mix.
func readBlocks(random *rand.Rand) int64 {
	switch draw := random.IntN(1000); {
	case draw < 200:
		return 1
	case draw < 330:
		return 2 + random.Int64N(3)
	case draw < 360:
		return 5 + random.Int64N(4)
	case draw < 420:
		return 9 + random.Int64N(8)
	case draw < 500:
		return 17 + random.Int64N(15)
	case draw < 990:
		return 32
	default:
		return 33 + random.Int64N(32)
	}
}
