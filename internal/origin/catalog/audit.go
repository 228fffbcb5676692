package catalog

// An Author is who gave a command, by the word of the member that proposed it. It is zero in an entry from 0.5.0.
type Author struct {
	Key  string `json:"key"`
	Addr string `json:"addr"`
}

// An auditor hears of each command once, although a member that takes a log applies that log's entries again.
type auditor struct {
	hear func(Command, Outcome)
	// How far the state had come when it was last replaced.
	history History
	steps   uint64
}

// Audit has a function hear of each command that succeeds from now on. It must not call the catalogue.
func (c *Catalog) Audit(hear func(Command, Outcome)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.auditor.hear = hear
}

// awaits reports whether a command that is about to be applied to a state is new to the auditor.
func (a auditor) awaits(command Command, s *State) bool {
	if a.hear == nil || command.ID == "" {
		return a.hear != nil && s.Steps >= a.steps
	}
	_, repeated := s.History.outcome(command.ID)
	_, replayed := a.history.outcome(command.ID)
	return !repeated && !replayed
}
