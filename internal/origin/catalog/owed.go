package catalog

import "swarmboot/internal/image/piece"

// This file tells which images no store owes.

// NeverSafe reports whether an image is only bootable, or was when it was removed. Its upload may not have ended.
func (c *Catalog) NeverSafe(name string) bool {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.state.Names[name].Pending != nil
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
