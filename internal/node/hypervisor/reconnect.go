package hypervisor

import (
	"context"
	"fmt"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"time"

	"swarmboot/internal/platform/lazy"
)

const (
	// reconnectEvery is how often QEMU dials a vhost-user socket that has closed, unless its user chose otherwise.
	reconnectEvery = 100 * time.Millisecond
	// versionTimeout is for a QEMU that must be loaded from a slow disk.
	versionTimeout = 10 * time.Second
)

var (
	versionLine     = lazy.Regexp(`QEMU emulator version (\d+)\.(\d+)`)
	reconnectOption = lazy.Regexp(`^reconnect(-ms)?=(\d{1,9})$`)
)

// WithReconnection makes each -chardev on a vhost-user socket reconnect, in the words of the QEMU that the command runs.
// Without that a guest hangs once its node restarts, and no one option suits all releases: 9.2 added reconnect-ms, and 10.2 removed
// reconnect. A command that is not known to run QEMU is left as it is, and so is any command if there is an error.
func WithReconnection(ctx context.Context, command []string, sockets ...string) ([]string, error) {
	qemu, direct := FindQEMU(command)
	if !direct {
		return command, nil
	}
	isOurs := func(option string) bool {
		return slices.ContainsFunc(sockets, func(socket string) bool { return option == "path="+OptionValue(socket) })
	}
	var chardevs []int
	for i := qemu + 1; i < len(command); i++ {
		if strings.TrimLeft(command[i-1], "-") == "chardev" && slices.ContainsFunc(SplitOptions(command[i]), isOurs) {
			chardevs = append(chardevs, i)
		}
	}
	if len(chardevs) == 0 {
		return command, nil
	}
	version, err := versionOf(ctx, command[qemu])
	if err != nil {
		return command, err
	}
	command = slices.Clone(command)
	for _, i := range chardevs {
		command[i] = reconnecting(command[i], version)
	}
	return command, nil
}

// versionOf returns a QEMU's major and minor number.
func versionOf(ctx context.Context, qemu string) ([]int, error) {
	ctx, cancel := context.WithTimeout(ctx, versionTimeout)
	defer cancel()
	cmd := exec.CommandContext(ctx, qemu, "--version")
	cmd.WaitDelay = time.Second
	output, err := cmd.Output()
	if err != nil {
		return nil, fmt.Errorf("%s --version: %w", qemu, err)
	}
	match := versionLine().FindStringSubmatch(string(output))
	if match == nil {
		return nil, fmt.Errorf("%s --version names no release of QEMU", qemu)
	}
	major, _ := strconv.Atoi(match[1]) // both are all digits
	minor, _ := strconv.Atoi(match[2])
	return []int{major, minor}, nil
}

// reconnecting keeps an interval that the user gave, rounded up to what the release can say.
func reconnecting(chardev string, version []int) string {
	every := reconnectEvery
	var options []string
	for _, option := range SplitOptions(chardev) {
		given := reconnectOption().FindStringSubmatch(option)
		if given == nil {
			options = append(options, option)
			continue
		}
		count, _ := strconv.Atoi(given[2]) // it is all digits
		every = time.Duration(count) * time.Second
		if given[1] != "" {
			every = time.Duration(count) * time.Millisecond
		}
	}
	if slices.Compare(version, []int{9, 2}) >= 0 {
		return fmt.Sprintf("%s,reconnect-ms=%d", strings.Join(options, ","), every.Milliseconds())
	}
	return fmt.Sprintf("%s,reconnect=%d", strings.Join(options, ","), (every+time.Second-1)/time.Second)
}
