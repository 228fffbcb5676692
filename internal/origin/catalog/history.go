package catalog

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"swarmboot/internal/platform/retry"
)

const (
	// keptDecisions is how many commands can be decided between a command and its repeat.
	keptDecisions = 512
	// keptStretches is through how many restarts, each with a change after it, a receipt can still be checked.
	keptStretches = 4096
)

// History is the farm's latest decisions on names and tags.
type History struct {
	Decided uint64     `json:"decided"` // how many there have been, refusals included
	Recent  []Decision `json:"recent"`
	Last    Point      `json:"last"` // the latest that was no refusal
	// Stretches has the first change after each restart of an origin. Only there can a restored history part from the lost one.
	// Each Point names its stretch, so it can be checked when Recent no longer has it.
	Stretches []Point `json:"stretches,omitempty"`
	Woken     bool    `json:"woken,omitempty"` // the next change begins a stretch
	Dated     uint64  `json:"dated,omitempty"` // the time of the latest change, in Unix milliseconds
	// Pardons rises each time that the operator accepts a loss, which voids the receipts from before.
	Pardons uint64 `json:"pardons,omitempty"`
	// Lost is set from when the log is found to lack a change, or is forced to go on without a majority, until the operator accepts that.
	Lost *Receipt `json:"lost,omitempty"`
}

// Decision is a command's ID and what came of it.
type Decision struct {
	ID      string  `json:"id"`
	Outcome Outcome `json:"outcome"`
}

// Point is a decision's place in the history. After a rollback, other commands get the same numbers.
type Point struct {
	Number uint64 `json:"number,omitempty"`
	ID     string `json:"id,omitempty"`
}

// Of reports whether the point is that of the command with an ID.
func (p Point) Of(id string) bool { return p.ID == id || strings.HasPrefix(p.ID, id+"/") }

// forgotten is the number of the last decision that is no longer among Recent.
func (h History) forgotten() uint64 { return h.Decided - uint64(len(h.Recent)) }

func (h History) outcome(id string) (Outcome, bool) {
	if i := slices.IndexFunc(h.Recent, func(d Decision) bool { return d.ID == id }); i >= 0 {
		return h.Recent[i].Outcome, true
	}
	return Outcome{}, false
}

// decide carries out a command with an ID, once.
func (s *State) decide(c Command) Outcome {
	h := &s.History
	if outcome, decided := h.outcome(c.ID); decided {
		return outcome
	} else if c.Began < h.forgotten() { // it may be the repeat of one that is forgotten
		return refuse(ErrLate)
	}
	h.Decided++
	outcome, err := s.change(c)
	if err != nil {
		outcome = refuse(err)
	} else if s.Farm != "" || c.Bind == nil || !c.Bind.Proposal || len(s.Members) > 1 {
		if s.Farm == "" {
			s.Farm = newFarmID(c.ID)
			outcome.Begun = s.Farm
		}
		s.reach(c.ID, c.At)
	}
	kept := outcome
	kept.Retired.Unheard = nil // it can list every host
	h.Recent = append(h.Recent[max(0, len(h.Recent)-keptDecisions+1):], Decision{c.ID, kept})
	return outcome
}

// reach makes the latest decision the history's last change.
func (s *State) reach(id string, at time.Time) {
	h := &s.History
	h.Last = Point{h.Decided, id}
	if !s.upgraded() {
		return
	}
	if h.Woken || len(h.Stretches) == 0 {
		kept := h.Stretches[max(0, len(h.Stretches)-keptStretches+1):]
		h.Stretches, h.Woken = slices.Concat(kept, []Point{{h.Decided, fmt.Sprintf("%.8s", id)}}), false
	}
	h.Dated = cmp.Or(millis(at), h.Dated)
	h.Last.ID += "/" + h.Stretches[len(h.Stretches)-1].ID
}

func millis(at time.Time) uint64 { return uint64(max(0, at.UnixMilli())) }

