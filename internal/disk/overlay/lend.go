package overlay

// lender is a Base that shows its bytes where they lie in memory.
type lender interface {
	Lend(off, length int64, use func(parts [][]byte, lasting bool)) bool
}

// Lend passes the call to the base, if the guest has neither written nor zeroed any of the range.
func (d *Disk) Lend(off, length int64, use func(parts [][]byte, lasting bool)) bool {
	base, lends := d.base.(lender)
	if !lends || !within(off, length, d.baseSize) {
		return false
	}
	var few [8]extent
	for at, end := off, off+length; at < end; {
		own, _, next, err := d.find(few[:0], at, end, false)
		if err != nil || len(own) > 0 {
			return false
		}
		at = next
	}
	return base.Lend(off, length, use)
}
