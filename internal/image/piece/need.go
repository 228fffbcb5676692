package piece

import (
	"sync/atomic"
	"time"
)

// Need says who waits for a piece. The index pages and the pieces of one read share a Need,
// and so a deadline.
type Need struct {
	Urgency Urgency
	Guest   *Guest    // nil if the node itself is asking
	Since   time.Time // when the read began; zero means now
}

// Speculative is a bit of a prefetch's tag. It marks pieces that a guest may read in the next moments, such
// as read-ahead. If they cannot be started soon, they are dropped.
const Speculative uint64 = 1 << 63

// Guest is a VM, as a Source sees it. Demand is shared fairly between guests.
type Guest struct {
	ID uint32 // unique on this host, and never 0
	// The nanoseconds that its reads have waited, by who held the piece up.
	// A wait that nobody ended counts against the origins.
	WaitPeer, WaitOrigin, WaitDisk atomic.Int64
}

var guests atomic.Uint32

// NewGuest returns a guest that has not waited yet.
func NewGuest() *Guest { return &Guest{ID: guests.Add(1)} }

// Reads returns the need of a read that begins now.
func (g *Guest) Reads() Need { return Need{Urgency: Demand, Guest: g, Since: time.Now()} }
