package nbd

import (
	"bytes"
	"slices"
	"sync/atomic"
	"testing"

	"swarmboot/internal/disk/device"
)

// lendingDisk spoils what it lent as soon as the loan ends, as eviction may, unless it said that the bytes would last.
type lendingDisk struct {
	*memoryDisk
	begun, ended atomic.Int32
}

func (d *lendingDisk) Lend(off, length int64, use func([][]byte, bool)) bool {
	if off%3 == 0 {
		return false
	}
	d.begun.Add(1)
	defer d.ended.Add(1)
	lent := bytes.Clone(d.bytes[off:][:length])
	lasting := off%5 < 2
	if lasting {
		lent = d.bytes[off:][:length]
	} else {
		defer clear(lent)
	}
	use(slices.Collect(slices.Chunk(lent, 50_000)), lasting)
	return true
}

func TestLentBytesMayBeEvictedWhileTheirReplyIsBeingSent(t *testing.T) {
	bothSockets(t, func(t *testing.T) {
		disk := &lendingDisk{memoryDisk: newMemoryDisk(2 << 20)}
		w := serve(t, device.Config{Disk: disk}).transmit(t, false)
		sizes := []uint32{1 << 20, 512, 4096, 300_000, smallRead, 1}
		var requests []byte
		const count = 200 // far more than the socket holds
		for i := range uint64(count) {
			requests = request{command: cmdRead, cookie: i, offset: 1 + 7*i, length: sizes[i%7%6]}.append(requests)
		}
		w.put(requests)
		for range count {
			eventually(t, "no loan waits for the client", func() bool { return disk.begun.Load() == disk.ended.Load() })
			i, code, _ := w.reply()
			if length := int(sizes[i%7%6]); code != 0 || !bytes.Equal(w.take(length), disk.bytes[1+7*i:][:length]) {
				t.Fatalf("request %d got error %d, or wrong bytes", i, code)
			}
		}
		if disk.ended.Load() < count/2 {
			t.Fatalf("only %d reads were lent", disk.ended.Load())
		}
	})
}
