package member

import (
	"encoding/json"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
)

// Machine is the state that the log's commands change. It is deterministic, and does its own locking.
type Machine interface {
	// Apply is given the committed commands, in order.
	Apply(index uint64, command []byte) (result []byte)
	// Snapshot returns the whole state, as JSON.
	Snapshot() []byte
	// Restore replaces the whole state, also with an older one or another farm's.
	Restore(snapshot []byte) error
	// Changes rises with each change that a user makes, and with nothing else. It is 0 until the first.
	Changes() uint64
	// Mark names the latest change that a user has made, and the history that led to it. It is "" until the first.
	Mark() string
	// HoldsChange reports whether the state has the change that a mark names.
	HoldsChange(mark string) bool
	// LacksChange reports whether it does not, and the operator has not accepted that.
	LacksChange(mark string) bool
	// Pardons rises each time that the operator accepts a loss.
	Pardons() uint64
	// Format is the version of the rules that the state has reached. A member that knows only earlier ones takes no part.
	Format() int
}

// Era names one unbroken run of Raft. Only members of the same era exchange Raft's messages.
type Era struct {
	Log   string `json:"log"`   // the log's random identity, which it keeps for good
	Epoch uint64 `json:"epoch"` // rises each time that the log is founded again
	Draw  uint64 `json:"draw"`  // random, to tell two foundings of one epoch apart
	Start uint64 `json:"start"` // the index of the founding
}

// Seat is a member's place in the log. A lone origin's has no address.
type Seat struct {
	Addr  string `json:"addr"`
	Voter bool   `json:"voter"`
}

// Point is a position in a log.
type Point struct {
	Term  uint64 `json:"term"`
	Index uint64 `json:"index"`
}

// State is the result of a log up to a point. Its maps and slices are replaced and never changed, so copies may share them.
type State struct {
	Era Era `json:"era"`
	Point
	Commands uint64          `json:"commands"` // how many have been applied, in all eras
	Chain    uint32          `json:"chain"`    // a checksum of this era's entries, which shows two histories apart
	Seats    map[uint64]Seat `json:"seats"`    // by Raft's ID, which is never used twice in an era
	// Holders is by ID too. A seat has none until the leader has recorded one, or once that has resigned. A lone origin's never has.
	Holders map[uint64]Holder `json:"holders,omitempty"`
	// Away has the addresses of members that have lost their seats and are not forgotten, so that each returns under the same spelling.
	Away []string `json:"away,omitempty"`
	// Forgotten has the addresses that nobody waits for. Each has the run that must stay out, if one was known.
	Forgotten map[string]string `json:"forgotten,omitempty"`
	Machine   json.RawMessage   `json:"machine"` // kept only in a log's base
}

// Entry is a command, a change of seats, or a new leader's empty entry.
type Entry struct {
	Term     uint64      `json:"term"`
	Proposal string      `json:"proposal,omitempty"` // lets the proposer recognise it
	Command  []byte      `json:"command,omitempty"`
	Change   *SeatChange `json:"change,omitempty"`
}

// SeatChange gives an ID a seat, or takes it away if Seat is nil. An ID of 0 changes no seat.
type SeatChange struct {
	ID      uint64            `json:"id"`
	Seat    *Seat             `json:"seat,omitempty"`
	Forget  map[string]string `json:"forget,omitempty"`  // added to State.Forgotten
	Holders map[uint64]Holder `json:"holders,omitempty"` // added to State.Holders; a zero one opens the seat
}

// Log is what a member saves. It has no vote, since each start counts its vote as spent. The zero value is an empty disk.
// Entries are never overwritten in place, so copies may share them.
type Log struct {
	Base    State   `json:"base"`
	Entries []Entry `json:"entries"`
	Term    uint64  `json:"term"`
	Commit  uint64  `json:"commit"`
	Format  int     `json:"-"` // the machine's, in a log that is to be saved
	Backup  Backup  `json:"-"` // the member's, likewise
	// Emptied says that the member has had no log, and has not woken since. The log that it has taken may lack what it once voted for.
	Emptied bool `json:"-"`
}

func (l *Log) exists() bool { return l.Base.Era.Log != "" }

func (l *Log) lastIndex() uint64 { return l.Base.Index + uint64(len(l.Entries)) }

// after returns the entries that follow an index, which is not before the base.
func (l *Log) after(index uint64) []Entry { return l.Entries[index-l.Base.Index:] }

// at returns the point at an index, or the zero point if the log does not reach it.
func (l *Log) at(index uint64) Point {
	switch {
	case index < l.Base.Index || index > l.lastIndex():
		return Point{}
	case index == l.Base.Index:
		return l.Base.Point
	}
	return Point{l.after(index - 1)[0].Term, index}
}

func (l *Log) has(state State) bool {
	return state.Era == l.Base.Era && l.at(state.Index) == state.Point
}

// passes reports whether the log has the entry that another has committed last, and the same history before it.
// After a restore, two histories of one era can have the same terms and indexes.
func (l *Log) passes(other head) bool {
	return other.Era == l.Base.Era && l.at(other.Commit.Index) == other.Commit && l.Chain(other.Commit.Index) == other.Chain
}

// Chain is State.Chain at an index that the log reaches.
func (l *Log) Chain(index uint64) uint32 {
	chain := l.Base.Chain
	for _, entry := range l.Entries[:index-l.Base.Index] {
		chain = entry.extend(chain)
	}
	return chain
}

