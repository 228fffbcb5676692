package files

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"swarmboot/test/must"
)

// puncher is the name under which this program only punches a hole in the first page of its standard input.
const puncher = "puncher"

func init() {
	if os.Args[0] == puncher {
		must.Do(punch(os.Stdin, 0, page))
		os.Exit(0)
	}
}

// sleepsIn reports whether a process's first thread sleeps in a system call.
func sleepsIn(pid, call int) bool {
	in, _ := os.ReadFile(fmt.Sprintf("/proc/%d/syscall", pid))
	return strings.HasPrefix(string(in), fmt.Sprint(call, " "))
}

// killPuncher kills a process whose hole in the first page waits for the node, which must be paused.
func (h *host) killPuncher(file *os.File) {
	h.t.Helper()
	cmd := &exec.Cmd{Path: must.Get(os.Executable()), Args: []string{puncher}, Stdin: file}
	must.Pass(h.t, cmd.Start())
	h.until("the process waits for the file", func() bool { return sleepsIn(cmd.Process.Pid, unix.SYS_FALLOCATE) })
	must.Get(os.Stat(h.path)) // the server takes requests in their order
	must.Pass(h.t, cmd.Process.Kill())
	if cmd.Wait() == nil {
		h.t.Fatal("the hole did not wait for the node")
	}
}

func (h *host) pauseNode() (resume func()) {
	h.t.Helper()
	must.Pass(h.t, h.Hosts.Pause())
	resume = sync.OnceFunc(func() { must.Do(h.Hosts.Resume()) })
	h.t.Cleanup(resume)
	return resume
}

// N2870: the kernel takes a killed process's hole for one that was never made, but the node may still make it.
func TestAKilledProgramsHoleLeavesNoOldPages(t *testing.T) {
	h := newHost(t)
	h.attach("--file disk")
	file, direct, disk := h.open(os.O_RDWR), h.open(os.O_RDONLY|unix.O_DIRECT), filled(0, page)
	pages, _ := h.mapping(unix.PROT_READ, unix.MAP_SHARED)
	must.Get(file.WriteAt(filled(1, page), 0))
	h.expect("the mapping", pages, filled(1, page))
	resume := h.pauseNode()
	h.killPuncher(file)
	resume()
	must.Get(direct.ReadAt(disk, 0))
	h.until("the mapping has the disk's bytes", func() bool { return bytes.Equal(pages[:page], disk) })
	h.expect("the file", h.readFile(page), disk)
}
