package origin

import (
	"errors"
	"maps"
	"path/filepath"
	"sync"

	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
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
func (o *Origin) saveUnread() error {
	f, notes := &o.census.unreadFile, map[string]store.Record{}
	f.mu.Lock()
	defer f.mu.Unlock()
	for name, record := range o.census.unread.Range {
		notes[name.(string)] = record.(store.Record).Bare()
	}
	if maps.EqualFunc(notes, f.saved, store.Record.SameImage) || len(f.saved) == 0 && o.catalog.Summary().Origins < 2 {
		return nil
	}
	err := statefile.Write(sharedFiles{o.disk}, filepath.Join(o.dir, unreadName), unreadVersion, notes)
	if err == nil {
		f.saved = notes
	}
	return err
}

func (o *Origin) keepReadingUnread() {
	_ = errors.Join(o.saveUnread(), o.readUnread()) // the timer logs any failure
	close(o.census.unreadFile.recalled)
	o.every(lookPeriod, "read an image that became safe without it", func() error { return errors.Join(o.readUnread(), o.saveUnread()) })
}

// recallUnread notes the images in the file, and those that were only bootable when this origin last heard of them.
func (o *Origin) recallUnread() {
	f := &o.census.unreadFile
	f.recalled = make(chan struct{})
	f.saved, _ = statefile.Read[map[string]store.Record](o.disk, filepath.Join(o.dir, unreadName), unreadVersion) // without it, the scrub finds any damage
	for name, record := range f.saved {
		o.census.unread.Store(name, record)
	}
	if o.catalog.Summary().Origins < 2 {
		return
	}
	for _, record := range o.catalog.Unfinished() {
		o.noteIfUnread(record)
	}
	for _, entry := range o.farm.Pending() {
		if b := catalog.Decode(entry).Bind; b != nil && b.Rereaders > 0 {
			o.census.unread.Store(b.Record.Name, b.Record)
		} else if b != nil {
			o.census.unread.Delete(b.Record.Name)
		}
	}
}

func (o *Origin) noteIfUnread(record store.Record) {
	if o.catalog.Pending(record.Name) != nil && !o.leases.haveRead(record.Digest) {
		o.census.unread.Store(record.Name, record)
	}
}

// readUnread reads those images that have become safe. The census takes over any that lacks a sound piece.
func (o *Origin) readUnread() (failures error) {
	for name, value := range o.census.unread.Range {
		record := value.(store.Record)
		_, err := o.catalog.Image(record.Name)
		if errors.Is(err, store.ErrNotFound) || o.catalog.Pending(record.Name) != nil {
			continue
		} else if err == nil {
			err = o.readWhole(record)
		}
		if err == nil || errors.Is(err, store.ErrIncomplete) || errors.Is(err, store.ErrRemoved) {
			o.census.unread.Delete(name)
		} else {
			failures = errors.Join(failures, err)
		}
	}
	return failures
}

func (c *census) isUnread(name string) bool {
	_, unread := c.unread.Load(name)
	return unread
}
