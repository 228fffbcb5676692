package process

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// A FileTest picks out a file. It may be given one of which only the device and the inode are filled in.
type FileTest func(*unix.Statx_t) bool

// passes asks no file server, since another process's may hang.
func (test FileTest) passes(path string) bool {
	var stat unix.Statx_t
	return unix.Statx(unix.AT_FDCWD, path, unix.AT_STATX_DONT_SYNC, unix.STATX_BASIC_STATS, &stat) == nil && test(&stat)
}

// Writer finds a process that can write to a file through a descriptor or a shared mapping.
// It sees none outside this PID namespace, and only root sees those of other users.
func Writer(test FileTest) (ID, bool) {
	return find(func(p procfs.Proc) bool { return holdsForWriting(p, test) || mapsForWriting(p, test) })
}

func find(matches func(procfs.Proc) bool) (ID, bool) {
	all, _ := procfs.AllProcs() // Without /proc, none is in sight.
	at := slices.IndexFunc(all, matches)
	if at < 0 {
		return ID{}, false
	}
	return Of(all[at].PID), true
}

func holdsForWriting(p procfs.Proc, test FileTest) bool {
	descriptors, _ := p.FileDescriptors() // It may have gone, or be hidden.
	return slices.ContainsFunc(descriptors, func(descriptor uintptr) bool {
		path := fmt.Sprintf("/proc/%d/fd/%d", p.PID, descriptor)
		link, err := os.Lstat(path) // The link's mode is the descriptor's.
		return err == nil && link.Mode()&unix.S_IWUSR != 0 && test.passes(path)
	})
}

func mapsForWriting(p procfs.Proc, test FileTest) bool {
	mappings, _ := p.ProcMaps() // It may have gone, or be hidden.
	return slices.ContainsFunc(mappings, func(m *procfs.ProcMap) bool {
		// On Btrfs and overlayfs the list has another device than the file, and only root may follow the link.
		return m.Perms.Write && m.Perms.Shared && (test(&unix.Statx_t{Dev_major: unix.Major(m.Dev), Dev_minor: unix.Minor(m.Dev), Ino: m.Inode}) ||
			test.passes(fmt.Sprintf("/proc/%d/map_files/%x-%x", p.PID, m.StartAddr, m.EndAddr)))
	})
}

// HiddenWriter finds a process whose descriptors are hidden, but which was given a file's absolute path before that file was last
// written, and still runs. The commands that have started this process, and their subshells, do not count.
func HiddenWriter(path string, written time.Time) (ID, bool) {
	tick := int64(Now().Ticks) - int64(time.Since(written)/Tick) - 1 // rounded down
	var callers [][]string
	for _, caller := range Of(os.Getpid()).Lineage() {
		callers = append(callers, caller.Arguments())
	}
	return find(func(p procfs.Proc) bool {
		id := Of(p.PID)
		if _, err := p.FileDescriptors(); !errors.Is(err, fs.ErrPermission) || id.Start == 0 || int64(id.Start) >= tick {
			return false
		}
		arguments := id.Arguments()
		return slices.ContainsFunc(arguments, func(word string) bool { return word == path || strings.HasSuffix(word, "="+path) }) &&
			!slices.ContainsFunc(callers, func(caller []string) bool { return slices.Equal(caller, arguments) })
	})
}
