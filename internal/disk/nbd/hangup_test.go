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

func (p followingPass) Follow(presence func() device.Presence) {
	p.hungUp <- func() bool { return presence() != device.Connected }
}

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

func TestAHalfClosedConnectionsWriteLandsAfterThoseOfAClosedOne(t *testing.T) {
	const abandoned, later = 0, 512
	disk, held, gate, landed := newMemoryDisk(4096), make(chan struct{}), make(chan struct{}), make(chan int64, 2)
	disk.before = func(_ context.Context, _ int, off int64) error {
		if off == abandoned {
			close(held)
			<-gate
		}
		landed <- off
		return nil
	}
	halfClosed := make(chan struct{})
	var requests atomic.Int32
	f := serve(t, device.Config{Disk: disk, OnRequest: func() {
		if requests.Add(1) > 1 {
			<-halfClosed
		}
	}})
	spare, old := f.transmit(t, false), f.transmit(t, false)
	old.put(request{command: cmdWrite, offset: abandoned, length: 512}.withPayload())
	<-held
	must.Pass(t, old.Close())

	spare.put(append(request{command: cmdWrite, offset: later, length: 512}.withPayload(), request{command: cmdDisconnect}.withPayload()...))
	must.Pass(t, spare.Conn.(*net.UnixConn).CloseWrite())
	close(halfClosed)
	time.AfterFunc(100*time.Millisecond, func() { close(gate) }) // time for the later write to overtake
	spare.expect(0, 0)
	if <-landed != abandoned {
		t.Error("the abandoned write landed after the acknowledged one")
	}
}

func TestQueuedWritesLandWhileTheirClientTakesNoReplies(t *testing.T) {
	bothSockets(t, func(t *testing.T) {
		const long, writes = device.MaxPayload, 64
		disk, landed := newMemoryDisk(long), new(atomic.Int32)
		disk.before = func(_ context.Context, command int, _ int64) error {
			if command == cmdWrite {
				landed.Add(1)
			}
			return nil
		}
		f := serve(t, device.Config{Disk: disk})
		leaving := f.transmit(t, false)
		later := append(bytes.Repeat(request{command: cmdWrite, cookie: 1, length: 1024}.withPayload(), writes), request{command: cmdDisconnect}.withPayload()...)
		// The reply is more than the socket holds. With input behind the read, it is not the reader who waits to send it.
		leaving.put(append(request{command: cmdRead, length: long}.withPayload(), later[0]))
		leaving.take(simpleReplySize)
		leaving.put(later[1:])
		must.Pass(t, leaving.Conn.(*net.UnixConn).CloseWrite())
		eventually(t, "the writes land", func() bool { return landed.Load() == writes })
		must.Pass(t, dial(t, f.uri).WriteAt(make([]byte, 512), 0)) // it waits for those

		leaving.take(long)
		for range writes {
			leaving.expect(1, 0)
		}
		leaving.expectEnd()
	})
}
