package device

import "time"

// Borrower does reads with the bytes that a Lender has in memory. It is for one goroutine at a time.
type Borrower struct {
	device *Device
	lender Lender // nil if the disk is none
	use    func(parts [][]byte, lasting bool)
	length int
	began  time.Duration
}

// NewBorrower returns a borrower that hands each read's bytes to use, on the terms of Lender.
func (d *Device) NewBorrower(use func(parts [][]byte, lasting bool)) *Borrower {
	b := &Borrower{device: d}
	b.lender, _ = d.config.Disk.(Lender)
	b.use = func(parts [][]byte, lasting bool) {
		d.config.OnRead(b.length, d.now()-b.began, nil) // first, so that a client never sees a read that is not yet counted
		use(parts, lasting)
	}
	return b
}

// TryRead does a checked read, if the disk lends the bytes.
func (b *Borrower) TryRead(r Request) bool {
	if b.lender == nil {
		return false
	}
	b.length, b.began = int(r.Length), b.device.now()
	return b.lender.Lend(int64(r.Offset), int64(r.Length), b.use)
}
