package hypervisor

import (
	"path/filepath"
	"slices"
	"strings"

	"swarmboot/internal/platform/lazy"
)

var (
	// launchers run a program of this machine. After any other, such as docker, the name of a QEMU may stand for another release.
	launchers = []string{"chrt", "env", "ionice", "nice", "nohup", "numactl", "prlimit", "setpriv", "setsid", "stdbuf", "sudo", "taskset", "time", "timeout"}
	// listedOption matches one option of a list, in which a doubled comma is text.
	listedOption = lazy.Regexp(`(?:[^,]|,,)+`)
	systemName   = lazy.Regexp(`^qemu-system-\w+$`)
)

// IsQEMU reports whether a program has the name of a QEMU. Every start of swarmboot asks, so another name costs no pattern.
func IsQEMU(program string) bool {
	name := filepath.Base(program)
	return name == "kvm" || name == "qemu-kvm" || strings.HasPrefix(name, "qemu-system-") && systemName().MatchString(name)
}

// FindQEMU returns the index of a command's QEMU, or -1. After another program, an option must follow it.
// direct means that the command is known to run it on this machine.
func FindQEMU(command []string) (at int, direct bool) {
	if len(command) == 0 {
		return -1, false
	} else if IsQEMU(command[0]) {
		return 0, true
	}
	launches := slices.Contains(launchers, filepath.Base(command[0]))
	for i := 1; i < len(command)-1; i++ {
		if !IsQEMU(command[i]) || !strings.HasPrefix(command[i+1], "-") {
			continue
		}
		// Elsewhere kvm is more likely the name of an accelerator or a group, and NAME=PATH is no program.
		isValue := strings.Contains(command[i], "=") || command[i] == "kvm" && (!launches || strings.HasPrefix(command[i-1], "-") && command[i-1] != "--")
		if !isValue {
			return i, launches
		}
	}
	return -1, false
}

// Daemonizes reports whether a command is a QEMU that exits as soon as a copy of it has started the guest.
func Daemonizes(command []string) bool {
	return IsQEMU(command[0]) && (slices.Contains(command, "-daemonize") || slices.Contains(command, "--daemonize"))
}

// SplitOptions returns the items of a list of QEMU's options, with their commas still doubled.
func SplitOptions(list string) []string { return listedOption().FindAllString(list, -1) }
