package systemd

import (
	"net"
	"strings"
	"testing"

	"swarmboot/test/must"
)

func TestAFullHostsNamesFitInOneVariable(t *testing.T) {
	t.Chdir(t.TempDir())
	listener := must.Get(net.ListenUnix("unix", &net.UnixAddr{Name: strings.Repeat("a", 100)}))
	defer listener.Close()
	const mostSockets, longestVariable = 2 * 1024, 128 << 10
	if name := storedName(listener); mostSockets*len(name+":") > longestVariable/2 {
		t.Errorf("the socket is stored as %q", name)
	}
}
