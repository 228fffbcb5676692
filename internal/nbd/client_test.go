package nbd

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"golang.org/x/sync/errgroup"
)

func TestConcurrentCallersSeeTheirOwnBytes(t *testing.T) {
	const region = 1 << 20
	for _, callers := range []int{1, 2, 16} {
		disk := newMemoryDisk(callers * region)
		disk.cold = func(off int64) bool { return off%3 == 0 }
		model := disk.snapshot()
		c := dial(t, serve(t, Export{Disk: disk}).uri)
		var group errgroup.Group
		for caller := range callers {
			group.Go(func() error { return exercise(c, model, caller*region, region) })
		}
		must(t, group.Wait())
		if !bytes.Equal(disk.snapshot(), model) {
			t.Fatalf("with %d callers, the disk differs from the model", callers)
		}
	}
}

// exercise does random operations on a region of the export and of its model.
func exercise(c *Client, model []byte, start, size int) (err error) {
	random := rand.New(rand.NewPCG(uint64(start), 0))
	for i := 0; i < 300 && err == nil; i++ {
		length := 1 + random.IntN(1<<random.IntN(20))
		off := start + random.IntN(size-length)
		want := model[off:][:length]
		switch random.IntN(8) {
		case 0, 1:
			copy(want, randomBytes(byte(i), length))
			err = c.WriteAt(want, int64(off))
		case 2:
			clear(want)
			err = errors.Join(c.Zero(int64(off), int64(length)), c.Flush())
		default:
			got := make([]byte, length)
			if err = c.ReadAt(got, int64(off)); err == nil && !bytes.Equal(got, want) {
				err = fmt.Errorf("wrong bytes in %d+%d", off, length)
			}
		}
	}
	return err
}
