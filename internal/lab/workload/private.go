package workload

import (
	"math/rand/v2"

	"swarmboot/internal/lab/synth"
	"swarmboot/internal/lab/trace"
)

// An added read has 16 to 256 KiB.
const fewestAddedBlocks, mostAddedBlocks = 4, 64

// addPrivate scatters a guest's own reads of the image's data through a recorded boot. They add no think time.
func (w *Workload) addPrivate(boot trace.Trace, guest int) trace.Trace {
	if w.Added == 0 {
		return boot
	}
	random, dataBlocks := rand.New(rand.NewPCG(w.Seed, synth.Mix(uint64(guest)))), w.data.packed().Size/synth.BlockSize
	var reads []trace.Trace
	for left := int64(w.Added*float64(boot.BytesRead())) / synth.BlockSize; left > 0; {
		r := read{random.Int64N(dataBlocks), fewestAddedBlocks + random.Int64N(mostAddedBlocks-fewestAddedBlocks+1)}
		reads, left = append(reads, trace.Trace{r.op(trace.Read)}), left-r.blocks
		w.data.place(reads[len(reads)-1])
	}
	return scatter(boot, reads, random)
}
