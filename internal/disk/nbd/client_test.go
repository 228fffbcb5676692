package nbd

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"strings"
	"testing"

	"swarmboot/internal/disk/device"
	"swarmboot/test/bubble"
	"swarmboot/test/must"

	"golang.org/x/sync/errgroup"
)

func TestConcurrentCallersSeeTheirOwnBytes(t *testing.T) { bothSockets(t, concurrentCallers) }

func concurrentCallers(t *testing.T) {
	const region = 1 << 20
	for _, callers := range []int{1, 2, 16} {
		disk := newMemoryDisk(callers * region)
		disk.cold = func(off int64) bool { return off%3 == 0 }
		model := disk.snapshot()
		c := dial(t, serve(t, device.Config{Disk: disk}).uri)
		var group errgroup.Group
		for caller := range callers {
			group.Go(func() error { return exercise(c, model, caller*region, region) })
		}
		must.Pass(t, group.Wait())
		if !bytes.Equal(disk.snapshot(), model) {
			t.Fatalf("with %d callers, the disk differs from the model", callers)
		}
	}
}

// exercise does random operations on a region of the export and of its model.
func exercise(c *Client, model []byte, start, size int) (err error) {
	random := rand.New(rand.NewPCG(uint64(start), 0))
	for i := 0; i < 150 && err == nil; i++ {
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

func TestDialNamesTheCause(t *testing.T) {
	f := serve(t, device.Config{Disk: newMemoryDisk(4096)})
	for uri, cause := range map[string]string{
		URI("other", f.socket):    "no export is named",
		URI("vm", f.socket+"-no"): "no such file",
		"vm":                      "not of the form",
	} {
		if _, err := Dial(t.Context(), uri); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%s: got %v, want %q", uri, err, cause)
		}
	}
}

func FuzzReplies(f *testing.F) {
	f.Add(append(appendSimpleReply(nil, 1, 0), "data"...))
	f.Add(append(appendSimpleReply(nil, 2, 0), "data"...))
	f.Add(appendSimpleReply(nil, 1, 0))
	f.Add(appendSimpleReply(nil, 1, EIO))
	f.Fuzz(func(t *testing.T, reply []byte) {
		near, far := net.Pipe()
		go func() {
			defer far.Close()
			_, _ = io.ReadFull(far, make([]byte, requestSize))
			_, _ = far.Write(reply)
		}()
		defer near.Close()
		p := make([]byte, 4)
		err := newClient(near, offer{}).ReadAt(p, 0)
		if good := bytes.HasPrefix(reply, append(appendSimpleReply(nil, 1, 0), p...)) && len(reply) >= 20; good != (err == nil) {
			t.Fatalf("reply %x gave %x, %v", reply, p, err)
		}
	})
}

func BenchmarkRead(b *testing.B) {
	for _, size := range []int{4 << 10, 128 << 10} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			c, p := dial(b, serve(b, device.Config{Disk: newMemoryDisk(size)}).uri), make([]byte, size)
			b.SetBytes(int64(size))
			b.ReportAllocs()
			for b.Loop() {
				if err := c.ReadAt(p, 0); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

func TestClosedClientIsNoLongerCounted(t *testing.T) {
	bubble.Test(t, func(t *testing.T) { // Close waits for the server only so long
		f := serve(t, device.Config{Disk: newMemoryDisk(4096)})
		for range 200 {
			if dial(t, f.uri).Close(); f.Clients() != 0 {
				t.Fatal("the server still counts a client whose Close has returned")
			}
		}
	})
}
