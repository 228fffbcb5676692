// Package process names the processes on this host in a way that outlasts the one who asks, and runs jobs.
package process

import (
	"errors"
	"fmt"
	"net"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// ID tells a process from every other that the host has run or will run.
type ID struct {
	Boot string `json:"boot"` // the kernel's boot ID, if it could be read
	// PID is 0 for a process outside this PID namespace, which never counts as alive.
	PID int `json:"pid"`
	// Start is in clock ticks since the boot. It is 0 if /proc hides the process, and then any process with its PID passes for it.
	Start uint64 `json:"start"`
}

var (
	bootFile  = "/proc/sys/kernel/random/boot_id"
	knownBoot atomic.Pointer[string]
)

// Boot returns the kernel's boot ID, or "" while that cannot be read.
func Boot() string {
	if id := knownBoot.Load(); id != nil {
		return *id
	}
	text, _ := os.ReadFile(bootFile) // the next call tries again
	id := strings.TrimSpace(string(text))
	if id != "" {
		knownBoot.Store(&id)
	}
	return id
}

// HostRestartedSince reports whether the kernel is younger than a time.
func HostRestartedSince(t time.Time) bool {
	var uptime unix.Timespec
	err := unix.ClockGettime(unix.CLOCK_BOOTTIME, &uptime)
	return err == nil && time.Duration(uptime.Nano()) < time.Since(t)
}

// Confined reports whether this process is in another PID namespace than the host's own, whose inode the kernel fixes.
var Confined = sync.OnceValue(func() bool {
	namespace, _ := os.Readlink("/proc/self/ns/pid")
	return namespace != "pid:[4026531836]"
})

// OlderThanNamespace reports whether a process began in this boot, and before the first one of our PID namespace.
func (id ID) OlderThanNamespace() bool {
	first := Of(1)
	return id.Boot == first.Boot && id.Start != 0 && id.Start < first.Start
}

// Of identifies the process that has a PID now.
func Of(pid int) ID {
	stat, _ := statOf(pid)
	return ID{Boot: Boot(), PID: pid, Start: stat.Starttime}
}

// Peer identifies the process that dialled a Unix socket, and the user that it then was.
func Peer(conn net.Conn) (_ ID, uid int, _ error) {
	socket, ok := conn.(*net.UnixConn)
	if !ok {
		return ID{}, -1, fmt.Errorf("%T is not a Unix socket", conn)
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return ID{}, -1, err
	}
	var peer *syscall.Ucred
	closed := raw.Control(func(fd uintptr) {
		peer, err = syscall.GetsockoptUcred(int(fd), syscall.SOL_SOCKET, syscall.SO_PEERCRED)
	})
	err = errors.Join(closed, err)
	if err != nil {
		return ID{}, -1, err
	}
	return Of(int(peer.Pid)), int(peer.Uid), nil
}

// Is reports whether two IDs name one process, as far as both know it.
func (id ID) Is(other ID) bool {
	return id.PID == other.PID && agree(id.Start, other.Start) && agree(id.Boot, other.Boot)
}

// agree takes the zero value for unknown.
func agree[T comparable](a, b T) bool {
	var unknown T
	return a == b || a == unknown || b == unknown
}

// Alive reports whether the process still runs. In doubt, it does.
func (id ID) Alive() bool {
	if id.PID <= 0 || !agree(id.Boot, Boot()) {
		return false
	}
	stat, err := statOf(id.PID)
	if err != nil {
		return !errors.Is(syscall.Kill(id.PID, 0), syscall.ESRCH)
	}
	ended := stat.State == "Z" && stat.NumThreads <= 1
	return !ended && (id.Start == 0 || id.Start == stat.Starttime)
}

func statOf(pid int) (procfs.ProcStat, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return procfs.ProcStat{}, err
	}
	return process.Stat()
}
