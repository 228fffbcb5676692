package rig

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"swarmboot/internal/lab/probe"
	"swarmboot/internal/node/records"
	"swarmboot/internal/platform/retry"
	"swarmboot/internal/platform/vfs"
)

// Machine is a host, an origin or a witness. A change to Bin, Flags or Env holds from its next start.
type Machine struct {
	probe.Node        // Data is a host's data folder, an origin's store or a witness's folder
	Name, Addr string // such as "host3" or "origin0", and IP:PORT
	Rack       string // "" for an origin or a witness
	Site       string // "" in a farm of one site
	Flags, Env []string
	Daemon     []string // if set, the command that runs in place of swarmboot's daemon

	rig    *Rig
	number int     // in the network
	mbit   float64 // the link's normal rate

	mu      sync.Mutex
	daemon  *daemon // nil unless running
	logFrom int     // where the latest daemon's log begins
	crashes []error
}

type daemon struct {
	process  *os.Process
	stopping bool
	exited   chan struct{}
}

// Only is the group of this machine alone.
func (m *Machine) Only() Group { return Group{m} }

// HasOwnNetwork reports whether the machine has a network namespace to itself.
func (m *Machine) HasOwnNetwork() bool { return m.rig.network != nil }

// Command prepares a swarmboot command that runs on this machine's network.
func (m *Machine) Command(ctx context.Context, args ...string) *exec.Cmd {
	return m.command(ctx, append([]string{m.Bin}, args...))
}

func (m *Machine) command(ctx context.Context, argv []string) *exec.Cmd {
	if m.HasOwnNetwork() {
		argv = m.rig.network.Enter(m.number, argv...)
	}
	cmd := probe.Command(ctx, argv...)
	for _, setting := range os.Environ() {
		if name, _, _ := strings.Cut(setting, "="); !strings.HasSuffix(strings.ToLower(name), "_proxy") {
			cmd.Env = append(cmd.Env, setting)
		}
	}
	if m.Rack == "" && m.Addr != "" && len(m.rig.Members()) > 1 { // a variable, so that Flags and Env can override it
		cmd.Env = append(cmd.Env, "SWARMBOOT_PEERS="+m.rig.Members().Addrs())
	}
	if m.Site != "" { // a variable, which a build without sites ignores
		cmd.Env = append(cmd.Env, "SWARMBOOT_SITE="+m.Site)
	}
	cmd.Env = append(cmd.Env, m.Env...)
	return cmd
}

// PID is the daemon's process ID, or 0 if it is not running.
func (m *Machine) PID() int {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.daemon == nil {
		return 0
	}
	return m.daemon.process.Pid
}

// Usage reads the running daemon's CPU time, memory and descriptors.
func (m *Machine) Usage() (probe.Usage, error) { return probe.UsageOf(m.PID()) }

// Sent is the bytes that the machine's link has sent, with headers. It needs a running daemon, and is 0 on loopback.
func (m *Machine) Sent() (int64, error) {
	if !m.HasOwnNetwork() {
		return 0, nil
	}
	process, err := procfs.NewProc(m.PID())
	if err != nil {
		return 0, err
	}
	devices, err := process.NetDev()
	return int64(devices["eth0"].TxBytes), err
}

// Log is all that the machine's daemons have printed.
func (m *Machine) Log() string {
	text, _ := os.ReadFile(m.logPath()) // missing before the first start
	return string(text)
}

func (m *Machine) logPath() string { return filepath.Join(m.rig.config.Logs, m.Name+".log") }

func (m *Machine) daemonCommand() []string {
	if m.Daemon != nil {
		return m.Daemon
	}
	command, flags := "origin", []string{"--store", m.Data}
	if m.Rack != "" {
		command, flags = "node", []string{"--data", m.Data, "--origins", m.rig.Origins.Addrs(), "--rack", m.Rack}
	} else if slices.Contains(m.rig.Witnesses, m) {
		command = "witness"
	}
	return append([]string{m.Bin, command}, lastOfEach(slices.Concat(flags, []string{"--listen", m.Addr, "--key", m.rig.Key}, m.Flags))...)
}

// lastOfEach lets a later flag replace an earlier one, since a daemon refuses to be given both. Lists of addresses add up.
func lastOfEach(args []string) (kept []string) {
	var later []string
	end := len(args)
	for i, arg := range slices.Backward(args) {
		if !strings.HasPrefix(arg, "--") && i > 0 {
			continue
		}
		name, _, _ := strings.Cut(strings.TrimPrefix(strings.TrimPrefix(arg, "--"), "no-"), "=")
		if !slices.Contains(later, name) || name == "origins" || name == "peers" {
			kept = slices.Concat(args[i:end], kept)
		}
		later, end = append(later, name), i
	}
	return kept
}

