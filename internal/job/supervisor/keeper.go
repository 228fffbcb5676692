package supervisor

import (
	"cmp"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/term"
)

const (
	// graceTime is for a cancelled command, or for what a command leaves behind, to flush its disk and unmount. CI systems wait 10 s or more before they kill a job.
	graceTime = 5 * time.Second
	// orderDelay is how long after a signal to the group Run's order to pass it on still counts as the same signal.
	// After that, the command gets it twice.
	orderDelay = time.Second
)

// keeper is the command's parent. It passes on Run's signals, and ends the job's other processes when the command has ended.
//
// The kernel does not tell Run whether a signal was sent to its whole process group, and so to the command too. The keeper is
// in that group, so it holds back a signal that both it and the bystander have had. That is strong evidence and no proof, since
// a sender may pick out every process but the command. So it holds back a cancel only for graceTime: a second copy does less harm than none.
type keeper struct {
	command    int // its PID, until it has been reaped
	shelter    int // its process group under nohup, or 0
	code       int
	mayEnd     bool             // Run has ordered the end of the leftovers
	orders     chan keeperOrder // closed once Run's process has gone
	childEnded chan os.Signal
	signals    chan os.Signal
	got        lateSignals      // since the command started
	held       syscall.Signal   // a cancel that the command seems to have had with its group, and is not known to have had
	heldUntil  <-chan time.Time // when the command gets it, if it still runs; nil if there is none
	overdue    <-chan time.Time // when the command has run out of time, and again when it has run out of grace; nil without a timeout
	timedOut   bool
}

// supervise must run on the main thread, whose end makes the kernel kill the command.
func supervise(line, gate *os.File) {
	k := &keeper{orders: make(chan keeperOrder), childEnded: make(chan os.Signal, 1), signals: catch(), got: lateSignals{}}
	signal.Notify(k.childEnded, syscall.SIGCHLD)
	unix.CloseOnExec(int(line.Fd()))
	orders, reports := gob.NewDecoder(line), gob.NewEncoder(line) // a report fails only if Run has gone, which the orders show
	if err := k.start(orders, gate); err != nil {
		_ = reports.Encode(failureReport(err))
		return
	}
	_ = reports.Encode(report{Command: k.command})
	go func() {
		defer close(k.orders)
		for {
			var order keeperOrder
			if orders.Decode(&order) != nil {
				return
			}
			k.orders <- order
		}
	}()
	present := k.serve(nil, func() bool { return k.reap() && k.command != 0 })
	// On Ctrl-C, QEMU can exit with 0 before Run's own handler has run.
	end := report{Code: k.code, TimedOut: k.timedOut, Signals: k.claim(setOf(stopping...))}
	if k.reap() {
		end.Adopter = os.Getpid()
	}
	_ = reports.Encode(end)
	present = present && k.serve(nil, func() bool { return k.reap() && !k.mayEnd })
	if present && k.reap() {
		signalAll(descendants(0), syscall.SIGTERM, syscall.SIGCONT)
		k.serve(time.After(graceTime), k.reap)
	}
	killDescendants(0, k.reap)
}

// commandAttributes leave the command in Run's process group, where the terminal and the caller expect it. Under nohup it gets a group
// of its own: QEMU catches a HUP that it should ignore, and exits with 0. Without a shelter, such a group can use a terminal
// only from another session.
func commandAttributes(shelter int) *syscall.SysProcAttr {
	sheltered, onTerminal := signal.Ignored(syscall.SIGHUP), shelter == 0 && term.IsTerminal(syscall.Stdin)
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: sheltered && !onTerminal, Pgid: shelter, Setsid: sheltered && onTerminal}
}

func (k *keeper) start(orders *gob.Decoder, gate *os.File) (err error) {
	var order startOrder
	_, err = io.Copy(io.Discard, gate)
	if err := errors.Join(err, gate.Close(), orders.Decode(&order), adoptOrphans()); err != nil {
		return err
	}
	if s := collect(k.signals).firstStop(); s != 0 {
		return fmt.Errorf("the job got %s before its command started", unix.SignalName(s))
	}
	k.command, err = spawn(order.Path, order.Args, order.Env, commandAttributes(order.Group))
	if signal.Ignored(syscall.SIGHUP) {
		k.shelter = cmp.Or(order.Group, k.command)
	}
	if order.Timeout > 0 {
		k.overdue = time.After(order.Timeout)
	}
	collect(k.signals) // these may have come before the command existed, so Run's orders must pass them on
	return err
}

// serve passes on signals while busy holds, until the deadline. It reports whether Run's process is still there.
func (k *keeper) serve(deadline <-chan time.Time, busy func() bool) bool {
	for busy() {
		select {
		case <-k.childEnded:
		case <-k.heldUntil:
			k.pass(k.held, false)
		case <-k.overdue:
			k.endOverdue()
		case <-deadline:
			return true
		case s := <-k.signals:
			k.got[s.(syscall.Signal)] = time.Now()
		case order, ok := <-k.orders:
			if !ok {
				returnTerminal(k.shelter)
				return false
			}
			k.mayEnd = k.mayEnd || order.EndLeftovers
			if order.GiveUp && !k.timedOut {
				k.endOverdue()
			}
			groupGot := k.claim(order.Signals) &^ order.BystanderMissed
			for _, s := range passedOn {
				if order.Signals.has(s) {
					k.pass(s, groupGot.has(s))
				}
			}
		}
	}
	return true
}

// endOverdue tells the command to stop, and kills the whole job at the second call. A command that has just ended was in time.
func (k *keeper) endOverdue() {
	k.reap()
	switch {
	case k.command == 0:
	case k.timedOut:
		killDescendants(0, k.reap)
	default:
		k.timedOut, k.overdue = true, time.After(graceTime)
		k.pass(syscall.SIGTERM, false)
		_ = unix.Kill(k.command, syscall.SIGCONT) // the kill follows
	}
}

// claim returns those of the signals that the keeper has just had, and forgets them.
func (k *keeper) claim(signals signalSet) signalSet {
	k.got.note(collect(k.signals))
	return k.got.take(signals)
}

func (k *keeper) pass(s syscall.Signal, groupGot bool) {
	if k.command == 0 {
		return
	}
	target, cancels := k.command, setOf(stopping...).has(s)
	switch group, _ := unix.Getpgid(k.command); {
	case groupGot && group == unix.Getpgrp():
		if cancels && k.heldUntil == nil {
			k.held, k.heldUntil = s, time.After(graceTime)
		}
		return
	case groupGot && k.shelter != 0 && group == k.shelter: // all of these would be in our group, but for nohup
		target = -group
	}
	if cancels {
		k.heldUntil = nil
	}
	err := unix.Kill(target, s)
	if err == unix.EPERM && cancels { //nolint:errorlint // a bare errno
		err = killByCgroup(k.command)
	}
	if err != nil {
		complain(fmt.Errorf("cannot pass %s on to process %d: %w", unix.SignalName(s), k.command, err))
	}
}

// reap collects the children that have ended, and reports whether any is left.
func (k *keeper) reap() bool {
	for {
		var status syscall.WaitStatus
		pid, err := syscall.Wait4(-1, &status, syscall.WNOHANG|syscall.WALL, nil)
		if pid <= 0 {
			return err == nil
		}
		if pid == k.command {
			k.command, k.code = 0, exitCode(status)
		}
	}
}
