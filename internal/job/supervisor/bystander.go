package supervisor

import (
	"os/exec"

	"swarmboot/internal/platform/process"
)

// bystander tells a signal to the whole process group from one that was sent to every process of this program, as by pkill.
// The keeper gets both kinds. The bystander is an idle process of another program in the group, so like the command it gets only the first.
// It has the signals blocked, so they stay pending and show in /proc. Its evidence counts only with the keeper's,
// since a sender may also signal just this process and its children.
type bystander struct {
	idler *exec.Cmd // nil if none can be started
	got   lateSignals
}

func newBystander() *bystander { return &bystander{idler: startIdler(false), got: lateSignals{}} }

// missed returns those of the signals that the bystander has not just had. Without an idler that is all of them, so none is held back.
func (b *bystander) missed(signals signalSet) signalSet {
	b.look()
	return signals &^ b.got.take(signals)
}

// look notes when the pending signals came, so it must be called every orderDelay. They cannot be cleared, so it replaces the idler.
func (b *bystander) look() {
	if b.idler != nil && pendingOf(b.idler) == 0 && process.Of(b.idler.Process.Pid).Alive() {
		return
	}
	next := startIdler(false) // first, so that no signal falls between the two
	b.got.note(pendingOf(b.idler))
	b.dismiss()
	b.idler = next
}

func (b *bystander) dismiss() { dismiss(b.idler) }
