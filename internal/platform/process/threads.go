package process

import (
	"fmt"
	"os"
	"strconv"

	"swarmboot/internal/platform/lazy"
)

// pendingKill matches a thread's status if bit 8 of its pending signals is set, as the kernel does for every fatal signal.
var pendingKill = lazy.Regexp(`(?m)^SigPnd:\s*[0-9a-f]*[13579bdf][0-9a-f]{2}$`)

// IsKilled reports whether a thread only waits for a file system's answer in order to die.
// Asynchronous requests are awaited when the signal has already been taken.
func IsKilled(thread int) bool {
	return pendingKill().Match(statusOf(thread)) || Of(thread).Dying()
}

// threadGroup matches the status of a thread that is not the kernel's.
var threadGroup = lazy.Regexp(`(?ms)^Tgid:\s*(\d+).*^VmSize:`)

// OfThread returns the PID of a thread's process, or 0 if the thread is the kernel's or out of sight.
func OfThread(thread int) (pid int) {
	if match := threadGroup().FindSubmatch(statusOf(thread)); match != nil {
		pid, _ = strconv.Atoi(string(match[1])) // it is all digits
	}
	return pid
}

func statusOf(thread int) []byte {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", thread)) // it may be out of sight
	return status
}
