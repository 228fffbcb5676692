package retry

import (
	"cmp"
	"math"
	"time"
)

// Backoff is a series of growing pauses. A copy of an unused one starts the series again.
type Backoff struct {
	Pause  time.Duration // the next one
	Max    time.Duration // zero for no limit
	Growth float64       // zero to double
}

// Next returns the next pause.
func (b *Backoff) Next() time.Duration {
	const longest = math.MaxInt64 / 2 // so that the conversion cannot overflow
	pause := b.Pause
	b.Pause = time.Duration(min(float64(pause)*cmp.Or(b.Growth, 2), float64(cmp.Or(b.Max, longest))))
	return pause
}
