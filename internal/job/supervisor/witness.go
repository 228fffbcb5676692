package supervisor

import (
	"fmt"
	"os"
	"os/exec"
	"strings"

	"swarmboot/internal/platform/process"
)

// witness tells a signal to the whole process group from one that was sent to every process of this program, as by pkill.
// The keeper gets both kinds. The witness is an idle process of another program in the group, so like the command it gets only the first.
// It has the signals blocked, so they stay pending and show in /proc. Its evidence counts only with the keeper's,
// since a sender may also signal just this process and its children.
type witness struct {
	idler *exec.Cmd // nil if none can be started
	got   lateSignals
}

func newWitness() *witness { return &witness{idler: startIdler(false), got: lateSignals{}} }

// missed returns those of the signals that the witness has not just had. Without an idler it returns none, and the keeper decides alone.
func (w *witness) missed(signals signalSet) signalSet {
	if w.idler == nil {
		return 0
	}
	w.look()
	return signals &^ w.got.take(signals)
}

// look notes when the pending signals came, so it must be called every orderDelay. They cannot be cleared, so it replaces the idler.
func (w *witness) look() {
	if w.idler != nil && pendingOf(w.idler) == 0 && process.Of(w.idler.Process.Pid).Alive() {
		return
	}
	next := startIdler(false) // first, so that no signal falls between the two
	w.got.note(pendingOf(w.idler))
	w.dismiss()
	w.idler = next
}

func (w *witness) dismiss() { dismiss(w.idler) }

func pendingOf(idler *exec.Cmd) signalSet {
	if idler == nil {
		return 0
	}
	pending, _ := signalsOf(idler.Process.Pid, "ShdPnd:") // in doubt, it has had none
	return pending & setOf(passedOn...)
}

// signalsOf joins some sets from a process's status.
func signalsOf(pid int, fields ...string) (all signalSet, _ error) {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid)) // it then has no field
	for _, field := range fields {
		var set signalSet
		_, value, _ := strings.Cut(string(status), field)
		if _, err := fmt.Sscanf(value, "%x", &set); err != nil {
			return 0, err
		}
		all |= set
	}
	return all, nil
}

func dismiss(idler *exec.Cmd) {
	if idler != nil {
		_ = idler.Process.Kill() // it may have ended
		_ = idler.Wait()
	}
}
