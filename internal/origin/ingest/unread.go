package ingest

import (
	"cmp"
	"errors"
	"maps"
	"path/filepath"
	"sync"

	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/chores"
	"swarmboot/internal/platform/statefile"
)

// An origin records a bootable image before it has reread it. A publish with --min-origins may then drop this origin, and make the image
// safe without it. This file has the origin read such an image before it counts as holding it.

const (
	unreadName    = "unread.json"
	unreadVersion = 1
)

// unreadFile carries the notes over a restart, since the log forgets that an image was only bootable.
type unreadFile struct {
	recalled chan struct{} // closed once the images that were noted and safe at the start have been read

	mu    sync.Mutex
	saved map[string]store.Record // by name
}

// saveUnread brings the file up to date. An origin with no other is never dropped from a publish.
func (u *Uploads) saveUnread() error {
	f, notes := &u.unreadFile, map[string]store.Record{}
	f.mu.Lock()
	defer f.mu.Unlock()
	for name, record := range u.unread.Range {
		notes[name.(string)] = record.(store.Record).Bare()
	}
	if maps.EqualFunc(notes, f.saved, store.Record.SameImage) || len(f.saved) == 0 && u.config.Catalog.Summary().Origins < 2 {
		return nil
	}
	err := statefile.Write(u.config.FS, filepath.Join(u.config.Dir, unreadName), unreadVersion, notes)
	if err == nil {
		f.saved = notes
	}
	return err
}

func (u *Uploads) keepReadingUnread() {
	_ = errors.Join(u.saveUnread(), u.readUnread()) // the timer logs any failure
	close(u.unreadFile.recalled)
	u.config.Tasks.Every(chores.LookPeriod, "read an image that became safe without it", func() error {
		return errors.Join(u.readUnread(), u.saveUnread())
	})
}

// recallUnread notes the images in the file, and those that were only bootable when this origin last heard of them.
func (u *Uploads) recallUnread() {
	f := &u.unreadFile
	// Without the file, the scrub finds any damage.
	f.saved, _ = statefile.Read[map[string]store.Record](u.config.FS, filepath.Join(u.config.Dir, unreadName), unreadVersion)
	for name, record := range f.saved {
		u.unread.Store(name, record)
	}
	if u.config.Catalog.Summary().Origins < 2 {
		return
	}
	for _, record := range u.config.Catalog.Unfinished() {
		u.noteIfUnread(record)
	}
	for _, entry := range u.config.Member.Pending() {
		if b := catalog.Decode(entry).Bind; b != nil && b.Rereaders > 0 {
			u.unread.Store(b.Record.Name, b.Record)
		} else if b != nil {
			u.unread.Delete(b.Record.Name)
		}
	}
}

// Recalled is closed once the images that were unread and safe at the start have been read.
func (u *Uploads) Recalled() <-chan struct{} { return u.unreadFile.recalled }

// NoteRecording must come before an image's record is written. The caller runs save beside that write.
func (u *Uploads) NoteRecording(record store.Record) (save func()) {
	u.noteIfUnread(record)
	return func() { _ = u.saveUnread() } // the timer logs any failure
}

func (u *Uploads) noteIfUnread(record store.Record) {
	if u.config.Catalog.Pending(record.Name) != nil && !u.leases.haveRead(record.Digest) {
		u.unread.Store(record.Name, record)
	}
}

// readUnread reads those images that have become safe. The census takes over any that lacks a sound piece.
func (u *Uploads) readUnread() (failures error) {
	for name, value := range u.unread.Range {
		record := value.(store.Record)
		_, err := u.config.Catalog.Image(record.Name)
		if errors.Is(err, store.ErrNotFound) || u.config.Catalog.Pending(record.Name) != nil {
			continue
		} else if err == nil {
			err = u.ReadWhole(record)
		}
		if err == nil || errors.Is(err, store.ErrIncomplete) || errors.Is(err, store.ErrRemoved) {
			u.unread.Delete(name)
		} else {
			failures = errors.Join(failures, err)
		}
	}
	return failures
}

// IsUnread reports whether this origin has recorded an image, and has yet to read it.
func (u *Uploads) IsUnread(name string) bool {
	_, unread := u.unread.Load(name)
	return unread
}

// Unread lists the images for which IsUnread is true.
func (u *Uploads) Unread() (names []string) {
	for name := range u.unread.Range {
		names = append(names, name.(string))
	}
	return names
}

// ReadWhole fails with store.ErrIncomplete unless the device has a sound copy of each of an image's pieces.
func (u *Uploads) ReadWhole(record store.Record) error {
	if missing, err := u.config.Store.Missing(u.ctx, record); err != nil || len(missing) > 0 { // which costs far less
		return cmp.Or(err, store.ErrIncomplete)
	}
	proof, err := u.config.Guests.NewProof(u.config.Store)
	if err != nil {
		return err
	}
	return u.config.Replica.Complete(u.ctx, record, true, proof.Damaged)
}
