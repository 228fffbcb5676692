package catalog

// Format is the version of the rules by which this release applies commands. A state with no format has those of 0.5.0.
// Format 3 applies them as format 2 does, and lets the log record who holds each seat.
const Format = 3

// secondFormat is that of 0.6.0.
const secondFormat = 2

// upgraded reports whether every member has left 0.5.0. Until then, applying a command must do exactly what 0.5.0 does.
func (s *State) upgraded() bool { return s.Format >= secondFormat }

// Upgraded reports whether the farm has left the rules of 0.5.0.
func (c *Catalog) Upgraded() bool { return c.Format() >= secondFormat }

// Format is the version of the rules that the state has reached.
func (c *Catalog) Format() int {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.state.Format
}
