package process

import (
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// graceTime is for what a command leaves behind to flush its disk and unmount. CI systems wait 10 s or more before they kill a job.
	graceTime = 5 * time.Second
	// orderDelay is how long after a signal to the group Run's order for it may come. A later one gives the command a second copy.
	orderDelay = time.Second
)

// supervisor is the command's parent. It passes on Run's signals, and ends the job's other processes when the command has ended.
//
// The kernel does not tell Run whether a signal was sent to its whole process group, and so to the command too. The supervisor is
// in that group, so it holds back a signal that both it and the witness have had. In doubt it passes one on: a second copy does
// less harm than none.
type supervisor struct {
	command    int // its PID, until it has been reaped
	code       int
	mayEnd     bool                 // Run has ordered the end of the leftovers
	orders     chan supervisorOrder // closed once Run's process has gone
	childEnded chan os.Signal
	signals    chan os.Signal
	got        lateSignals // since the command started
}

// supervise must run on the main thread, whose end makes the kernel kill the command.
func supervise(line, gate *os.File) {
	k := &supervisor{orders: make(chan supervisorOrder), childEnded: make(chan os.Signal, 1), signals: catch(), got: lateSignals{}}
	signal.Notify(k.childEnded, syscall.SIGCHLD)
	unix.CloseOnExec(int(line.Fd()))
	orders, reports := gob.NewDecoder(line), gob.NewEncoder(line) // a report fails only if Run has gone, which the orders show
	if err := k.start(orders, gate); err != nil {
		_ = reports.Encode(failureReport(err))
		return
	}
	_ = reports.Encode(report{})
	go func() {
		defer close(k.orders)
		for {
			var order supervisorOrder
			if orders.Decode(&order) != nil {
				return
			}
			k.orders <- order
		}
	}()
	present := k.serve(nil, func() bool { return k.reap() && k.command != 0 })
	// On Ctrl-C, QEMU can exit with 0 before Run's own handler has run.
	end := report{Code: k.code, Signals: k.claim(setOf(stopping...))}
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

// start leaves the command in Run's process group, where the terminal and the caller expect it.
func (k *supervisor) start(orders *gob.Decoder, gate *os.File) (err error) {
	var order startOrder
	_, err = io.Copy(io.Discard, gate)
	if err := errors.Join(err, gate.Close(), orders.Decode(&order), adoptOrphans()); err != nil {
		return err
	}
	if s := collect(k.signals).firstStop(); s != 0 {
		return fmt.Errorf("the job got %s before its command started", unix.SignalName(s))
	}
	k.command, err = spawn(order.Path, order.Args, order.Env, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL})
	collect(k.signals) // the command may have been too late for these
	return err
}

// serve passes on signals while busy holds, until the deadline. It reports whether Run's process is still there.
func (k *supervisor) serve(deadline <-chan time.Time, busy func() bool) bool {
	for busy() {
		select {
		case <-k.childEnded:
		case <-deadline:
			return true
		case s := <-k.signals:
			k.got[s.(syscall.Signal)] = time.Now()
		case order, ok := <-k.orders:
			if !ok {
				return false
			}
			k.mayEnd = k.mayEnd || order.EndLeftovers
			groupGot := k.claim(order.Signals) &^ order.WitnessMissed
			for _, s := range passedOn {
				if order.Signals.has(s) {
					k.pass(s, groupGot.has(s))
				}
			}
		}
	}
	return true
}

// claim returns those of the signals that the supervisor has just had, and forgets them.
func (k *supervisor) claim(signals signalSet) signalSet {
	k.got.note(collect(k.signals))
	return k.got.take(signals)
}

func (k *supervisor) pass(s syscall.Signal, groupGot bool) {
	if k.command == 0 {
		return
	}
	if group, _ := unix.Getpgid(k.command); groupGot && group == unix.Getpgrp() {
		return
	}
	err := unix.Kill(k.command, s)
	if err == unix.EPERM && setOf(stopping...).has(s) { //nolint:errorlint // a bare errno
		err = killByCgroup(k.command)
	}
	if err != nil {
		complain(fmt.Errorf("cannot pass %s on to process %d: %w", unix.SignalName(s), k.command, err))
	}
}

// reap collects the children that have ended, and reports whether any is left.
func (k *supervisor) reap() bool {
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
