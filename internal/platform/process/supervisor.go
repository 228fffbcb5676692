package process

import (
	"cmp"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/term"
)

const (
	// graceTime is for what a command leaves behind to flush its disk and unmount. CI systems wait 10 s or more before they kill a job.
	graceTime = 5 * time.Second
	// orderDelay is how long after a signal to the group Run's order to pass it on still counts as the same signal.
	// After that, the command gets it twice.
	orderDelay = time.Second
)

// supervisor is the command's parent. It passes on Run's signals, and ends the job's other processes when the command has ended.
//
// The kernel does not tell Run whether a signal was sent to its whole process group, and so to the command too. The supervisor is
// in that group, so it holds back a signal that both it and the witness have had. In doubt it passes one on: a second copy does
// less harm than none.
type supervisor struct {
	command    int // its PID, until it has been reaped
	shelter    int // its process group under nohup, or 0
	code       int
	mayEnd     bool                 // Run has ordered the end of the leftovers
	orders     chan supervisorOrder // closed once Run's process has gone
	childEnded chan os.Signal
	signals    chan os.Signal
	got        lateSignals // since the command started
	looks      <-chan time.Time
	handled    *signalSet // those that the command has been seen to catch, block or ignore; nil until the first look
	sleep      string     // the command's currentSleep at the last look
	sleepSeen  time.Time  // the first look that found it in that
}

// supervise must run on the main thread, whose end makes the kernel kill the command.
func supervise(line, gate *os.File) {
	sv := &supervisor{orders: make(chan supervisorOrder), childEnded: make(chan os.Signal, 1), signals: catch(), got: lateSignals{}}
	sv.looks = time.Tick(orderDelay)
	signal.Notify(sv.childEnded, syscall.SIGCHLD)
	unix.CloseOnExec(int(line.Fd()))
	orders, reports := gob.NewDecoder(line), gob.NewEncoder(line) // a report fails only if Run has gone, which the orders show
	if err := sv.start(orders, gate); err != nil {
		_ = reports.Encode(failureReport(err))
		return
	}
	_ = reports.Encode(report{})
	go func() {
		defer close(sv.orders)
		for {
			var order supervisorOrder
			if orders.Decode(&order) != nil {
				return
			}
			sv.orders <- order
		}
	}()
	present := sv.serve(nil, func() bool { return sv.reap() && sv.command != 0 })
	// On Ctrl-C, QEMU can exit with 0 before Run's own handler has run.
	end := report{Code: sv.code, Signals: sv.claim(setOf(stopping...))}
	if sv.reap() {
		end.Adopter = os.Getpid()
	}
	_ = reports.Encode(end)
	present = present && sv.serve(nil, func() bool { return sv.reap() && !sv.mayEnd })
	if present && sv.reap() {
		signalAll(descendants(0), syscall.SIGTERM, syscall.SIGCONT)
		sv.serve(time.After(graceTime), sv.reap)
	}
	killDescendants(0, sv.reap)
}

// commandAttributes leave the command in Run's process group, where the terminal and the caller expect it. Under nohup it gets a group
// of its own: QEMU catches a HUP that it should ignore, and exits with 0. Without a shelter, such a group can use a terminal
// only from another session.
func commandAttributes(shelter int) *syscall.SysProcAttr {
	sheltered, onTerminal := signal.Ignored(syscall.SIGHUP), shelter == 0 && term.IsTerminal(syscall.Stdin)
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: sheltered && !onTerminal, Pgid: shelter, Setsid: sheltered && onTerminal}
}

func (sv *supervisor) start(orders *gob.Decoder, gate *os.File) (err error) {
	var order startOrder
	_, err = io.Copy(io.Discard, gate)
	if err := errors.Join(err, gate.Close(), orders.Decode(&order), adoptOrphans()); err != nil {
		return err
	}
	if s := collect(sv.signals).firstStop(); s != 0 {
		return fmt.Errorf("the job got %s before its command started", unix.SignalName(s))
	}
	sv.command, err = spawn(order.Path, order.Args, order.Env, commandAttributes(order.Group))
	if signal.Ignored(syscall.SIGHUP) {
		sv.shelter = cmp.Or(order.Group, sv.command)
	}
	collect(sv.signals) // these may have come before the command existed, so Run's orders must pass them on
	return err
}

