package nbd

import "swarmboot/internal/disk/device"

const sectorSize = 512

// inWholeSectors is Session.Runs, except that zeros count as data in a sector that holds any.
// Clients round a run to whole sectors, and qemu-img would copy such a sector as all zeros.
func (c *connection) inWholeSectors(r device.Request, yield func(length int64, zero bool) bool) error {
	start, end := int64(r.Offset), int64(r.Offset+r.Length)
	yielded, at, more := start, start, true // any bytes from yielded to at are zeros
	yieldUpTo := func(to int64, zero bool) {
		if more && to > yielded {
			more, yielded = yield(to-yielded, zero), to
		}
	}
	err := c.session.Runs(r, func(length int64, zero bool) bool {
		if !zero && length > 0 {
			yieldUpTo(at/sectorSize*sectorSize, true)
			yieldUpTo(min(end, (at+length+sectorSize-1)/sectorSize*sectorSize), false)
		}
		at += length
		return more
	})
	if err == nil {
		yieldUpTo(min(at, end), true)
	}
	return err
}
