package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"swarmboot/internal/lab/probe"
	"swarmboot/test/must"
)

// X129: the second origin has its images and no log, so it sends pieces until it takes the first one's, which is a copy.
func TestAnOriginThatTakesABackupsLogDropsItsLinksUntilTheLossIsAccepted(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 1)
	first, second, host := o.Origins[0], o.Origins[1], o.Hosts[0]
	o.issue("node", "host")
	o.giveKey("host.key", o.Hosts)
	host.Flags = append(host.Flags, "--read-patience", "2s")
	o.start(o.Origins)
	o.image("rc.raw", "gen:256MiB,seed=1")
	printed := strings.Fields(o.eventually("publish rc.raw --name rc --tag latest"))
	must.Pass(t, o.Origins.Stop())
	tool(t, "cp", "-a", first.Data, first.Data+".copy")
	must.Pass(t, os.RemoveAll(first.Data), os.Rename(first.Data+".copy", first.Data))
	for _, file := range []string{"log.json", "state.json"} {
		must.Pass(t, os.Remove(filepath.Join(second.Data, file)))
	}
	o.start(second.Only())
	o.start(o.Hosts)
	uri := o.eventually("attach rc@" + printed[len(printed)-1] + " --vm guest")
	read := func(span string) error {
		_, err := probe.Output(exec.CommandContext(t.Context(), "qemu-io", "-r", "-f", "raw", "-c", "read "+span, uri))
		return err
	}
	must.Pass(t, read("0 64k"))

	o.start(first.Only())
	o.until("the second origin refuses the host's key", func() bool {
		_, err := o.try("hosts --key host.key --origins " + second.Addr)
		return err != nil && strings.Contains(err.Error(), "every key but its own")
	})
	if read("128M 128M") == nil {
		t.Error("the host was sent pieces")
	}
	must.Pass(t, read("0 64k"))
	o.eventually("forget --lost-history")
	o.until("the guest reads on", func() bool { return read("128M 128M") == nil })
	o.eventually("attach latest --vm next")
}

// The history check has the scene in which a member needs the command.
func TestReplaceChangesNothingWhereNoVoteHasMoved(t *testing.T) {
	f := newReleasedFarm(t, 1)
	f.issue("reader", "reader")
	f.eventually("replace "+strings.ReplaceAll(f.Members().Addrs(), ",", " "), f.Witnesses[0].Addr)
	f.fails("replace nowhere", 2, "nowhere")
	f.fails("replace "+f.Origins[0].Addr+" --key reader.key", 2, "publisher")
	must.Pass(t, f.Origins[1].Only().Kill())
	f.fails("replace "+f.Origins[1].Addr, 75, f.Origins[1].Addr)
	f.tagsAttach()
}
