package supervisor

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"swarmboot/internal/platform/process"
)

const (
	// killTimeout is for a process to give back a large guest's memory. One that waits for a dead device never ends.
	killTimeout  = 10 * time.Second
	killPoll     = 5 * time.Millisecond
	endingCgroup = "swarmboot-ending-"
)

// adoptOrphans keeps every process that we start, however indirectly, among our descendants.
func adoptOrphans() error {
	return os.NewSyscallError("prctl", unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0))
}

// descendants lists our living children that started at that tick or later, and all that descend from them, parents first.
func descendants(since uint64) []process.ID {
	return process.ID{PID: os.Getpid(), Start: since}.Descendants()
}

// send sends a signal to the process, and never to a later one that has the same PID.
func send(id process.ID, s syscall.Signal) error {
	p, err := os.FindProcess(id.PID) // holds on to the process
	if err != nil {
		return err
	}
	defer p.Release() //nolint:errcheck // it only closes a descriptor
	if !id.Alive() {
		return nil
	}
	return p.Signal(s)
}

func signalAll(ids []process.ID, signals ...syscall.Signal) {
	for _, id := range ids {
		for _, s := range signals {
			_ = send(id, s) // killDescendants follows
		}
	}
}

// killDescendants kills until none remain, since a process may start another meanwhile. It names those that it must leave.
func killDescendants(since uint64, remain func() bool) {
	for deadline := time.Now().Add(killTimeout); remain(); time.Sleep(killPoll) {
		late := time.Now().After(deadline)
		for _, id := range descendants(since) {
			err := send(id, syscall.SIGKILL)
			if errors.Is(err, syscall.EPERM) {
				err = killByCgroup(id.PID)
			}
			if late {
				complain(errors.Join(fmt.Errorf("process %d of the job could not be ended", id.PID), err))
			}
		}
		if late {
			return
		}
	}
}

// killByCgroup ends a process that has become a user whom we may not signal. Whoever owns a cgroup may end all that is in it.
func killByCgroup(pid int) error {
	own, err := ownCgroup()
	if err != nil {
		return err
	}
	dir := filepath.Join(own, endingCgroup+strconv.Itoa(pid))
	if err := os.Mkdir(dir, 0o700); err != nil && !errors.Is(err, os.ErrExist) {
		return fmt.Errorf("it belongs to another user, and the job's cgroup is not delegated: %w", err)
	}
	err = os.WriteFile(filepath.Join(dir, "cgroup.procs"), []byte(strconv.Itoa(pid)), 0)
	if err == nil {
		err = os.WriteFile(filepath.Join(dir, "cgroup.kill"), []byte("1"), 0)
	}
	if err != nil {
		_ = os.Remove(dir) // the caller tries again
		return err
	}
	removeCgroup(dir)
	return nil
}

// removeEndingCgroups clears up after a keeper that was killed in the middle of killByCgroup.
func removeEndingCgroups() {
	own, err := ownCgroup()
	if err != nil {
		return
	}
	entries, _ := os.ReadDir(own)
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), endingCgroup) {
			removeCgroup(filepath.Join(own, entry.Name()))
		}
	}
}

// removeCgroup waits for the processes in it to finish dying.
func removeCgroup(dir string) {
	for deadline := time.Now().Add(killTimeout); errors.Is(os.Remove(dir), syscall.EBUSY) && time.Now().Before(deadline); {
		time.Sleep(killPoll)
	}
}

// ownCgroup returns our folder in the hierarchy of version 2.
func ownCgroup() (string, error) {
	self, err := procfs.Self()
	if err != nil {
		return "", err
	}
	groups, groupsErr := self.Cgroups()
	mounts, mountsErr := self.MountInfo()
	group := slices.IndexFunc(groups, func(g procfs.Cgroup) bool { return g.HierarchyID == 0 })
	mount := slices.IndexFunc(mounts, func(m *procfs.MountInfo) bool { return m.FSType == "cgroup2" })
	if group < 0 || mount < 0 {
		return "", errors.Join(errors.New("it belongs to another user, and there is no cgroup of version 2"), groupsErr, mountsErr)
	}
	below, err := filepath.Rel(mounts[mount].Root, groups[group].Path)
	return filepath.Join(mounts[mount].MountPoint, below), err
}
