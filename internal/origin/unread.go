package origin

import (
	"errors"

	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
)

// An origin records a bootable image before it has reread it. A publish with --min-origins may then drop this origin, and make the image
// safe without it. This file has the origin read such an image before it counts as holding it.

// recallUnread notes the images that were only bootable when this origin last heard of them.
func (o *Origin) recallUnread() {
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