func (m *Machine) start() error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.daemon != nil {
		return nil
	}
	cmd := m.command(context.Background(), m.daemonCommand())
	log, err := os.OpenFile(m.logPath(), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd.Stdout, cmd.Stderr, m.logFrom = log, log, len(m.Log())
	if err := cmd.Start(); err != nil {
		return err
	}
	d := &daemon{process: cmd.Process, exited: make(chan struct{})}
	m.daemon = d
	go func() {
		defer close(d.exited)
		_ = cmd.Wait() // ProcessState tells how it ended
		m.mu.Lock()
		defer m.mu.Unlock()
		m.daemon = nil
		if !d.stopping {
			text := m.Log()
			m.crashes = append(m.crashes, fmt.Errorf("ended by itself (%v); its log ends:\n%s", cmd.ProcessState, text[max(0, len(text)-2000):]))
		}
	}()
	return nil
}

func (m *Machine) crashed() error {
	m.mu.Lock()
	defer m.mu.Unlock()
	return errors.Join(m.crashes...)
}

// signal returns the daemon that it reached, if any.
func (m *Machine) signal(sig syscall.Signal) *daemon {
	m.mu.Lock()
	defer m.mu.Unlock()
	if d := m.daemon; d != nil {
		d.stopping = d.stopping || sig == syscall.SIGKILL || sig == syscall.SIGTERM
		_ = d.process.Signal(sig) // it may just have ended
	}
	return m.daemon
}

// awaitPause follows a SIGSTOP. The daemon runs on until the thread that takes the signal gets a processor, and stops the others.
func (m *Machine) awaitPause() {
	const timeout = 5 * time.Second // That thread may be stuck on a hung disk.
	for began := time.Now(); time.Since(began) < timeout; time.Sleep(time.Millisecond) {
		threads, err := procfs.AllThreads(m.PID())
		if err != nil || slices.ContainsFunc(threads, func(thread procfs.Proc) bool { stat, _ := thread.Stat(); return stat.State == "T" }) {
			return
		}
	}
}

// removeSeal deletes what a killed node has left outside its folder for its next run.
func (m *Machine) removeSeal() error {
	left, err := filepath.Glob(records.WatermarkPrefix(records.SharedMemory, m.Data) + "*")
	if run := records.LastRun(vfs.OS, m.Data); run.Seal != "" {
		left = append(left, run.SealPath(records.SharedMemory))
	}
	for _, path := range left {
		err = errors.Join(err, os.RemoveAll(path))
	}
	return err
}

func (m *Machine) end(sig syscall.Signal) error {
	const grace = 15 * time.Second
	d := m.signal(sig)
	if d == nil {
		return nil
	}
	m.signal(syscall.SIGCONT)
	kill := time.AfterFunc(grace, func() { _ = d.process.Kill() })
	<-d.exited
	if !kill.Stop() && sig != syscall.SIGKILL {
		return fmt.Errorf("had to be killed %v after SIGTERM", grace)
	}
	return nil
}

// awaitServing goes by the log, since the machine may have a network and a key of its own.
func (m *Machine) awaitServing(ctx context.Context) error {
	m.mu.Lock()
	from := m.logFrom
	m.mu.Unlock()
	for !strings.Contains(m.Log()[from:], "msg=serving") {
		if m.PID() == 0 {
			return errors.Join(errors.New("it is not running"), m.crashed())
		}
		if !retry.Sleep(ctx, 10*time.Millisecond) {
			return ctx.Err()
		}
	}
	return nil
}

func (m *Machine) await(ctx context.Context, members int) error {
	var last error
	for {
		status, err := m.Read(ctx) // a command for each try would slow a large farm's joining
		switch {
		case err == nil && status.Members >= members:
			return nil
		case err == nil:
			last = fmt.Errorf("it knows %d of %d members", status.Members, members)
		case m.PID() == 0:
			return errors.Join(errors.New("it is not running"), m.crashed())
		case ctx.Err() == nil:
			last = err
		}
		if !retry.Sleep(ctx, 50*time.Millisecond) {
			return errors.Join(ctx.Err(), last)
		}
	}
}
