package planes

import (
	"os"
	"slices"
	"testing"

	"swarmboot/internal/piece"
)

// BenchmarkAgainstZstd takes its data from the file that SAMPLE names.
func BenchmarkAgainstZstd(b *testing.B) {
	data, err := os.ReadFile(os.Getenv("SAMPLE"))
	if err != nil {
		b.Skip(err)
	}
	plains, buf := slices.Collect(slices.Chunk(data, 60<<10)), make([]byte, piece.BufferSize)
	for name, codec := range map[string]struct {
		encode func(buf, plain []byte) []byte
		decode func(plain, stored []byte) error
	}{
		"planes": {Append, Decode},
		"zstd":   {piece.Zstd.Encode, func(plain, stored []byte) error { _, err := piece.Decode(plain, stored); return err }},
	} {
		var stored [][]byte
		for _, plain := range plains {
			stored = append(stored, codec.encode(nil, plain))
		}
		b.Run(name+"/encode", func(b *testing.B) {
			b.SetBytes(int64(len(data)))
			for b.Loop() {
				for _, plain := range plains {
					codec.encode(buf[:0], plain)
				}
			}
			b.ReportMetric(float64(len(data))/float64(len(slices.Concat(stored...))), "ratio")
		})
		b.Run(name+"/decode", func(b *testing.B) {
			b.SetBytes(int64(len(data)))
			for b.Loop() {
				for i, plain := range plains {
					if err := codec.decode(buf[:len(plain)], stored[i]); err != nil {
						b.Fatal(err)
					}
				}
			}
		})
	}
}
