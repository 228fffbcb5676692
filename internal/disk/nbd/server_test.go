package nbd

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"net"
	"syscall"
	"testing"

	"swarmboot/internal/disk/device"
)

func TestEveryLackOfSpaceIsENOSPC(t *testing.T) {
	for cause, want := range map[error]Errno{syscall.ENOSPC: ENOSPC, syscall.EDQUOT: ENOSPC, syscall.EFBIG: ENOSPC, syscall.EROFS: EIO} {
		disk := newMemoryDisk(4096)
		disk.before = func(context.Context, int, int64) error { return &fs.PathError{Op: "write", Err: cause} }
		if err := dial(t, serve(t, device.Config{Disk: disk}).uri).WriteAt([]byte{1}, 0); !errors.Is(err, want) {
			t.Errorf("%v reached the client as %v", cause, err)
		}
	}
}

// readersPass reports how each connection left.
type readersPass chan bool

func (readersPass) ReadOnly() bool                { return true }
func (readersPass) MayWrite() error               { return nil }
func (readersPass) Claim() error                  { return errors.New("taken") }
func (readersPass) Follow(func() device.Presence) {}
func (readersPass) Vanish()                       {}
func (readersPass) Drop()                         {}
func (p readersPass) Leave(served bool)           { p <- served }

func TestAPassLimitsItsConnection(t *testing.T) {
	disk, pass := newMemoryDisk(4096), make(readersPass, 1)
	before := disk.snapshot()
	f := serve(t, device.Config{Disk: disk, Admit: func(context.Context, net.Conn) (device.Pass, error) { return pass, nil }})
	c := dial(t, f.uri)
	if write, zero := c.WriteAt(make([]byte, 512), 0), c.Zero(0, 512); !errors.Is(write, EPERM) || !errors.Is(zero, EPERM) {
		t.Errorf("write: %v; zero: %v", write, zero)
	}
	if c.flags&isReadOnly == 0 || !bytes.Equal(disk.snapshot(), before) {
		t.Error("the disk was offered for writing, or changed")
	}
	if c.Close(); !<-pass {
		t.Error("a served connection left as a mere attempt")
	}
	if f.greet(t).Close(); <-pass {
		t.Error("half a handshake counted as served")
	}
}
