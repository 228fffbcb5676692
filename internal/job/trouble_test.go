package job

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"swarmboot/internal/node/clients"
	"swarmboot/internal/node/hypervisor"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/test/must"
)

// startClient returns the PID of a process that has an argument.
func startClient(t *testing.T, argument string) int {
	client := exec.CommandContext(t.Context(), "sh", "-c", "echo; read line", "sh", argument)
	must.Get(client.StdinPipe())
	started := must.Get(client.StdoutPipe())
	must.Do(client.Start())
	t.Cleanup(func() { _ = client.Wait() })
	must.Get(started.Read([]byte{0}))
	return client.Process.Pid
}

func TestOnlyTheClientThatWasCutOffCanComeBack(t *testing.T) {
	const socket = "disk.vblk"
	first, second := startClient(t, socket), startClient(t, socket)
	with := func(pid, connections int) *nodeapi.Disk {
		return &nodeapi.Disk{VhostUser: socket, Processes: []clients.Client{{PID: pid, Connections: connections}}}
	}
	for name, c := range map[string]struct {
		before, after *nodeapi.Disk
		back          bool
	}{
		"it reconnects":      {with(first, 1), with(first, 1), true},
		"it is still away":   {with(first, 1), with(first, 0), false},
		"another comes":      {with(first, 1), with(second, 1), false},
		"it had not started": {nil, with(second, 1), true},
	} {
		l := &troubleLog{disk: c.before}
		l.nodeWent.Store(true)
		l.noteBreak()
		l.see(c.after)
		if l.noteReturn(); l.unheard == c.back {
			t.Errorf("%s: the guest counts as back: %v", name, !l.unheard)
		}
	}
}

// sickNode is a node whose device has failed under a guest.
type sickNode struct{ nodeapi.Node }

func (sickNode) Disk(context.Context, string) (*nodeapi.Disk, error) {
	return &nodeapi.Disk{ID: "id", Trouble: []nodeapi.Trouble{{Kind: nodeapi.FailedWrites}}}, nil
}

func (sickNode) Detach(context.Context, nodeapi.Detach) (nodeapi.Detached, error) {
	return nodeapi.Detached{}, syscall.EIO
}

func serveNode(t *testing.T, node nodeapi.Node) nodeapi.Client {
	data := must.Get(os.MkdirTemp("", "node")) // TempDir's paths can be too long for a socket
	server := nodeapi.NewServer(node, slog.New(slog.DiscardHandler))
	t.Cleanup(func() { server.Close(); os.RemoveAll(data) })
	go server.Serve(must.Get(nodeapi.Listen(nodeapi.Socket(data), nil))) //nolint:errcheck // it is closed
	return nodeapi.Client{Data: data}
}

func TestAFailedJobHearsOfItsTroubleEvenIfItsDetachFails(t *testing.T) {
	j := Job{Node: serveNode(t, sickNode{}), Log: slog.New(slog.DiscardHandler), Disk: nodeapi.Disk{VM: "vm", ID: "id"}}
	trouble := j.troubleLog()
	j.End(t.Context(), Verdict{Code: 1})
	if len(trouble.told) != 1 || trouble.told[0].Kind != nodeapi.FailedWrites {
		t.Errorf("the job heard of %v", trouble.told)
	}
}

func TestARestartTooQuickForAFailedDialIsNoticed(t *testing.T) {
	node := nodeapi.Client{Data: must.Get(os.MkdirTemp("", "node"))}
	defer os.RemoveAll(node.Data)
	start := func(at time.Time) { // no dial finds the node away
		listener := must.Get(nodeapi.Listen(node.Data+"/new", nil))
		t.Cleanup(func() { listener.Close() })
		must.Do(errors.Join(os.Chtimes(node.Data+"/new", at, at), os.Rename(node.Data+"/new", nodeapi.Socket(node.Data))))
	}
	start(time.Now().Add(-time.Hour))
	for restarts := range 2 {
		trouble := newTroubleLog(slog.New(slog.DiscardHandler), "vm")
		stop := trouble.watch(node, "id")
		if restarts > 0 {
			start(time.Now())
		}
		stop()
		if trouble.jobFailed(false); len(trouble.told) != restarts {
			t.Errorf("after %d restarts, the job heard of %v", restarts, trouble.told)
		}
	}
}

func TestAClientHasWaitedForItsNodeOnlyIfItsArgumentsSaySo(t *testing.T) {
	export := hypervisor.Export{Name: "vm", Socket: "/run/a,b/disk.sock"}
	const uri, vhostUser = "nbd+unix:///vm?socket=/run/a,b/disk.sock", "/run/a,b/disk.vblk"
	for argument, waits := range map[string]bool{
		export.QEMU(): true, export.NamedBlockdev(): true, "socket,path=" + hypervisor.OptionValue(vhostUser): true,
		"file=" + uri: false, "-readconfig": false, "driver=nbd,server.path=disk.sock": false,
		"server.path=disk.sock,reconnect-delay=0": false, "server.path=other.sock,reconnect-delay=600": false,
	} {
		client := clients.Client{PID: startClient(t, argument), Connections: 1}
		l := &troubleLog{unheard: true, disk: &nodeapi.Disk{URI: uri, Socket: export.Socket, VhostUser: vhostUser, Processes: []clients.Client{client}}}
		if l.noteReturn(); l.unheard == waits {
			t.Errorf("with %s, it counts as back: %v", argument, !l.unheard)
		}
	}
}
