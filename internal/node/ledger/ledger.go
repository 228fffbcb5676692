// Package ledger remembers what a disk's guests have been through, for as long as the disk lasts.
//
// A disk counts as sound only on evidence. A guest that lost its node is trouble until it has come back and is known to have
// waited, and a ledger that cannot be read is trouble too.
//
// A change takes effect in memory and never waits for a device. Until it is saved, the ledger is Owed. Before a guest hears of its
// failure, the caller must see to it that the node's next run would learn of that debt.
package ledger

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"time"

	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/platform/process"
	"swarmboot/internal/platform/statefile"
	"swarmboot/internal/platform/vfs"
)

// The versions of the file; see docs/formats/vm.md. The second is written only for Unserved, which an earlier release would overlook.
const version, withUnserved = 1, 2

type entries struct {
	Trouble []nodeapi.Trouble `json:"trouble,omitempty"` // the first of each kind
	Awaited []process.ID      `json:"awaited,omitempty"` // guests that lost the node, and have not come back
	Since   time.Time         `json:"since,omitzero"`    // when the first of them lost it
	Written Tenancy           `json:"written,omitzero"`  // the latest in which a guest wrote
	// Unserved has the holder of each writable file whose server ended while it was open, and has had no successor.
	Unserved []process.ID `json:"unserved,omitempty"`
}

// Tenancy has the fields of a disk's record that tell one use of it from another.
type Tenancy struct {
	ID      string    `json:"id"`
	Resumed time.Time `json:"resumed,omitzero"`
}

// Ledger is one disk's. It is safe for concurrent use.
type Ledger struct {
	disk vfs.FS
	path string

	saving sync.Mutex // held through a write; taken before mu
	gone   bool       // under saving

	mu      sync.Mutex
	entries entries
	// These count the changes: all so far, those that the file has, and those up to the last whose loss would hide trouble.
	changes, saved, needed int
}

// Open reads a ledger. A disk has no file until there is something to remember.
func Open(disk vfs.FS, path string) *Ledger {
	found, err := statefile.Read[entries](disk, path, version, withUnserved)
	l := &Ledger{disk: disk, path: path, entries: found}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		l.Note(nodeapi.Trouble{Kind: nodeapi.Unknown, Message: fmt.Sprintf("the record of the disk's trouble cannot be read: %v", err)})
	}
	return l
}

// changed needs l.mu.
func (l *Ledger) changed(needed bool) {
	l.changes++
	if needed {
		l.needed = l.changes
	}
}

// with adds trouble to a copy of a list, unless that has as recent trouble of the kind.
func with(list []nodeapi.Trouble, t nodeapi.Trouble) (_ []nodeapi.Trouble, added bool) {
	ofKind := func(old nodeapi.Trouble) bool { return old.Kind == t.Kind }
	if i := slices.IndexFunc(list, ofKind); i >= 0 && !list[i].Earlier {
		return list, false
	}
	return append(slices.DeleteFunc(slices.Clone(list), ofKind), t), true
}

// Note adds trouble of the disk's present tenant.
func (l *Ledger) Note(t nodeapi.Trouble) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if list, added := with(l.entries.Trouble, t); added {
		l.entries.Trouble = list
		l.changed(t.Harms())
	}
}

// Await notes guests that have lost the node, at that time or later.
func (l *Ledger) Await(guests []process.ID, since time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, guest := range guests {
		if len(l.entries.Awaited) == 0 {
			l.entries.Since = since
		}
		if !slices.ContainsFunc(l.entries.Awaited, guest.Is) {
			l.entries.Awaited = append(slices.Clip(l.entries.Awaited), guest)
			l.changed(true)
		}
	}
}

// AwaitedSince is the earliest time at which an awaited guest can have lost the node. That may be several restarts ago.
func (l *Ledger) AwaitedSince() time.Time { return l.read().Since }