// misses reports whether the history is known not to have passed a point.
func (h History) misses(p Point) bool {
	if p.Number > h.forgotten() {
		return p.Number > h.Decided || !p.Of(h.Recent[p.Number-h.forgotten()-1].ID)
	}
	for _, stretch := range slices.Backward(h.Stretches) {
		if stretch.Number <= p.Number {
			return !strings.HasSuffix(p.ID, "/"+stretch.ID)
		}
	}
	return false
}

// ErrHistoryLost is the refusal of names, tags and changes by a farm whose log lacks a change that it once made.
var ErrHistoryLost = retry.Later(errors.New("the farm refuses names, tags and changes, since its log has lost changes, or may have, " +
	"as when every member is restored from a backup, or members are forgotten by force: " +
	"start a member on a newer copy, or accept the loss with `swarmboot forget --lost-history`, and then check every tag"))

// Outvoted returns the snapshot from which a farm goes on without voters that may have outvoted the rest. Only they can know whether it has every change, so
// its history counts as lost. Until the operator accepts that, it makes no change, and a later log of theirs can still replace it.
func Outvoted(snapshot []byte) ([]byte, error) {
	s := newState()
	if err := json.Unmarshal(snapshot, s); err != nil {
		return nil, err
	}
	s.History.Lost = cmp.Or(s.History.Lost, &Receipt{Farm: s.Farm, Pardons: s.History.Pardons})
	return json.Marshal(s)
}

// Receipt is an origin's signed word that the farm has reached a point. Hosts keep the latest, and show it to every origin.
type Receipt struct {
	Farm    FarmID `json:"farm,omitempty"`
	Pardons uint64 `json:"pardons,omitempty"`
	Point
	Signature string `json:"signature,omitempty"` // of Claim, so that no host can stop the farm with a false receipt
}

// Claim is what a receipt's signature covers.
func (r Receipt) Claim() []byte {
	return fmt.Appendf(nil, "swarmboot receipt %q %d %d %q", r.Farm, r.Pardons, r.Number, r.ID)
}

// After reports whether a receipt is later than another of the same farm.
func (r Receipt) After(other Receipt) bool {
	return r.Pardons > other.Pardons || r.Pardons == other.Pardons && r.Number > other.Number
}

// lacks reports whether a receipt is of this farm, and tells of a change that the state does not have.
func (s *State) lacks(r Receipt) bool {
	h := s.History
	return r.Farm.Shares(s.Farm) && (r.Pardons > h.Pardons || r.Pardons == h.Pardons && h.misses(r.Point))
}

// pardon outranks the pardons of every lost history: those that a receipt has shown and, if the clocks are right, all others.
func (s *State) pardon(at time.Time) {
	h := &s.History
	if s.upgraded() {
		h.Pardons = max(h.Pardons, millis(at))
	}
	if h.Lost != nil {
		h.Pardons = max(h.Pardons, h.Lost.Pardons)
	}
	h.Pardons, h.Lost = h.Pardons+1, nil
	s.noteRestart() // the lost history may have had hosts that this one lacks
}

// ErrOtherFarm means that two machines have the same key, and catalogues with no past in common.
var ErrOtherFarm = errors.New("of another farm")

// A FarmID tells a farm from the one that was there before a rebuild. The IDs of farms from before the log list a mark for each
// founding origin, and a host may have heard only some. So two IDs that share a mark are of one farm.
type FarmID string

func newFarmID(random string) FarmID {
	return FarmID(strings.ToLower(fmt.Sprintf("%.*s", ShortDigest, random)))
}

// Shares reports whether both IDs are known, and of one farm.
func (id FarmID) Shares(other FarmID) bool {
	if id == other {
		return id != ""
	}
	theirs := strings.Fields(string(other))
	return slices.ContainsFunc(strings.Fields(string(id)), func(mark string) bool { return slices.Contains(theirs, mark) })
}

// Excludes reports whether both IDs are known, and of different farms.
func (id FarmID) Excludes(other FarmID) bool { return id != "" && other != "" && !id.Shares(other) }
