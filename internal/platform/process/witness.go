package process

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
)

// witness is an idle process in our group that is not this program, so a sender that picks processes by their program misses it
// as it misses the command. It has the signals blocked, and they stay pending. Its word alone proves nothing, since it is our child.
type witness struct {
	idler *exec.Cmd // nil if none can be started
	got   lateSignals
}

func newWitness() *witness { return &witness{idler: startIdler(), got: lateSignals{}} }

// missed returns those of the signals that the witness has not just had. Without an idler, the supervisor's word has to do.
func (w *witness) missed(signals signalSet) signalSet {
	if w.idler == nil {
		return 0
	}
	w.look()
	return signals &^ w.got.take(signals)
}

// look gives the pending signals a time, so it must be called every orderDelay. Only a new process has none pending.
func (w *witness) look() {
	if w.idler != nil && w.pending() == 0 && Of(w.idler.Process.Pid).Alive() {
		return
	}
	next := startIdler() // first, so that no signal falls between the two
	w.got.note(w.pending())
	w.dismiss()
	w.idler = next
}

func (w *witness) pending() (set signalSet) {
	if w.idler == nil {
		return 0
	}
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", w.idler.Process.Pid)) // in doubt, it has had none
	_, field, _ := strings.Cut(string(status), "ShdPnd:")
	_, _ = fmt.Sscanf(field, "%x", &set)
	return set & setOf(passedOn...)
}

func (w *witness) dismiss() {
	if w.idler != nil {
		_ = w.idler.Process.Kill() // it may have ended
		_ = w.idler.Wait()
	}
}
