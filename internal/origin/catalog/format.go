package catalog

// Format is the version of the rules by which this release applies commands. A state with no format has those of 0.5.0.
const Format = 2

// upgraded reports whether every member applies today's rules. Until then, applying a command must do exactly what 0.5.0 does.
func (s *State) upgraded() bool { return s.Format >= Format }

// Upgraded reports whether the farm has moved to today's rules.
func (c *Catalog) Upgraded() bool { return c.Format() >= Format }

// Format is the version of the rules that the state has reached.
func (c *Catalog) Format() int {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.state.Format
}
