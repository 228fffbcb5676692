package overlay

import (
	"errors"
	"fmt"
	"os"
	"sync"

	"swarmboot/internal/platform/checksum"
	"swarmboot/internal/platform/vfs"
)

const spillName = "spill"

// spillFile holds the pages of the map that do not fit in memory. It has no name and is never
// synced, because Open rebuilds the map. Only a write brings a page back; a read uses it in place.
type spillFile struct {
	file  vfs.File // nil until the first page is spilled
	slots int
}

var spillBuffers = sync.Pool{New: func() any { return new([pageSize]byte) }}

func (d *Disk) slotOffset(slot int) int64 { return int64(slot-1) * d.policy.slotSize() }

// readSpilled returns a spilled page's extents in a page buffer.
func (d *Disk) readSpilled(p page, wait bool) ([]extent, error) {
	buf := spillBuffers.Get().(*[pageSize]byte)
	defer spillBuffers.Put(buf)
	stored := buf[:p.count*extentSize]
	if err := d.readFile(d.spill.file, stored, d.slotOffset(p.slot), wait); err != nil {
		return nil, err
	}
	if checksum.Castagnoli.Sum(stored) != p.sum {
		return nil, fmt.Errorf("%w: a page of its map changed on disk; restarting the node rebuilds the map", ErrDamaged)
	}
	extents := newPageBuffer()
	for ; len(stored) > 0; stored = stored[extentSize:] {
		extents = append(extents, parseExtent(stored))
	}
	return extents, nil
}

// loadPages brings into memory the pages that a record will change. The caller holds d.appending.
func (d *Disk) loadPages(h header) error {
	first, last := d.extents.pagesToChange(h.off, h.off+h.length)
	for _, p := range [...]*page{d.extents.pages[first], d.extents.pages[last]} {
		if p.extents != nil {
			continue
		}
		extents, err := d.readSpilled(*p, true)
		if err != nil {
			return err
		}
		d.mu.Lock()
		p.extents = extents
		p.version++
		d.mu.Unlock()
		d.extents.resident = append(d.extents.resident, p)
	}
	return nil
}

// spillExcess moves the pages that have been in memory longest to the spill file, until the rest
// fit the budget. The caller holds d.appending.
func (d *Disk) spillExcess() error {
	m := &d.extents
	for keep := d.policy.budget.residentPages(); len(m.resident) > keep; m.resident = m.resident[1:] {
		if err := d.spillPage(m.resident[0]); err != nil {
			return err
		}
	}
	return nil
}

func (d *Disk) spillPage(p *page) error {
	if d.spill.file == nil {
		file, err := d.fs.OpenFile(d.path(spillName), os.O_RDWR|os.O_CREATE|os.O_TRUNC, 0o600)
		if err != nil {
			return err
		}
		if err := d.fs.Remove(d.path(spillName)); err != nil {
			return errors.Join(err, file.Close())
		}
		d.spill.file = file
	}
	if p.slot == 0 {
		d.assignSlot(p)
	}
	buf := spillBuffers.Get().(*[pageSize]byte)
	defer spillBuffers.Put(buf)
	stored := buf[:0]
	for _, e := range p.extents {
		stored = e.appendTo(stored)
	}
	if _, err := d.spill.file.WriteAt(stored, d.slotOffset(p.slot)); err != nil {
		return err
	}
	sum := checksum.Castagnoli.Sum(stored)
	d.mu.Lock()
	defer d.mu.Unlock()
	recyclePageBuffer(p.extents)
	p.extents, p.sum = nil, sum
	return nil
}

func (d *Disk) assignSlot(p *page) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if free := d.extents.freeSlots; len(free) > 0 {
		p.slot, d.extents.freeSlots = free[len(free)-1], free[:len(free)-1]
		return
	}
	d.spill.slots++
	p.slot = d.spill.slots
}
