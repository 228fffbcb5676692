package files

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"swarmboot/internal/lab/rig"
	"swarmboot/internal/platform/process"
	"swarmboot/test/must"
)

// manager plays systemd's store of descriptors.
type manager struct {
	socket string

	mu    sync.Mutex
	names []string
	files []*os.File
}

func newManager(t *testing.T, dir string) *manager {
	m := &manager{socket: filepath.Join(dir, "notify")}
	notices := must.Get(net.ListenUnixgram("unixgram", &net.UnixAddr{Name: m.socket}))
	var listening sync.WaitGroup
	t.Cleanup(func() { notices.Close(); listening.Wait(); m.drop(func(string) bool { return true }) })
	listening.Go(func() {
		for text, rights := make([]byte, 4096), make([]byte, 4096); ; {
			length, rightsLength, _, _, err := notices.ReadMsgUnix(text, rights)
			if err != nil {
				return
			}
			state, name, _ := strings.Cut(string(text[:length]), "\nFDNAME=")
			if state == "FDSTOREREMOVE=1" {
				m.drop(func(held string) bool { return held == name })
			}
			for _, message := range must.Get(unix.ParseSocketControlMessage(rights[:rightsLength])) {
				m.add(name, must.Get(unix.ParseUnixRights(&message)))
			}
		}
	})
	return m
}

// add puts the latest first, as systemd does.
func (m *manager) add(name string, fds []int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, fd := range fds {
		m.names, m.files = slices.Insert(m.names, 0, name), slices.Insert(m.files, 0, os.NewFile(uintptr(fd), name))
	}
}

func (m *manager) drop(unwanted func(name string) bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for i := slices.IndexFunc(m.names, unwanted); i >= 0; i = slices.IndexFunc(m.names, unwanted) {
		m.files[i].Close()
		m.names, m.files = slices.Delete(m.names, i, i+1), slices.Delete(m.files, i, i+1)
	}
}

func (m *manager) holdsAShare() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.ContainsFunc(m.names, func(name string) bool { return strings.HasPrefix(name, "kept-") })
}

// start runs a daemon with all that is held.
func (m *manager) start(t *testing.T, argv, env []string) process.ID {
	m.mu.Lock()
	defer m.mu.Unlock()
	cmd := exec.Command("sh", append([]string{"-c", `export LISTEN_PID=$$; exec "$@"`, "sh"}, argv...)...)
	cmd.ExtraFiles, cmd.Env = m.files, slices.Concat(env, []string{fmt.Sprint("LISTEN_FDS=", len(m.files)), "LISTEN_FDNAMES=" + strings.Join(m.names, ":")})
	must.Pass(t, cmd.Start())
	t.Cleanup(func() { _, _ = cmd.Process.Kill(), cmd.Wait() }) // it may have been killed already
	return process.Of(cmd.Process.Pid)
}

// systemd kills what an ExecStartPre has left, and so the holder of an attach.
func TestWithSystemdAShareNeedsNoHolder(t *testing.T) {
	s := newSharing(t)
	systemd, node := newManager(t, s.Dir), s.Hosts[0]
	s.restart(rig.Group.Stop, func() { node.Env = append(node.Env, "NOTIFY_SOCKET="+systemd.socket) })
	read := func(name string) []string {
		return strings.FieldsFunc(string(must.Get(os.ReadFile(fmt.Sprintf("/proc/%d/%s", node.PID(), name)))), func(r rune) bool { return r == 0 })
	}
	argv, env := read("cmdline"), read("environ")
	share := s.attachAs("vm").Share
	m := s.mapperOf(share + "/memory")
	s.until("systemd holds the share", systemd.holdsAShare)
	s.end(s.holders()[0])

	must.Pass(t, s.Hosts.Stop())
	m.begin(0, mib)
	restarted := systemd.start(t, argv, env)
	m.finish()
	s.end(restarted)
	systemd.start(t, argv, env)
	m.reads(0, 8*mib)
	s.until("the node lists the share", func() bool {
		said, _ := s.command("vms --json").Output() // it may not take commands yet
		return strings.Contains(string(said), share)
	})

	s.end(process.Of(m.Process.Pid))
	s.run("detach vm")
	s.until("systemd holds no share", func() bool { return !systemd.holdsAShare() })
}
