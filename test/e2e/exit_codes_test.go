package e2e

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"swarmboot/test/must"
)

func TestAWrongValueExitsWith2WhoeverNoticesIt(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 1).up()
	o.publish("rc", "gen:16MiB")
	o.run("keygen --from " + o.Key + " --role node --out node.key")
	for _, line := range []string{"run rc@abc -- true", "attach rc --vm a --socket-owner 4294967295", "tag rc latest --key node.key"} {
		o.fails(line, 2, "")
	}
	socket := filepath.Join(o.Hosts[0].Data, "control.sock")
	o.mentions(tool(t, "curl", "-s", "--noproxy", "*", "--unix-socket", socket, "http://localhost//v1/status"), "unknown_call")
}

func TestACommitOfADamagedDiskIsNotWorthRetrying(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 1).up()
	o.publish("rc", "gen:16MiB")
	guest, written := dial(t, o.run("attach rc --vm a")), bytes.Repeat([]byte{0x5a}, mib)
	must.Pass(t, guest.WriteAt(written, 0), guest.Flush(), guest.Close())
	o.run("detach a --keep")
	for _, path := range must.Get(filepath.Glob(filepath.Join(o.Hosts[0].Data, "vms/a/overlay/*.log"))) {
		if at := bytes.Index(must.Get(os.ReadFile(path)), written[:4096]); at >= 0 {
			file := must.Get(os.OpenFile(path, os.O_WRONLY, 0))
			must.Get(file.WriteAt([]byte{0}, int64(at+100)))
			must.Pass(t, file.Close())
		}
	}
	o.fails("commit a --name c1", 1, "cannot be read whole")
}
