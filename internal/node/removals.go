package node

import (
	"fmt"
	"slices"

	"swarmboot/internal/farm"
	"swarmboot/internal/piece"
)

// noteRemoved makes the host refuse names for good, even if an origin with an old disk offers them.
func (c *catalog) noteRemoved(names []string) {
	saved := c.removed.Saved()
	if !slices.ContainsFunc(names, func(name string) bool { return !listed(saved, name) }) {
		return
	}
	c.removed.Update(func(old []string) []string {
		return slices.Compact(slices.Sorted(slices.Values(slices.Concat(old, names))))
	})
	c.removed.Hurry()
}

func (c *catalog) checkNotRemoved(name string) error {
	if listed(c.removed.Get(), name) {
		return fmt.Errorf("image %s was %w", name, farm.ErrRemoved)
	}
	return nil
}

func listed(sorted []string, name string) bool {
	_, found := slices.BinarySearch(sorted, name)
	return found
}

func (c *catalog) latest() []knownImage {
	known := c.known.Get()
	return known[:min(len(known), maxRemembered)]
}

// recall finds an image that may be attached with no word from the origins.
func (c *catalog) recall(ref imageRef) (farm.Image, bool) {
	for _, k := range c.latest() {
		if ref.matches(k.Image.Name, k.Image.Digest) {
			return k.Image, true
		}
	}
	return farm.Image{}, false
}

// remembered lists what recall could lead to, now or after a restart, so that gc spares it.
func (c *catalog) remembered() (digests []piece.Name) {
	removed := c.removed.Saved()
	for _, k := range c.latest() {
		if !listed(removed, k.Image.Name) {
			digests = append(digests, k.Image.Digest)
		}
	}
	return digests
}
