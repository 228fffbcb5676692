package imagedisk

import (
	"slices"
	"time"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
)

const (
	// maxInTurn covers a read of 256 KiB. With more pieces, decoding them side by side pays for waking other threads.
	maxInTurn = 8
	// diskPatience is far longer than a sound disk takes. After it, the remaining pieces are waited for together.
	diskPatience = 10 * time.Millisecond
)

// fillFromCache serves a short read whose missing pieces are all in the cache, with no other goroutine and no garbage.
// It returns the pieces that it left.
func (r read) fillFromCache(missing []index.Entry) (left []index.Entry, err error) {
	if len(missing) > maxInTurn || slices.ContainsFunc(missing, func(e index.Entry) bool { return !r.pieces.Has(e.Ref.Name) }) {
		return missing, nil
	}
	buf := piece.NewBuffer(piece.MaxStored)
	defer piece.Recycle(buf)
	// The first round sets the disk going for every piece that it does not get, so their waits overlap.
	for _, get := range []func(piece.Name, []byte) ([]byte, bool){r.pieces.TryGet, r.awaitDisk} {
		left = missing[:0]
		for _, e := range missing {
			stored, ok := get(e.Ref.Name, buf)
			if !ok {
				left = append(left, e)
			} else if err := r.decode(e, stored); err != nil {
				return nil, err
			}
		}
		missing = left
	}
	return left, nil
}

func (r read) awaitDisk(name piece.Name, buf []byte) ([]byte, bool) {
	start := time.Now()
	if start.Sub(r.need.Since) > diskPatience {
		return nil, false
	}
	defer func() { r.Guest.WaitDisk.Add(int64(time.Since(start))) }()
	return r.pieces.Cached(name, buf)
}
