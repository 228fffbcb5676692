package nbd

import (
	"context"
	"net"
	"testing"

	"swarmboot/internal/disk/device"
)

// followingPass hands out its test for a hang-up, which stays valid until the test takes Leave's word.
type followingPass struct {
	readersPass
	hungUp chan func() bool
}

func (p followingPass) Follow(hungUp func() bool) { p.hungUp <- hungUp }

func TestAPassSeesItsClientHangUpAndNotBefore(t *testing.T) {
	pass := followingPass{make(readersPass), make(chan func() bool, 1)}
	f := serve(t, device.Config{Disk: newMemoryDisk(4096), Admit: func(context.Context, net.Conn) (device.Pass, error) { return pass, nil }})
	c := dial(t, f.uri)
	hungUp := <-pass.hungUp
	before := hungUp()
	c.conn.Close()
	if after := hungUp(); before || !after {
		t.Errorf("the client had hung up before it did: %v, and afterwards: %v", before, after)
	}
	<-pass.readersPass
}
