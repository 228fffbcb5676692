package catalog

import (
	"bytes"
	"encoding/json"
	"maps"
	"slices"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
)

// State is the result of the log's commands. Its slices are replaced or appended to, and never changed in place.
type State struct {
	Format int `json:"format,omitempty"`
	// Farm is empty until the first change. Until then the stores' records are all that the farm has, and it may join another.
	Farm    FarmID            `json:"farm,omitempty"`
	Members map[string]Member `json:"members"` // by address, which is "" for a lone origin
	Names   map[string]Name   `json:"names"`
	Tags    map[string]Tag    `json:"tags"`
	Turns   map[string]Turn   `json:"turns,omitempty"` // by tag
	Hosts   map[string]Host   `json:"hosts"`           // by ID
	// Forgotten is by ID too. It is replaced, and never changed in place.
	Forgotten map[string]Forgotten `json:"forgotten,omitempty"`

	// Provenance is that of the live images, by name. It is kept apart, since the records in Names go to every host and stay for good.
	Provenance map[string]store.Provenance `json:"provenance,omitempty"`
	LabelBytes int                         `json:"label_bytes,omitempty"` // of all labels in Provenance

	// Disputes is by name. It is replaced, and never changed in place.
	Disputes map[string]Dispute `json:"disputes,omitempty"`

	Seq      uint64   `json:"seq"`      // the newest image's
	Removals uint64   `json:"removals"` // how many names have been removed
	Trash    []string `json:"trash"`    // the removed names that are not freed, in the order of their removal

	Steps   uint64        `json:"steps"` // how many commands have been applied
	Clock   time.Duration `json:"clock"` // how long the farm has run, at the least
	Restart Restart       `json:"restart"`
	// Doubted is the Clock when a loss of history was last accepted, or may last have gone unseen.
	Doubted *time.Duration `json:"doubted,omitempty"`

	History History `json:"history"`

	open   map[string]bool // see openNames
	latest *time.Time      // see latestDate; nil until that is called, and once its image is removed
	former map[string]Name // what each name that has changed was when the Catalog last looked; the zero Name if it was free
}

// Member is an origin or a witness. It stays one while it is away, until the operator forgets it.
type Member struct {
	Run     string `json:"run,omitempty"` // the process that last woke there
	Witness bool   `json:"witness,omitempty"`
}

// Name is what an image's name stands for.
type Name struct {
	// Record has a zero digest if the name was removed and its record was lost before the log began.
	Record store.Record `json:"record"`
	// Pending is nil once the image is safe.
	Pending *Pending `json:"pending,omitempty"`
	// FormerSeq is the number that a store or an earlier catalogue gave the image, if the log has not seen its publish.
	FormerSeq *uint64 `json:"former_seq,omitempty"`
	// Promises are the moves that its publishes have yet to make, the latest for each tag.
	Promises []Promise `json:"promises,omitempty"`
	// Removal counts the removals up to this one, and is 0 while the name is live.
	Removal uint64 `json:"removal,omitempty"`
	// Released has the last restart before a sweep found no claim on the image.
	Released *Restart `json:"released,omitempty"`
	Freed    bool     `json:"freed,omitempty"`
}

func (n Name) live() bool { return n.Removal == 0 }

// Restart is the last time that a known host began a new run or lapsed, or that an origin woke, was forgotten or brought an old image.
type Restart struct {
	Seq   uint64        `json:"seq"` // the newest image's, then
	Clock time.Duration `json:"clock"`
}

func newState() *State {
	return &State{Members: map[string]Member{}, Names: map[string]Name{}, Tags: map[string]Tag{}, Hosts: map[string]Host{},
		Provenance: map[string]store.Provenance{}, Turns: map[string]Turn{}, open: map[string]bool{}, former: map[string]Name{}}
}

// decode fills a new state from a snapshot.
func (s *State) decode(snapshot []byte) error {
	err := json.Unmarshal(snapshot, s)
	for key := range s.Names {
		s.noteOpen(key)
	}
	return err
}

func (s *State) clone() *State {
	c := *s
	c.Members, c.Names, c.Tags, c.Hosts = maps.Clone(s.Members), maps.Clone(s.Names), maps.Clone(s.Tags), maps.Clone(s.Hosts)
	c.Trash, c.History.Recent = slices.Clone(s.Trash), slices.Clone(s.History.Recent)
	c.Provenance = maps.Clone(s.Provenance)
	c.Turns, c.open, c.former = maps.Clone(s.Turns), maps.Clone(s.open), map[string]Name{}
	return &c
}

// origins counts the members that hold images.
func (s *State) origins() (count int) {
	for _, member := range s.Members {
		if !member.Witness {
			count++
		}
	}
	return count
}

func (s *State) noteRestart() { s.Restart = Restart{s.Seq, s.Clock} }

// Waking is a member's first command in each run.
type Waking struct {
	Addr string `json:"addr"`
	Member
	Beside []string `json:"beside,omitempty"` // the runs of the members that answer it
}

func (s *State) wake(w Waking) {
	last, known := s.Members[w.Addr]
	for addr, member := range s.Members { // an origin has an address only while it is not alone
		if addr == "" || member.Run == w.Run {
			delete(s.Members, addr)
		}
	}
	s.Members[w.Addr] = w.Member
	if last.Run != w.Run && (!w.Witness || known && !last.Witness) {
		s.loseOrigin()
	}
}

func (s *State) forgetMember(addr string) {
	member, known := s.Members[addr]
	delete(s.Members, addr)
	if known && !member.Witness {
		s.loseOrigin()
	}
}

// loseOrigin allows for what an origin had heard and not yet proposed. It will never say that its hosts have left, so all count as
// having left now, and the origins that still hear them say so again.
func (s *State) loseOrigin() {
	s.History.Woken = s.upgraded()
	s.noteRestart()
	for id, host := range s.Hosts {
		if host.Present {
			host.Present, host.Horizon, host.LastHeard = false, s.Seq, s.Clock
			s.Hosts[id] = host
		}
	}
}

func sortedKeys[T any](m map[string]T) []string { return slices.Sorted(maps.Keys(m)) }

func compareDigests(a, b piece.Name) int { return bytes.Compare(a[:], b[:]) }

// SortedDigests returns the union of some lists, in the order that statements have.
func SortedDigests(lists ...[]piece.Name) []piece.Name {
	return slices.Compact(slices.SortedFunc(slices.Values(slices.Concat(lists...)), compareDigests))
}

func listed(sorted []string, name string) bool {
	_, found := slices.BinarySearch(sorted, name)
	return found
}