// Lone reports whether no other member has a copy.
func (l *Log) Lone() bool { return l.Base.lone() }

// Rebase drops the entries up to a state, if the log has that state's point, and reports whether it has.
func (l *Log) Rebase(base State) bool {
	if !l.has(base) {
		return false
	}
	l.Base, l.Entries, l.Commit = base, slices.Clone(l.after(base.Index)), max(l.Commit, base.Index)
	return true
}

// Replay restores a machine to the log's committed state, and returns the seats and the commands that are not known to be committed.
func (l *Log) Replay(machine Machine) (seats []Seat, pending [][]byte, err error) {
	state, err := l.replay(machine)
	if err != nil {
		return nil, nil, err
	}
	return state.seatList(), commands(l.after(state.Index)), nil
}

func (l *Log) replay(machine Machine) (State, error) {
	if err := machine.Restore(l.Base.Machine); err != nil {
		return State{}, err
	}
	state, commit := l.Base, l.Commit
	if state.lone() { // Whatever the only voter has saved is committed.
		commit = l.lastIndex()
	}
	state.Machine = nil
	for state.Index < commit {
		state.apply(l.after(state.Index)[0], machine)
	}
	return state, nil
}

func commands(entries []Entry) (found [][]byte) {
	for _, entry := range entries {
		if entry.isCommand() {
			found = append(found, entry.Command)
		}
	}
	return found
}

func (e Entry) isCommand() bool { return e.Proposal != "" && e.Change == nil }

func (e Entry) changesSeats() bool { return e.Change != nil }

func (e Entry) changesVoters() bool {
	return e.Change != nil && e.Change.ID != 0 && (e.Change.Seat == nil || e.Change.Seat.Voter)
}

// extend returns State.Chain after this entry.
func (e Entry) extend(chain uint32) uint32 {
	chain = crc32.Update(chain, crc32.IEEETable, fmt.Append(nil, e.Term, e.Proposal))
	if e.Change != nil {
		chain = crc32.Update(chain, crc32.IEEETable, fmt.Append(nil, e.Change.ID, e.Change.Seat))
	}
	return chain
}

// apply takes the next entry.
func (s *State) apply(entry Entry, machine Machine) (result []byte) {
	s.Point, s.Chain = Point{entry.Term, s.Index + 1}, entry.extend(s.Chain)
	if entry.isCommand() {
		s.Commands++
		return machine.Apply(s.Index, entry.Command)
	}
	if change := entry.Change; change != nil {
		s.Seats, s.Forgotten = maps.Clone(s.Seats), merged(s.Forgotten, change.Forget)
		if seat, seated := s.Seats[change.ID]; seated {
			s.Away = including(s.Away, seat.Addr)
		}
		delete(s.Seats, change.ID)
		if change.Seat != nil {
			s.Seats[change.ID] = *change.Seat
			delete(s.Forgotten, change.Seat.Addr)
		}
		s.tidyAway()
		s.applyHolders(change)
	}
	return nil
}

func (s *State) tidyAway() {
	s.Away = slices.DeleteFunc(slices.Clone(s.Away), func(addr string) bool {
		_, forgotten := s.Forgotten[addr]
		return forgotten || slices.ContainsFunc(s.seatList(), func(seat Seat) bool { return seat.Addr == addr })
	})
}

// addrs returns those of the members, with or without a seat.
func (s *State) addrs() []string {
	addrs := make([]string, 0, len(s.Seats)+len(s.Away))
	for _, seat := range s.seatList() {
		addrs = append(addrs, seat.Addr)
	}
	return append(addrs, s.Away...)
}

// spelling returns the one of a member's addresses that the log has, or else a fallback.
func (s *State) spelling(addrs []string, fallback string) string {
	for _, addr := range s.addrs() {
		if slices.Contains(addrs, addr) {
			return addr
		}
	}
	return fallback
}

func merged[K comparable, V any](a, b map[K]V) map[K]V {
	both := map[K]V{}
	maps.Copy(both, a)
	maps.Copy(both, b)
	return both
}

// lone reports whether the log belongs to whoever holds it.
func (s *State) lone() bool { return len(s.Seats) == 1 && s.Seats[1] == Seat{Voter: true} }

// unseated reports whether an ID has had a seat and lost it. An ID is at most the index of the entry that added it.
func (s *State) unseated(id uint64) bool {
	_, seated := s.Seats[id]
	return id != 0 && !seated && id <= s.Index
}

func (s *State) keepsOut(run string) bool {
	return slices.Contains(slices.Collect(maps.Values(s.Forgotten)), run)
}

func (s *State) ids() []uint64 {
	ids := slices.AppendSeq(make([]uint64, 0, len(s.Seats)), maps.Keys(s.Seats))
	slices.Sort(ids)
	return ids
}

func (s *State) voters() []uint64 {
	return slices.DeleteFunc(s.ids(), func(id uint64) bool { return !s.Seats[id].Voter })
}

// majority reports whether most voters pass a test.
func (s *State) majority(test func(id uint64) bool) bool {
	voters, passed := s.voters(), 0
	for _, id := range voters {
		if test(id) {
			passed++
		}
	}
	return 2*passed > len(voters)
}

func (s *State) seatList() (seats []Seat) {
	seats = slices.Grow(seats, len(s.Seats))
	for _, id := range s.ids() {
		seats = append(seats, s.Seats[id])
	}
	return seats
}
