package nbd

import (
	"testing"
	"time"

	"swarmboot/internal/disk/device"
	"swarmboot/test/slow"
)

func TestOnlyAHandshakeHasATimeLimit(t *testing.T) {
	slow.Test(t)
	f := serve(t, device.Config{Disk: newMemoryDisk(4096)})
	idle, began := f.transmit(t, true), time.Now()
	f.connect(t).expectEnd()
	if took := time.Since(began); took < 10*time.Second {
		t.Errorf("a silent client had only %v", took)
	}
	idle.put(request{command: cmdRead, length: 512}.append(nil))
	idle.expect(0, 0)
}

func TestAReplyListsAtMost8192Extents(t *testing.T) {
	const size = 10000 * 512
	disk := newMemoryDisk(size)
	for off := 0; off < size; off += 1024 {
		clear(disk.bytes[off : off+512])
	}
	w := serve(t, device.Config{Disk: disk}).transmit(t, true)
	w.put(request{command: cmdBlockStatus, length: size}.append(nil))
	if extents := len(w.expect(0, 0)) / extentSize; extents != 8192 {
		t.Errorf("it lists %d", extents)
	}
}
