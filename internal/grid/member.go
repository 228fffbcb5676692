// Package grid turns a roster into routes: which hosts a host links to, and whom it asks for a piece.
package grid

// Member is one host of the roster.
type Member struct {
	Addr string `json:"addr"` // host:port; also the host's identity
	Rack string `json:"rack"`
	// Down marks a host that stopped checking in. It keeps its range while alternates cover it.
	Down bool `json:"down,omitempty"`
}
