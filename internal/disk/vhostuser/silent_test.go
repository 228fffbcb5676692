package vhostuser

import (
	"net"
	"testing"
	"time"

	"swarmboot/internal/disk/device"
	"swarmboot/internal/disk/vhostuser/protocol"
	"swarmboot/test/must"
	"swarmboot/test/slow"
)

// The QEMU of a paused guest reconnects, and says nothing until the guest goes on.
func TestASilentFrontEndIsNotDropped(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	b := serve(t, device.Config{Disk: newDisk()})
	socket := must.Get(net.DialUnix("unix", nil, &net.UnixAddr{Name: b.path}))
	defer socket.Close()
	time.Sleep(11 * time.Second) // longer than NBD's handshake may take
	must.Pass(t, (&protocol.Message{Kind: protocol.GetFeatures}).Send(socket))
	must.Get(protocol.Receive(socket))
}
