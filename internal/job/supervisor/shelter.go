package supervisor

import (
	"errors"
	"os"
	"os/exec"
	"os/signal"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"swarmboot/internal/platform/process"
)

const terminalPoll = 100 * time.Millisecond

// shelter is the process group of a command under nohup, where the terminal's HUP does not reach it. The kernel stops such a group
// when it asks on the terminal, as sudo and ssh do. Run then lends it the terminal for the rest of the job, as a shell's fg would.
// See journal/bugs/N1804-job-under-nohup-loses-its-terminal.md.
//
// A nil shelter stands for a job that is not under nohup, or has no terminal.
type shelter struct {
	terminal int
	// leader is an idler. It stops with its group, whatever the command makes of those signals, and is the bystander of the terminal's others.
	leader *exec.Cmd
	lent   bool
	seen   signalSet // the terminal's signals so far
}

func newShelter() *shelter {
	if !signal.Ignored(syscall.SIGHUP) {
		return nil
	}
	terminal, err := openTerminal()
	if err != nil {
		return nil
	}
	leader := startIdler(true)
	if leader == nil {
		_ = unix.Close(terminal)
		return nil
	}
	return &shelter{terminal: terminal, leader: leader}
}

func (s *shelter) group() int {
	if s == nil {
		return 0
	}
	return s.leader.Process.Pid
}

// due says when to call follow.
func (s *shelter) due() <-chan time.Time {
	if s == nil {
		return nil
	}
	return time.Tick(terminalPoll)
}

// follow lets a stopped group go on, once it can have the terminal.
func (s *shelter) follow() {
	inMotion := func(id process.ID) bool { group, _ := unix.Getpgid(id.PID); return group == s.group() && id.Busy() }
	if stat, _ := process.Stat(s.group()); stat.State != "T" {
		return
	}
	for tries := 0; tries < 50 && slices.ContainsFunc(descendants(0), inMotion); tries++ { // sudo tidies up first, and then stops itself
		time.Sleep(terminalPoll)
	}
	switch front, err := unix.IoctlGetInt(s.terminal, unix.TIOCGPGRP); {
	case err != nil: // the terminal has gone, so the question will fail
	case front == unix.Getpgrp(), front != s.group() && lentByOurGroup(front):
		s.lent = true
		s.giveTo(s.group())
	case front == s.group(): // Ctrl-Z
		s.giveTo(unix.Getpgrp())
		stopOwnGroup(syscall.SIGTSTP)
	case !stopOwnGroup(syscall.SIGTTIN):
		complain(errors.New("ending the job, which asks on a terminal that no shell can give it"))
		_ = unix.Kill(-s.group(), syscall.SIGTERM) // the group lasts as long as its leader
		_ = unix.Kill(os.Getpid(), syscall.SIGTERM)
	}
	_ = unix.Kill(-s.group(), syscall.SIGCONT) // likewise
}

// lentByOurGroup reports whether a group is the shelter of another of our caller's jobs, which will take the terminal back if it asks again.
func lentByOurGroup(group int) bool {
	leader, _ := process.Stat(group) // if either has gone, no group matches
	lender, _ := process.Stat(leader.PPID)
	return lender.PGRP != 0 && lender.PGRP == unix.Getpgrp()
}

// stopOwnGroup shows the job as stopped in its shell, and reports whether it was continued. The kernel stops no group that has lost its shell.
func stopOwnGroup(with syscall.Signal) bool {
	continued := make(chan os.Signal, 1)
	signal.Notify(continued, syscall.SIGCONT)
	defer signal.Stop(continued)
	_ = unix.Kill(0, with) // we may signal ourselves
	// A stop of any length uses up only one of these.
	for tries := 0; tries < 20 && len(continued) == 0; tries++ {
		time.Sleep(terminalPoll)
	}
	return len(continued) > 0
}

// news returns the signals that the terminal has sent to the group in our stead, each only once.
func (s *shelter) news() signalSet {
	if s == nil || !s.lent {
		return 0
	}
	news := pendingOf(s.leader) & setOf(syscall.SIGINT, syscall.SIGQUIT, syscall.SIGHUP) &^ s.seen
	s.seen |= news
	return news
}

func (s *shelter) giveTo(group int) {
	whileBlocked(setOf(syscall.SIGTTOU), func() { _ = unix.IoctlSetPointerInt(s.terminal, unix.TIOCSPGRP, group) }) // the terminal may have gone
}

// end takes the terminal back.
func (s *shelter) end() {
	if s == nil {
		return
	}
	s.takeBackFrom(s.group())
	dismiss(s.leader)
}

// takeBackFrom also closes the terminal.
func (s *shelter) takeBackFrom(group int) {
	if front, _ := unix.IoctlGetInt(s.terminal, unix.TIOCGPGRP); front == group {
		s.giveTo(unix.Getpgrp())
	}
	_ = unix.Close(s.terminal)
}

// returnTerminal is for the keeper of a Run that has been killed. If the leader of our group has gone too, its shell is taking
// the terminal, and must not lose it to us.
func returnTerminal(group int) {
	if caller := process.Of(unix.Getpgrp()); group == 0 || !caller.Alive() || caller.Dying() {
		return
	}
	if terminal, err := openTerminal(); err == nil {
		(&shelter{terminal: terminal}).takeBackFrom(group)
	}
}

func openTerminal() (int, error) { return unix.Open("/dev/tty", unix.O_RDWR|unix.O_CLOEXEC, 0) }

// signalOwnGroup gives our caller the signals that it would have had from the terminal.
func signalOwnGroup(signals signalSet) {
	for _, s := range stopping {
		if signals.has(s) {
			_ = unix.Kill(0, s) // we may signal ourselves
		}
	}
}
