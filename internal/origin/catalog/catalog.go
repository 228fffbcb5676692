package catalog

import (
	"encoding/json"
	"maps"
	"slices"
	"sync"
	"time"

	"swarmboot/internal/image/store"
)

// Catalog is one member's copy of the State, and what only that member knows: which images its store holds, and what hosts have
// just told it. It is a raftlog.Machine, and is safe for concurrent use.
type Catalog struct {
	now func() time.Time

	mu      sync.RWMutex
	state   *State
	applied time.Time     // when the state last changed
	changed chan struct{} // closed at the next change to anything but the hosts
	held    map[string]store.Record
	heard   map[string]hearing // by ID
	// inherited is what the store held when the state was last replaced.
	inherited map[string]store.Record
	auditor   auditor
	views
}

// New returns an empty catalogue that measures time by a monotonic clock.
func New(now func() time.Time) *Catalog {
	c := &Catalog{now: now, state: newState(), applied: now(), changed: make(chan struct{}), held: map[string]store.Record{}, heard: map[string]hearing{}}
	c.reindex()
	return c
}

// Apply carries out an entry of the log, and returns its Outcome as JSON.
func (c *Catalog) Apply(_ uint64, entry []byte) []byte {
	command := Decode(entry)
	c.mu.Lock()
	defer c.mu.Unlock()
	awaited := c.auditor.awaits(command, c.state)
	done := c.state.apply(command)
	c.followNames()
	if awaited && done.Refusal == nil {
		c.auditor.hear(command, done)
	}
	outcome, _ := json.Marshal(done) // its times all came from JSON
	c.applied = c.now()
	if command.Hear == nil {
		c.announce()
	}
	return outcome
}

// Snapshot returns the State as JSON.
func (c *Catalog) Snapshot() []byte { return c.Freeze()() }

// Freeze copies the State, and returns a function that gives its Snapshot. With many names, the copy takes a tenth of the time.
func (c *Catalog) Freeze() func() []byte {
	c.mu.RLock()
	defer c.mu.RUnlock()
	state := c.state.clone()
	return func() []byte {
		snapshot, _ := json.Marshal(state) // its times all came from JSON
		return snapshot
	}
}

// Restore replaces the State with a snapshot.
func (c *Catalog) Restore(snapshot []byte) error {
	state := newState()
	if err := state.decode(snapshot); err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.carryHostsTo(state)
	c.auditor.history, c.auditor.steps = c.state.History, c.state.Steps
	c.state, c.applied, c.inherited = state, c.now(), maps.Clone(c.held)
	c.reindex()
	c.announce()
	return nil
}

// Changes rises with each change to names and tags. It is 0 until the farm has an ID.
func (c *Catalog) Changes() uint64 {
	if receipt := c.Receipt(); receipt.Farm != "" {
		return receipt.Number + 1
	}
	return 0
}

// Changed returns a channel that is closed at the next change to anything but the hosts.
func (c *Catalog) Changed() <-chan struct{} {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.changed
}

// Nudge counts as a change, for those who wait on Changed for an image that this origin can now serve.
func (c *Catalog) Nudge() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.announce()
}

func (c *Catalog) announce() {
	close(c.changed)
	c.changed = make(chan struct{})
}

// Tick is what a command that is proposed now should carry.
func (c *Catalog) Tick() Tick {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return Tick{c.state.Steps, c.now().Sub(c.applied)}
}

// Try returns what some commands would do, in turn, and changes nothing.
func (c *Catalog) Try(commands ...Command) (outcomes []Outcome) {
	c.mu.RLock()
	state := c.state.clone()
	c.mu.RUnlock()
	for _, command := range commands {
		outcomes = append(outcomes, state.apply(command))
	}
	return outcomes
}

// Summary is the small parts of the State.
type Summary struct {
	Farm     FarmID            `json:"farm,omitempty"`
	Members  map[string]Member `json:"members"`
	Origins  int               `json:"origins"` // the members that are no witness
	Decided  uint64            `json:"decided"` // see Command.Began
	Seq      uint64            `json:"seq"`
	Removals uint64            `json:"removals"`
	Format   int               `json:"format,omitempty"`
}

// Summary describes the state as it stands.
func (c *Catalog) Summary() Summary {
	c.mu.RLock()
	defer c.mu.RUnlock()
	s := c.state
	return Summary{s.Farm, maps.Clone(s.Members), s.origins(), s.History.Decided, s.Seq, s.Removals, s.Format}
}

// Farm is the farm's ID, or "" until its first change.
func (c *Catalog) Farm() FarmID {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.state.Farm
}

// Trash lists the removed names that are not freed, in the order of their removal.
func (c *Catalog) Trash() []string {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return slices.Clone(c.state.Trash)
}

// Image looks up a name, whether or not this origin holds the image.
func (c *Catalog) Image(name string) (store.Record, error) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.state.image(name)
}

// LookUp is Image for a name or a tag.
func (c *Catalog) LookUp(word string) (store.Record, error) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.state.lookUp(word)
}

// LookUpToBind is LookUp that says "not found" only of a word that can be bound. A publish starts with it.
func (c *Catalog) LookUpToBind(word string) (store.Record, error) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.state.lookUpToBind(word)
}

// Admit returns the record that binding one would make stand, or says why its name is not free.
func (c *Catalog) Admit(record store.Record) (store.Record, error) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.state.admit(record)
}

// Decided returns the outcome of a recent command, if it has one.
func (c *Catalog) Decided(id string) (Outcome, bool) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.state.History.outcome(id)
}

// Receipt is the farm's latest, without a signature.
func (c *Catalog) Receipt() Receipt {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.state.receipt()
}

func (s *State) receipt() Receipt {
	return Receipt{Farm: s.Farm, Pardons: s.History.Pardons, Point: s.History.Last}
}

// Lacks reports whether a receipt is of this farm, and tells of a change that this member has not applied.
func (c *Catalog) Lacks(r Receipt) bool {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.state.lacks(r)
}

// CheckHistory returns ErrHistoryLost while the farm refuses names, tags and changes.
func (c *Catalog) CheckHistory() error {
	c.mu.RLock()
	defer c.mu.RUnlock()
	if c.state.History.Lost != nil {
		return ErrHistoryLost
	}
	return nil
}
