package workload

import (
	"slices"

	"swarmboot/internal/lab/synth"
	"swarmboot/internal/lab/trace"
)

const chunkSize = 1 << 20

// dataChunks lays generated boots over an image that was not made for them: the boots are
// generated for the image without its holes, and then moved to where its data is.
type dataChunks struct {
	offsets []int64 // of the chunks that seem to hold data; never empty
	size    int64   // of the image
}

// findData samples one block in each chunk.
func findData(image synth.Source) (*dataChunks, error) {
	d, block := &dataChunks{size: image.Size()}, make([]byte, synth.BlockSize)
	for off := int64(0); off < d.size; off += chunkSize {
		sample := block[:min(synth.BlockSize, d.size-off)]
		if n, err := image.ReadAt(sample, off); n < len(sample) {
			return nil, err
		}
		if slices.Max(sample) != 0 {
			d.offsets = append(d.offsets, off)
		}
	}
	if d.offsets == nil {
		d.offsets = []int64{0}
	}
	return d, nil
}

// packed is the image to generate boots for. If there is too little data, it is used repeatedly.
func (d *dataChunks) packed() synth.Spec {
	return synth.Spec{Size: max(synth.MinSize, int64(len(d.offsets))*chunkSize), Seed: 1, Release: 1}
}

func (d *dataChunks) place(t trace.Trace) {
	for i, op := range t {
		if op.Kind != trace.Flush {
			t[i].Offset = (d.offsets[op.Offset/chunkSize%int64(len(d.offsets))] + op.Offset%chunkSize) % d.size
			t[i].Length = int32(min(int64(op.Length), d.size-t[i].Offset))
		}
	}
}
