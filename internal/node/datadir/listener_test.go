package datadir

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"testing"

	"swarmboot/test/must"
)

// failingListener gives its errors in turn.
type failingListener struct {
	net.Listener
	errs []error
}

func (l *failingListener) Accept() (net.Conn, error) {
	err := l.errs[0]
	l.errs = l.errs[1:]
	return nil, os.NewSyscallError("accept", err)
}

func TestAListenerOutlastsAMomentWithoutMemory(t *testing.T) {
	failing := &failingListener{errs: []error{syscall.ENOMEM, syscall.ENOBUFS, io.EOF}}
	l := must.Get(ListenRenewably("", func() (net.Listener, error) { return failing, nil }))
	if _, err := l.Accept(); !errors.Is(err, io.EOF) {
		t.Errorf("its server got %v", err)
	}
}
