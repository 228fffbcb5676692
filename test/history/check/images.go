package check

import "slices"

// images checks that gc and the stores keep every image that is live, or that a disk stands on.
func (c *checker) images() {
	for _, cmd := range c.Commands {
		if cmd.Verb == "gc" {
			c.collection(cmd)
		}
	}
	for _, store := range c.Stores {
		c.store(store)
	}
}

// collection checks that a gc removed only old names, and took neither the name nor the data from under a VM. Nothing excuses that.
func (c *checker) collection(gc Command) {
	for _, text := range gc.Removed {
		if !collectable(c.byName, gc, text) {
			c.violate(KeptImages, "gc at %v removed %s, which was among the newest", gc.Span, text)
		}
	}
	for _, text := range gc.Freed {
		c.Judged["images freed"]++
		if n := c.byName[text]; n != nil && n.doomed > gc.End {
			c.violate(KeptImages, "gc at %v freed %s, which was live", gc.Span, text)
		}
	}
	for _, d := range c.Disks {
		if gc.Exit != exitDone && len(gc.Removed) == 0 || !d.stood(gc.Span) {
			continue
		}
		c.Judged["VMs that met a gc"]++
		if n := c.byName[d.Image]; n != nil && n.doomed < gc.End {
			c.Judged["VMs on removed images that met a gc"]++
		}
		if slices.Contains(gc.Removed, d.Image) || slices.Contains(gc.Freed, d.Image) {
			c.violate(KeptImages, "gc at %v removed or freed %s under %s; faults: %v", gc.Span, d.Image, d.VM, c.faultsNear(gc.Span))
		}
	}
}

// replaced checks that an origin which passed `images --check` has every VM's image, even if that was removed.
func (c *checker) replaced(store Store) {
	for _, d := range c.Disks {
		if store.Whole[d.Image] != "" || !d.stood(store.Span) {
			continue
		}
		c.Judged["removed images sought in a replaced store"]++
		if !slices.Contains(store.Spared, d.Image) {
			c.violate(KeptImages, "%s passed the check at %v without %s, on which %s stood", store.Origin, store.Span, d.Image, d.VM)
		}
	}
}

func (c *checker) store(store Store) {
	if store.Replaceable {
		c.replaced(store)
	}
	for text, n := range c.byName {
		digest, whole := store.Whole[text]
		if whole {
			c.bound(text, digest, store.Origin, store.Span)
		}
		if whole && store.Replaceable && n.removed < store.Start {
			c.violate(FixedNames, "%s had the removed name %s at %v", store.Origin, text, store.Span)
		}
		if n.safe(store.Span) && (store.Replaceable || !n.scarce) {
			c.Judged["images sought in a store"]++
			if !whole {
				c.violate(KeptImages, "%s lacked %s at %v; faults: %v", store.Origin, text, store.Span, c.faultsIn(store.Span))
			}
		}
	}
}
