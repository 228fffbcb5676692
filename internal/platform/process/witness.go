package process

import (
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"strings"

	"golang.org/x/sys/unix"
)

// witness tells a signal that was sent to our whole process group, and so to the command too, from one sent to us alone.
// The kernel does not say which it was. So an idle process sits in the group with those signals blocked, where they stay pending.
// If it is missing, every signal counts as ours alone: a second copy does less harm than none.
type witness struct {
	idler *exec.Cmd // nil if it did not start
	seen  signalSet // by earlier idlers, and not yet asked about
}

func newWitness() *witness { return &witness{idler: startIdler()} }

// startIdler starts a process that ends with us. It is not this program, since Go's runtime unblocks the signals.
func startIdler() *exec.Cmd {
	idler := &exec.Cmd{Path: "/bin/cat", Args: []string{"cat"}, Dir: "/", Env: []string{}}
	var blocked, before unix.Sigset_t
	for _, s := range passedOn {
		if !signal.Ignored(s) {
			blocked.Val[0] |= 1 << (s - 1)
		}
	}
	runtime.LockOSThread() // a child inherits its thread's mask
	defer runtime.UnlockOSThread()
	if _, err := idler.StdinPipe(); err != nil || unix.PthreadSigmask(unix.SIG_BLOCK, &blocked, &before) != nil {
		return nil
	}
	err := idler.Start()
	_ = unix.PthreadSigmask(unix.SIG_SETMASK, &before, nil) // the same call has just worked
	if err != nil {
		return nil
	}
	return idler
}

// pending returns the signals that the present idler has got.
func (w *witness) pending() (set signalSet) {
	if w.idler == nil {
		return 0
	}
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", w.idler.Process.Pid))
	_, field, _ := strings.Cut(string(status), "ShdPnd:")
	_, _ = fmt.Sscanf(field, "%x", &set)
	return set & setOf(passedOn...)
}

// saw returns those of the signals that the group has got since it was last asked about them.
func (w *witness) saw(signals signalSet) signalSet {
	if w.pending() != 0 { // only a new process has a clean slate
		next := startIdler()
		w.seen |= w.pending()
		w.dismiss()
		w.idler = next
	}
	saw := w.seen & signals
	w.seen &^= signals
	return saw
}

func (w *witness) dismiss() {
	if w.idler != nil {
		_ = w.idler.Process.Kill() // it may have ended
		_ = w.idler.Wait()
	}
}
