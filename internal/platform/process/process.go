// Package process names the processes on this host in a way that outlasts the one who asks, and says what /proc knows of them.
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
	// Namespace is the inode of the PID namespace in which the process has that PID, or 0 if it is unknown.
	Namespace uint64 `json:"namespace,omitempty"`
}

const kernelsBootFile = "/proc/sys/kernel/random/boot_id"

var (
	bootFile  = kernelsBootFile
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

// bootIsCovered reports whether a container has put a boot ID of its own over the kernel's, as systemd-nspawn does at each start.
var bootIsCovered = sync.OnceValue(func() bool {
	var system unix.Statfs_t
	return unix.Statfs(kernelsBootFile, &system) == nil && system.Type != unix.PROC_SUPER_MAGIC
})

// mayBeOneBoot is false only on evidence that the host has restarted.
func mayBeOneBoot(a, b string) bool { return agree(a, b) || bootIsCovered() }

// MayBeOfThisBoot is false only on evidence that the host has restarted since the process was identified.
func (id ID) MayBeOfThisBoot() bool { return mayBeOneBoot(id.Boot, Boot()) }

// HostRestartedSince reports whether the kernel is younger than a time.
func HostRestartedSince(t time.Time) bool {
	var uptime unix.Timespec
	err := unix.ClockGettime(unix.CLOCK_BOOTTIME, &uptime)
	return err == nil && time.Duration(uptime.Nano())-clockOffset() < time.Since(t)
}

// HostNamespace is the inode of the host's own PID namespace, which the kernel fixes.
const HostNamespace = 4026531836

// Namespace returns the inode of this process's PID namespace, or 0 if /proc hides it.
var Namespace = sync.OnceValue(func() uint64 {
	var namespace unix.Stat_t
	_ = unix.Stat("/proc/self/ns/pid", &namespace) // the inode stays 0
	return namespace.Ino
})

// OutOfSight reports whether the process was identified in this boot from another PID namespace, so that we cannot tell if it still runs.
func (id ID) OutOfSight() bool { return agree(id.Boot, Boot()) && !agree(id.Namespace, Namespace()) }

// Of identifies the process that has a PID now.
func Of(pid int) ID {
	stat, _ := Stat(pid)
	return ID{Boot: Boot(), PID: pid, Start: onHostsClock(stat.Starttime), Namespace: Namespace()}
}

// Peer identifies the process that dialled a Unix socket, and the user that it then was.
func Peer(conn net.Conn) (_ ID, uid int, _ error) {
	socket, ok := conn.(syscall.Conn)
	if !ok || conn.LocalAddr().Network() != "unix" {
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
	return id.PID == other.PID && agree(id.Start, other.Start) && mayBeOneBoot(id.Boot, other.Boot) && agree(id.Namespace, other.Namespace)
}

// agree takes the zero value for unknown.
func agree[T comparable](a, b T) bool {
	var unknown T
	return a == b || a == unknown || b == unknown
}

// Alive reports whether the process still runs. In doubt, it does.
func (id ID) Alive() bool {
	if id.PID <= 0 || !id.MayBeOfThisBoot() {
		return false
	}
	if id.OutOfSight() {
		return true
	}
	stat, err := Stat(id.PID)
	if err != nil {
		return !errors.Is(syscall.Kill(id.PID, 0), syscall.ESRCH)
	}
	ended := stat.State == "Z" && stat.NumThreads <= 1
	return !ended && (agree(id.Start, onHostsClock(stat.Starttime)) || id.Start == stat.Starttime) // 0.5.0 noted the second
}

// Stat reads the status line of a process from /proc.
func Stat(pid int) (procfs.ProcStat, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return procfs.ProcStat{}, err
	}
	return process.Stat()
}
