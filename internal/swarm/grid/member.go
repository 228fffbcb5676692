package grid

import (
	"fmt"

	"swarmboot/internal/platform/lazy"
)

// Member is one host of the roster.
type Member struct {
	Addr string `json:"addr"` // host:port; also the host's identity
	// Also has further IP addresses at the same port, for peers that cannot connect to Addr: see package further.
	Also string `json:"also,omitempty"`
	Site string `json:"site,omitempty"`
	Rack string `json:"rack"`
	// Mbit is how fast the host has found that it can send, in megabits a second, or 0 if it does not know.
	Mbit int `json:"mbit,omitempty"`
	// Down marks a host that stopped checking in. It keeps its slots while alternates cover it.
	Down  bool  `json:"down,omitempty"`
	Drain Drain `json:"drain,omitempty"` // "" for a host in service
	Stock Stock `json:"stock,omitempty"`
}

// AsListed returns a host's own entry, with the speed and the stock from the roster's. It must route by what the others have heard.
func (m Member) AsListed(listed Member) Member {
	m.Mbit, m.Stock = listed.Mbit, listed.Stock
	return m
}

// Stock says whether a host has pieces to serve. A host that starts with none goes from Empty through Filling to Stocked.
type Stock string

const (
	// Empty is a host whose link its own guests will fill. It has no slots while most of its row is Stocked.
	Empty Stock = "empty"
	// Filling is a host that has slots, but takes none from an Empty one. So no slot moves as a whole new farm becomes Stocked.
	Filling Stock = "filling"
	// Stocked is the usual state.
	Stocked Stock = ""
)

// siteName allows what fits in a link's greeting.
var siteName = lazy.Regexp(`^[A-Za-z0-9._-]{0,32}$`)

// CheckSite reports whether a site may have a name.
func CheckSite(name string) error {
	if !siteName().MatchString(name) {
		return fmt.Errorf("a site's name has at most 32 letters, digits, dots, dashes and underscores, unlike %.40q", name)
	}
	return nil
}

// Drain is how far a host has been taken out of service.
type Drain string

const (
	// Draining is a host that takes no new VMs, but still has some. Nobody is routed to it. It keeps its
	// slots as if it were down, so that it agrees with the others on the routes of its guests' reads.
	Draining Drain = "draining"
	// Drained is such a host with no VMs. Its slots are shared out.
	Drained Drain = "drained"
)

// SeenBy returns the members that a host routes by. It is itself always among them, and up.
func SeenBy(self string, members []Member) []Member {
	seen := make([]Member, 0, len(members))
	for _, m := range members {
		if m.Addr == self || m.Drain != Drained {
			m.Down, m.Drain = m.Addr != self && (m.Down || m.Drain != ""), ""
			seen = append(seen, m)
		}
	}
	return seen
}
