package dashboard

import (
	"cmp"
	"time"
)

// noteForgotten notes that the watcher lacks some boot that had ended by a time. It needs w.mu.
func (w *Watcher) noteForgotten(ended time.Time) {
	if ended.After(w.forgotten) {
		w.forgotten = ended
	}
}

// wholeSince returns a time such that the watcher knows every boot that ended later. It needs w.mu.
// A host of the origin's last run may have had any boots, until it reports again.
func (w *Watcher) wholeSince() time.Time {
	since := w.forgotten
	unheard := func(downSince time.Time) {
		if until := cmp.Or(downSince, w.started); until.After(since) {
			since = until
		}
	}
	for _, memo := range w.recalled {
		unheard(memo.DownSince)
	}
	for _, h := range w.hosts {
		if h.Reported.IsZero() && !h.unheardSince.IsZero() {
			unheard(h.unheardSince)
		}
	}
	return since
}
