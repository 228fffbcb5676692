package process

import (
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/prometheus/procfs"
)

// The kernel's flags PF_EXITING and PF_FORKNOEXEC.
const exiting, forkedWithoutExec = 0x4, 0x40

// Name is that of the process's program, cut to 15 bytes, or "" if it has gone or is hidden.
func (id ID) Name() string {
	stat, _ := Stat(id.PID)
	return stat.Comm
}

// Arguments is the process's command line, which is empty if it has gone or is hidden.
func (id ID) Arguments() []string {
	line, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", id.PID))
	return strings.Split(string(line), "\x00")
}

// Busy reports whether any thread is running, or waiting for a processor or a device.
func (id ID) Busy() bool {
	return slices.ContainsFunc(id.threads(), func(t procfs.ProcStat) bool { return t.State == "R" || t.State == "D" })
}

// Dying reports whether the process is on its way out. A large guest gives its memory back for seconds before its sockets close.
func (id ID) Dying() bool {
	if stat, _ := Stat(id.PID); stat.Flags&exiting == 0 {
		return false
	}
	threads := id.threads()
	return id.Alive() && len(threads) > 0 && !slices.ContainsFunc(threads, func(t procfs.ProcStat) bool { return t.Flags&exiting == 0 })
}

// Forked reports whether the process still runs its parent's program, as a subshell does.
func (id ID) Forked() bool {
	stat, _ := Stat(id.PID)
	return stat.Flags&forkedWithoutExec != 0
}

// ForkedFromInit reports whether the process is a copy of the first process of its PID namespace, whose exit will kill it.
// A daemon forks twice, so a parent that is exiting may stand between the two.
func (id ID) ForkedFromInit() bool {
	for p := id; p.Forked(); {
		stat, _ := Stat(p.PID)
		p = Of(stat.PPID)
		if parent, err := procfs.NewProc(p.PID); err == nil {
			if status, _ := parent.NewStatus(); len(status.NSpids) > 1 && status.NSpids[len(status.NSpids)-1] == 1 {
				return slices.Equal(p.Arguments(), id.Arguments())
			}
		}
	}
	return false
}

func (id ID) threads() (stats []procfs.ProcStat) {
	threads, _ := procfs.AllThreads(id.PID) // it may have gone, or be hidden
	for _, thread := range threads {
		if stat, err := thread.Stat(); err == nil {
			stats = append(stats, stat)
		}
	}
	return stats
}

// DiedBeforeExec takes a child's flags once its descriptors have closed, which they do on the way through exec and on the way out.
// Some kernels clear PF_FORKNOEXEC only after the first, and all set PF_EXITING before the second.
func DiedBeforeExec(flags uint) bool {
	return flags&exiting != 0 && flags&forkedWithoutExec != 0
}
