// Package probe drives and observes one node from outside, as an operator would: through the
// command line and /proc.
package probe

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os/exec"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// Node is the command line of the node that keeps its data in Data.
type Node struct {
	Bin, Data string
	Wait      time.Duration // how long an attach waits for its image to become bootable
}

// Status is the part of "swarmboot status --json" that the lab uses.
type Status struct {
	Counters
	Rack    string   `json:"rack"`
	Members int      `json:"members"`
	Links   int      `json:"links"`
	Placing []string `json:"placing"`
}

// Counters are bytes of pieces since a node started.
type Counters struct {
	FromPeers      int64 `json:"from_peers"`
	FromOrigins    int64 `json:"from_origins"`
	FromOtherRacks int64 `json:"from_other_racks"`
	Sent           int64 `json:"sent"`
}

// Plus adds other, times sign.
func (c Counters) Plus(sign int64, other Counters) Counters {
	return Counters{c.FromPeers + sign*other.FromPeers, c.FromOrigins + sign*other.FromOrigins,
		c.FromOtherRacks + sign*other.FromOtherRacks, c.Sent + sign*other.Sent}
}

// Run runs a swarmboot command against the node, and returns its standard output.
func (n Node) Run(ctx context.Context, args ...string) (string, error) {
	return Output(Command(ctx, append(append([]string{n.Bin}, args...), "--data", n.Data)...))
}

// Attach returns the NBD URI of a VM's disk.
func (n Node) Attach(ctx context.Context, image, vm string) (string, error) {
	args := []string{"attach", image, "--vm", vm}
	if n.Wait > 0 {
		args = append(args, "--wait", n.Wait.String())
	}
	return n.Run(ctx, args...)
}

// Detach returns once the VM's boot is handed in.
func (n Node) Detach(ctx context.Context, vm string) error {
	_, err := n.Run(ctx, "detach", vm)
	return err
}

// Status fails unless the node is serving.
func (n Node) Status(ctx context.Context) (s Status, err error) {
	out, err := n.Run(ctx, "status", "--json")
	if err == nil {
		err = json.Unmarshal([]byte(out), &s)
	}
	return s, err
}

// Command prepares a child that a terminal's Ctrl-C does not reach, and that dies with this process.
func Command(ctx context.Context, argv ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, argv[0], argv[1:]...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	cmd.WaitDelay = 10 * time.Second // one second is too short on an overloaded machine
	return cmd
}

// Output runs cmd and returns its trimmed standard output. An error quotes its standard error.
func Output(cmd *exec.Cmd) (string, error) {
	var stderr bytes.Buffer
	cmd.Stderr = &stderr
	out, err := cmd.Output()
	if err != nil {
		err = fmt.Errorf("%s (%w in %s)", bytes.TrimSpace(stderr.Bytes()), err, strings.Join(cmd.Args, " "))
	}
	return strings.TrimSpace(string(out)), err
}

// Usage is what a process has used.
type Usage struct {
	CPU         float64 `json:"cpu_s"`
	RSS         int64   `json:"rss"`
	PeakRSS     int64   `json:"peak_rss"`
	Descriptors int     `json:"descriptors"`
}

// UsageOf reads a live process's usage.
func UsageOf(pid int) (Usage, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return Usage{}, err
	}
	stat, err := process.Stat()
	if err != nil {
		return Usage{}, err
	}
	status, err := process.NewStatus()
	if err != nil {
		return Usage{}, err
	}
	descriptors, err := process.FileDescriptorsLen()
	return Usage{stat.CPUTime(), int64(status.VmRSS), int64(status.VmHWM), descriptors}, err
}
