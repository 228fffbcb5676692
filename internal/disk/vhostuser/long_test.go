package vhostuser

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"swarmboot/internal/disk/device"
	"swarmboot/internal/disk/vhostuser/protocol"
	"swarmboot/internal/lab/virtio"
	"swarmboot/test/must"
)

type largeDisk struct{ *testDisk }

func (d largeDisk) Size() int64 { return int64(len(d.bytes)) }

// UEFI firmware reads a boot file in one request, however long it is.
func TestARequestMayBeLongerThanAnyBuffer(t *testing.T) {
	const length, sector = 2*device.MaxPayload + 1536, 3
	disk := largeDisk{&testDisk{bytes: make([]byte, length+8192)}}
	g := guest{must.Get(virtio.NewMachine(1, length+slotSize)), t}
	defer g.Close()
	g.connect(serve(t, device.Config{Disk: disk}))
	data, want := g.Memory[g.address(0)+dataAt:][:length], make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{}).Read(want)

	copy(data, want)
	g.offer(0, 0, g.chain(0, protocol.TypeWrite, sector, length))
	if g.expect(0, protocol.StatusOK); !bytes.Equal(disk.settledBytes()[sector*512:][:length], want) {
		t.Fatal("the write left wrong bytes")
	}
	clear(data)
	g.offer(0, 0, g.chain(0, protocol.TypeRead, sector, length))
	g.Queues[0].SetDeadline(time.Now().Add(timeout))
	_, written, err := g.Queues[0].Next()
	if err != nil || written != length+1 || g.slot(0)[statusAt] != protocol.StatusOK || !bytes.Equal(data, want) {
		t.Fatalf("the read gave %d bytes, status %d and error %v, or wrong bytes", written, g.slot(0)[statusAt], err)
	}
}

func (d largeDisk) settledBytes() []byte {
	content, _, _ := d.settled()
	return content
}
