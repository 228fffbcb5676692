package systemd

import (
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"swarmboot/test/must"
)

// receive plays systemd: it takes one message, and the socket that came with it.
func receive(manager *net.UnixConn) (string, *net.UnixListener) {
	text, rights := make([]byte, 256), make([]byte, 256)
	n, rightsLen, _, _, err := manager.ReadMsgUnix(text, rights)
	if must.Get(0, err); rightsLen == 0 {
		return string(text[:n]), nil
	}
	fds := must.Get(syscall.ParseUnixRights(&must.Get(syscall.ParseSocketControlMessage(rights[:rightsLen]))[0]))
	file := os.NewFile(uintptr(fds[0]), "held")
	defer file.Close()
	return string(text[:n]), must.Get(net.FileListener(file)).(*net.UnixListener)
}

func TestAClientThatConnectsBetweenTwoRunsIsServed(t *testing.T) {
	t.Chdir(t.TempDir()) // keeps the sockets' paths short
	manager := must.Get(net.ListenUnixgram("unixgram", &net.UnixAddr{Name: "notify"}))
	defer manager.Close()
	must.Get(0, manager.SetDeadline(time.Now().Add(10*time.Second)))
	t.Setenv("NOTIFY_SOCKET", "notify")
	const path = "vm.sock"
	open := func() (net.Listener, error) { return net.Listen("unix", path) }

	first := Inherit(slog.Default())
	listener := must.Get(first.Listen(path, open))
	stored, held := receive(manager)
	first.Stopping()
	listener.Close()

	client := must.Get(net.Dial("unix", path))
	defer client.Close()

	second := Inherit(slog.Default())
	second.inherited[held.Addr().String()] = held
	listener = must.Get(second.Listen(path, open))
	second.DropUnclaimed()
	must.Get(listener.Accept()).Close()

	listener.Close()
	if removed, _ := receive(manager); removed != strings.Replace(stored, "FDSTORE=1\nFDNAME=", "FDSTOREREMOVE=1\nFDNAME=", 1) || removed == stored {
		t.Errorf("stored with %q, and removed with %q", stored, removed)
	}
	if left := must.Get(filepath.Glob(path)); left != nil {
		t.Error("the socket outlived its disk")
	}
}
