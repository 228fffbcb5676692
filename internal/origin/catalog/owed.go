package catalog

import (
	"slices"

	"swarmboot/internal/image/piece"
)

// This file tells which images no store owes.

// MayBeUploading reports whether an image was bound before its upload was known to have ended, and has not become safe since.
func (c *Catalog) MayBeUploading(name string) bool {
	c.mu.RLock()
	defer c.mu.RUnlock()
	pending := c.state.Names[name].Pending
	return pending != nil && !pending.Uploaded
}

// Nameless gives the hosts that have disks on each digest which the farm does not keep, as when it has been restored from an older backup.
func (c *Catalog) Nameless() map[piece.Name][]string {
	c.mu.RLock()
	defer c.mu.RUnlock()
	hosts := users(c.hosts())
	for _, name := range c.state.Names {
		if !name.Freed {
			delete(hosts, name.Record.Digest)
		}
	}
	for _, record := range c.held {
		delete(hosts, record.Digest)
	}
	return hosts
}

// Releases reports whether the farm has done with a digest that a saved log still keeps. An origin of the same farm that is not
// behind that log must have given a confirmed answer, since one that is cut off misses the hosts' claims. None may keep the digest.
func (all Overview) Releases(digest piece.Name, saved Summary) (released bool) {
	for _, inventory := range all.inventories {
		if slices.ContainsFunc(inventory.Images, func(image Listing) bool { return image.Digest == digest }) {
			return false
		}
		released = released || inventory.Doubt == "" && !inventory.Farm.Excludes(saved.Farm) && inventory.Decided >= saved.Decided
	}
	return released && saved.Farm != ""
}
