package nbd

import (
	"bytes"
	"context"
	"math/rand/v2"
	"testing"

	"swarmboot/internal/disk/device"
)

// exactDisk yields a run for each byte.
type exactDisk struct{ *memoryDisk }

func (d exactDisk) Extents(_ context.Context, off, length int64, yield func(int64, bool) bool) error {
	for _, b := range d.bytes[off:][:length] {
		if !yield(1, b == 0) {
			break
		}
	}
	return nil
}

func TestBlockStatusCallsASectorZeroOnlyIfAllOfItIs(t *testing.T) {
	const size = 16 * 512
	random := rand.New(rand.NewPCG(1, 1))
	for range 50 {
		disk := &memoryDisk{bytes: make([]byte, size)}
		for range random.IntN(8) {
			copy(disk.bytes[random.IntN(size):], bytes.Repeat([]byte{1}, 1+random.IntN(700)))
		}
		w := serve(t, device.Config{Disk: exactDisk{disk}}).transmit(t, true)
		for _, flags := range []uint16{0, flagReqOne} {
			for at := uint32(0); at < size; {
				w.put(request{flags, cmdBlockStatus, 0, uint64(at), size - at}.append(nil))
				for extents := w.expect(0, 0)[4:]; len(extents) > 0; extents = extents[extentSize:] {
					length, zero := be.Uint32(extents), be.Uint32(extents[4:]) == stateHoleAndZero
					if length%512 != 0 {
						t.Fatalf("a run of %d bytes at %d", length, at)
					}
					for end := at + length; at < end; at += 512 {
						if zero != bytes.Equal(disk.bytes[at:][:512], make([]byte, 512)) {
							t.Fatalf("for the sector at %d, zero is %v", at, zero)
						}
					}
				}
			}
		}
	}
}