// serve passes on signals while busy holds, until the deadline. It reports whether Run's process is still there.
func (sv *supervisor) serve(deadline <-chan time.Time, busy func() bool) bool {
	for busy() {
		select {
		case <-sv.childEnded:
		case <-sv.looks:
			sv.lookAtHandlers()
		case <-deadline:
			return true
		case s := <-sv.signals:
			sv.got[s.(syscall.Signal)] = time.Now()
		case order, ok := <-sv.orders:
			if !ok {
				returnTerminal(sv.shelter)
				return false
			}
			sv.mayEnd = sv.mayEnd || order.EndLeftovers
			groupGot := sv.claim(order.Signals) &^ order.WitnessMissed
			for _, s := range passedOn {
				if order.Signals.has(s) {
					sv.pass(s, groupGot.has(s))
				}
			}
		}
	}
	return true
}

// claim returns those of the signals that the supervisor has just had, and forgets them.
func (sv *supervisor) claim(signals signalSet) signalSet {
	sv.got.note(collect(sv.signals))
	return sv.got.take(signals)
}

func (sv *supervisor) lookAtHandlers() {
	awaited := mayAwaitSignals(sv.command)
	handled, err := signalsOf(sv.command, "SigCgt:", "SigBlk:", "SigIgn:")
	if err != nil || !procIsOurs() || awaited || mayAwaitSignals(sv.command) {
		handled = setOf(passedOn...)
	}
	sv.handled = new(handled | *cmp.Or(sv.handled, new(signalSet)))
	if sleep := currentSleep(sv.command); sleep != sv.sleep {
		sv.sleep, sv.sleepSeen = sleep, time.Now()
	}
}

// mayAwaitSignals reports whether a process may be in sigwait, as tini is. Its status then shows those signals as not blocked.
func mayAwaitSignals(pid int) bool {
	call, err := os.ReadFile(fmt.Sprintf("/proc/%d/syscall", pid))
	return err != nil || strings.HasPrefix(string(call), fmt.Sprint(unix.SYS_RT_SIGTIMEDWAIT, " "))
}

// mayHaveHandled is false for a signal that would have ended the command, and if the command has slept since before the signal came.
func (sv *supervisor) mayHaveHandled(s syscall.Signal) bool {
	if sv.handled == nil {
		return true
	}
	sv.lookAtHandlers()
	sleptThrough := sv.sleep != "" && time.Since(sv.sleepSeen) > orderDelay && procIsOurs()
	return sv.handled.has(s) && !sleptThrough
}

// takesCopiesAsOne reports whether the command is QEMU, which only notes that it is to stop, however often it is told.
func (sv *supervisor) takesCopiesAsOne(s syscall.Signal) bool {
	program, _ := os.Readlink(fmt.Sprintf("/proc/%d/exe", sv.command)) // in doubt, it is not
	name := filepath.Base(program)
	return setOf(stopping...).has(s) && (strings.HasPrefix(name, "qemu-system-") || name == "qemu-kvm") && procIsOurs()
}

func (sv *supervisor) pass(s syscall.Signal, groupGot bool) {
	if sv.command == 0 {
		return
	}
	target := sv.command
	switch group, _ := unix.Getpgid(sv.command); {
	case groupGot && group == unix.Getpgrp() && sv.mayHaveHandled(s) && !sv.takesCopiesAsOne(s):
		return
	case groupGot && sv.shelter != 0 && group == sv.shelter: // all of these would be in our group, but for nohup
		target = -group
	}
	err := unix.Kill(target, s)
	if err == unix.EPERM && setOf(stopping...).has(s) { //nolint:errorlint // a bare errno
		err = killByCgroup(sv.command)
	}
	if err != nil {
		complain(fmt.Errorf("cannot pass %s on to process %d: %w", unix.SignalName(s), sv.command, err))
	}
}

// reap collects the children that have ended, and reports whether any is left.
func (sv *supervisor) reap() bool {
	for {
		var status syscall.WaitStatus
		pid, err := syscall.Wait4(-1, &status, syscall.WNOHANG|syscall.WALL, nil)
		if pid <= 0 {
			return err == nil
		}
		if pid == sv.command {
			sv.command, sv.code = 0, exitCode(status)
		}
	}
}
