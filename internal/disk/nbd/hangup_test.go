package nbd

import (
	"bytes"
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"swarmboot/internal/disk/device"
	"swarmboot/test/must"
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

// claimingPass is offered a writable disk, and gives err for each claim.
type claimingPass struct {
	readersPass
	err error
}

func (claimingPass) ReadOnly() bool { return false }
func (p claimingPass) Claim() error { return p.err }
func (claimingPass) Leave(bool)     {}

func TestAWriteWaitsForNoReadOfAConnectionThatHasSaidGoodbye(t *testing.T) {
	for name, c := range map[string]struct {
		claim error
		reads int
	}{
		"the writer's": {nil, 1},
		"a barred one's, whose goodbye is behind too many reads": {net.ErrClosed, device.MaxRequests + 1},
	} {
		t.Run(name, func(t *testing.T) {
			disk := newMemoryDisk(4096)
			disk.cold = func(int64) bool { return true }
			disk.before = func(ctx context.Context, command int, _ int64) error {
				if command != cmdRead {
					return nil
				}
				<-ctx.Done()
				return ctx.Err()
			}
			var admitted atomic.Bool
			f := serve(t, device.Config{Disk: disk, Admit: func(context.Context, net.Conn) (device.Pass, error) {
				if admitted.Swap(true) {
					return claimingPass{}, nil
				}
				return claimingPass{err: c.claim}, nil
			}})
			leaving := f.transmit(t, false)
			leaving.put(bytes.Repeat(request{command: cmdRead, length: 512}.withPayload(), c.reads))
			leaving.put(request{command: cmdDisconnect}.withPayload())
			must.Pass(t, leaving.Conn.(*net.UnixConn).CloseWrite())

			defer time.AfterFunc(30*time.Second, func() { f.Close() }).Stop() // turns a hang into a failure
			must.Pass(t, dial(t, f.uri).WriteAt(make([]byte, 512), 0))
		})
	}
}