// Arrived notes a connection. If its guest was awaited, waited says whether that has held its requests back meanwhile, and not failed them.
func (l *Ledger) Arrived(guest process.ID, waited func() bool) {
	if !slices.ContainsFunc(l.read().Awaited, guest.Is) {
		return
	}
	if !waited() {
		l.Note(cutOff(guest, "is not known to have waited for it"))
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.entries.Awaited = slices.DeleteFunc(slices.Clone(l.entries.Awaited), guest.Is)
	l.changed(false)
}

func cutOff(guest process.ID, how string) nodeapi.Trouble {
	return nodeapi.Trouble{Kind: nodeapi.CutOff, Message: fmt.Sprintf("the node restarted under process %d, which %s, so its requests may have failed", guest.PID, how)}
}

// NoteServed notes whether the open file of that holder has a server.
func (l *Ledger) NoteServed(holder process.ID, served bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if slices.Contains(l.entries.Unserved, holder) != served {
		return
	}
	l.entries.Unserved = slices.DeleteFunc(slices.Clone(l.entries.Unserved), func(id process.ID) bool { return id == holder })
	if !served {
		l.entries.Unserved = append(l.entries.Unserved, holder)
	}
	l.changed(!served)
}

// Unserved reports whether an open file has been left without a server. It is not among the Trouble, since a successor may be on its way.
func (l *Ledger) Unserved() bool { return len(l.read().Unserved) > 0 }

// read returns lists that are never changed in place.
func (l *Ledger) read() entries {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.entries
}

// Trouble lists all the disk's trouble. An awaited guest is among it once it has ended, or if none may come back.
func (l *Ledger) Trouble(mayComeBack bool) []nodeapi.Trouble {
	var lost []process.ID
	for _, guest := range l.read().Awaited {
		if !mayComeBack || !guest.Alive() {
			lost = append(lost, guest)
		}
	}
	now := l.read() // one may have come back before it ended
	for _, guest := range lost {
		if slices.Contains(now.Awaited, guest) {
			now.Trouble, _ = with(now.Trouble, cutOff(guest, "never came back"))
		}
	}
	return slices.Clone(now.Trouble)
}

// NewTenant marks all trouble so far as earlier. The disk must have no client.
func (l *Ledger) NewTenant() {
	all := l.Trouble(false)
	for i := range all {
		all[i].Earlier = true
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(all) > 0 {
		l.entries.Trouble, l.entries.Awaited = all, nil
		l.changed(false)
	}
}

// NoteWrite notes that a guest writes. If that is lost, the disk only counts as less used.
func (l *Ledger) NoteWrite(in Tenancy) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.entries.Written.ID != in.ID {
		l.entries.Written = in
		l.changed(false)
	}
}

// Written returns the tenancy of the last NoteWrite.
func (l *Ledger) Written() Tenancy { return l.read().Written }

// Owed reports whether the file lacks trouble that may have harmed the disk.
func (l *Ledger) Owed() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.saved < l.needed
}

// Unsaved reports whether the file lacks anything.
func (l *Ledger) Unsaved() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.saved < l.changes
}

// Save makes every change durable.
func (l *Ledger) Save() error {
	l.saving.Lock()
	defer l.saving.Unlock()
	return l.save()
}

// TrySave is Save, unless one is under way. Unsaved shows a failure.
func (l *Ledger) TrySave() {
	if l.saving.TryLock() {
		defer l.saving.Unlock()
		_ = l.save()
	}
}

// save needs l.saving.
func (l *Ledger) save() error {
	for !l.gone && l.Unsaved() {
		l.mu.Lock()
		now, changes := l.entries, l.changes
		l.mu.Unlock()
		format := version
		if len(now.Unserved) > 0 {
			format = withUnserved
		}
		if err := statefile.Write(l.disk, l.path, format, now); err != nil {
			return err
		}
		l.mu.Lock()
		l.saved = changes
		l.mu.Unlock()
	}
	return nil
}

// Remove runs the deletion of the disk's folder. No save overlaps or follows that, so none lands in the folder of the VM's next disk.
func (l *Ledger) Remove(remove func() error) error {
	l.saving.Lock()
	defer l.saving.Unlock()
	err := remove()
	l.gone = err == nil
	return err
}
