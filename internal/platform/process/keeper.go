package process

import (
	"encoding/gob"
	"fmt"
	"os"
	"os/signal"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// A keeper is this program under another name. It stands between Run and the command, adopts the job's
// orphans, and ends them all when the command has ended or Run's process has gone. It exits with the
// command's code. If the command does not start, it writes the reason on its line to Run.
const keeperName = "job-keeper"

// graceTime is for what a command leaves behind to flush its disk and unmount. CI systems wait 10 s or more before they kill a job.
const graceTime = 5 * time.Second

type startOrder struct {
	Path string
	Args []string
}

type signalOrder struct {
	Signal   syscall.Signal
	GroupGot bool
}

// Any program that can call Run can be its keeper, which then skips the rest of the program's start-up.
func init() {
	if len(os.Args) != 2 || os.Args[0] != keeperName {
		return
	}
	if fd, err := strconv.Atoi(os.Args[1]); err == nil {
		unix.CloseOnExec(fd)
		syscall.Exit(keep(os.NewFile(uintptr(fd), "run")))
	}
}

type keeper struct {
	command    int // its PID, until it has been reaped
	group      int // Run's process group
	code       int
	orders     chan signalOrder // closed once Run's process has gone
	childEnded chan os.Signal
}

// keep must run on the main thread, whose end makes the kernel kill the command.
func keep(line *os.File) (code int) {
	k := &keeper{group: unix.Getpgrp(), orders: make(chan signalOrder), childEnded: make(chan os.Signal, 1)}
	signal.Notify(k.childEnded, syscall.SIGCHLD)
	orders := gob.NewDecoder(line)
	if err := k.start(orders); err != nil {
		fmt.Fprint(line, err)
		return 1
	}
	go func() {
		defer close(k.orders)
		for {
			var order signalOrder
			if orders.Decode(&order) != nil {
				return
			}
			k.orders <- order
		}
	}()
	if k.serve(nil, func() bool { return k.reap() && k.command != 0 }) && k.reap() {
		signalAll(descendants(0), syscall.SIGTERM, syscall.SIGCONT)
		k.serve(time.After(graceTime), k.reap)
	}
	killDescendants(0, k.reap)
	return k.code
}

// start leaves the command in Run's process group, where the terminal and the caller expect it.
// Until then a signal to the group ends the keeper. Afterwards nothing that is aimed at the job does.
func (k *keeper) start(orders *gob.Decoder) (err error) {
	var order startOrder
	if err := orders.Decode(&order); err != nil {
		return err
	}
	if err := adoptOrphans(); err != nil {
		return err
	}
	k.command, err = syscall.ForkExec(order.Path, order.Args, &syscall.ProcAttr{
		Env: os.Environ(), Files: []uintptr{0, 1, 2}, Sys: &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL},
	})
	if err != nil {
		return &os.PathError{Op: "fork/exec", Path: order.Path, Err: err}
	}
	_, _ = unix.Setsid() // only a group's leader would be refused
	catch(make(chan os.Signal, 1))
	return nil
}

// serve passes on signals while busy holds, until the deadline. It reports whether Run's process is still there.
func (k *keeper) serve(deadline <-chan time.Time, busy func() bool) bool {
	for busy() {
		select {
		case <-k.childEnded:
		case <-deadline:
			return true
		case order, ok := <-k.orders:
			if !ok {
				return false
			}
			k.pass(order)
		}
	}
	return true
}

func (k *keeper) pass(order signalOrder) {
	if k.command == 0 {
		return
	}
	if group, _ := unix.Getpgid(k.command); order.GroupGot && group == k.group {
		return
	}
	err := unix.Kill(k.command, order.Signal)
	if err == unix.EPERM && setOf(stopping...).has(order.Signal) { //nolint:errorlint // a bare errno
		err = killByCgroup(k.command)
	}
	if err != nil {
		fmt.Fprintf(os.Stderr, "swarmboot: cannot pass %s on to process %d: %v\n", unix.SignalName(order.Signal), k.command, err)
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
