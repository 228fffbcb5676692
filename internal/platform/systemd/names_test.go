package systemd

import (
	"log/slog"
	"net"
	"strings"
	"testing"
	"time"

	"swarmboot/test/must"
)

func TestAFullHostsNamesFitInOneVariableEvenAfterAnUpgrade(t *testing.T) {
	t.Chdir(t.TempDir())
	manager := must.Get(net.ListenUnixgram("unixgram", &net.UnixAddr{Name: "notify"}))
	defer manager.Close()
	must.Do(manager.SetDeadline(time.Now().Add(10 * time.Second)))
	t.Setenv("NOTIFY_SOCKET", "notify")
	listener := must.Get(net.Listen("unix", "vm.sock"))
	defer listener.Close()
	long := strings.Repeat("a", 64)
	Inherit(slog.Default()).inherit(map[string][]net.Listener{long: {listener}})
	if removed, _ := receive(manager); removed != "FDSTOREREMOVE=1\nFDNAME="+long {
		t.Errorf("the first message is %q", removed)
	}
	stored, held := receive(manager)
	defer held.Close()
	const mostSockets, longestVariable = 2 * 1024, 128 << 10
	if name := strings.TrimPrefix(stored, "FDSTORE=1\nFDNAME="); mostSockets*len(name+":") > longestVariable/2 {
		t.Errorf("the socket is stored as %q", name)
	}
}
