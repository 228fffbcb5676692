package overlay

import "io/fs"

// find appends the parts of extents within [off, next), and returns the segments that hold them.
// It looks at one page of the map, so next may fall short of end.
func (d *Disk) find(dst []extent, off, end int64, wait bool) (found []extent, log segments, next int64, err error) {
	for {
		d.mu.RLock()
		i := d.extents.pageAt(off)
		next = end
		if i+1 < len(d.extents.starts) {
			next = min(end, d.extents.starts[i+1])
		}
		p, log := d.extents.pages[i], d.segments
		if p.extents != nil {
			found = appendWithin(dst, p.extents, off, next)
			d.mu.RUnlock()
			return found, log, next, nil
		}
		spilled := *p
		d.mu.RUnlock()
		extents, err := d.readSpilled(spilled, wait)
		if err == nil {
			found = appendWithin(dst, extents, off, next)
			recyclePageBuffer(extents)
		}
		if d.check(func() bool { return p.version == spilled.version }) {
			return found, log, next, err
		}
	}
}

// walk visits the extents within [off, end) in order, holding no lock. Of a range that changes
// meanwhile, it may show the old extents or the new.
func (d *Disk) walk(off, end int64, visit func(extent) error) (err error) {
	var found []extent
	for off < end {
		if d.closed.Load() {
			return fs.ErrClosed
		}
		found, _, off, err = d.find(found[:0], off, end, true)
		if err != nil {
			return err
		}
		for _, e := range found {
			if err := visit(e); err != nil {
				return err
			}
		}
	}
	return nil
}
