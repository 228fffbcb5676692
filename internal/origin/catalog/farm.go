package catalog

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"swarmboot/internal/image/piece"
)

// ErrOtherFarm means that two machines have the same key, and catalogues with no past in common.
var ErrOtherFarm = errors.New("of another farm")

// A FarmID tells a farm from the one that was there before a rebuild. It lists a mark for each founding origin, since those
// start apart. Two IDs that share a mark are of one farm.
type FarmID string

// originalFarm is every farm from before there were IDs, so that its origins can be upgraded one by one.
const originalFarm FarmID = "original"

func (id FarmID) marks() []string { return strings.Fields(string(id)) }

func (id FarmID) join(other FarmID) FarmID {
	if id == other {
		return id
	}
	return FarmID(strings.Join(slices.Compact(slices.Sorted(slices.Values(slices.Concat(id.marks(), other.marks())))), " "))
}

func (id FarmID) shares(other FarmID) bool {
	return id == other || slices.ContainsFunc(id.marks(), func(mark string) bool { return slices.Contains(other.marks(), mark) })
}

// Excludes reports whether both IDs are known, and of different farms.
func (id FarmID) Excludes(other FarmID) bool { return id != "" && other != "" && !id.shares(other) }

// Farm is a catalogue's identity. Until it is founded it joins any other, and the origins that meet pool their marks.
// An origin founds it only after it has met every member, so members that do so at once still share a mark.
type Farm struct {
	ID      FarmID `json:"id"`
	Founded bool   `json:"founded,omitempty"`
}

func (f Farm) join(other Farm) Farm {
	switch {
	case f.Founded == other.Founded:
		return Farm{f.ID.join(other.ID), f.Founded}
	case f.Founded:
		return f
	default:
		return other
	}
}

// known is the ID once it is founded.
func (f Farm) known() FarmID {
	if !f.Founded {
		return ""
	}
	return f.ID
}

// farmFile repeats a founded farm, for when the main file is damaged, or an earlier release has rewritten it.
const farmFile = "farm.json"

// copyFarm brings that file up to date. The caller holds savingMain.
func (r *Replica) copyFarm() {
	r.mu.RLock()
	farm := r.farm
	r.mu.RUnlock()
	if !farm.Founded || farm == r.copiedFarm {
		return
	}
	if _, err := r.FS.Stat(filepath.Join(r.Dir, mainFile)); err == nil && r.write(farmFile, farm) == nil { // see lostMain; Mend tries again
		r.copiedFarm = farm
	}
}

// firstFarm is the farm of a replica that starts with some facts.
func (r *Replica) firstFarm(main, first Facts) Farm {
	switch {
	case main.Farm.ID != "":
		return main.Farm
	case r.copiedFarm.Founded:
		return r.copiedFarm
	case main.size()+first.size()+len(first.Hosts) > 0:
		return Farm{originalFarm, true}
	default:
		return Farm{ID: FarmID(piece.Sum([]byte(r.Run)).String()[:ShortDigest])}
	}
}

// Farm is this origin's, or "" until it is founded.
func (r *Replica) Farm() FarmID {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.farm.known()
}

// enter takes in the farm of another origin, before any of its facts. An earlier release names none.
func (r *Replica) enter(theirs Farm) error {
	theirs = cmp.Or(theirs, Farm{originalFarm, true})
	r.entering.Lock()
	defer r.entering.Unlock()
	r.mu.RLock()
	own := r.farm
	r.mu.RUnlock()
	if own.known().Excludes(theirs.known()) {
		return fmt.Errorf("one origin is %w than the other (%q and %q), as when its store is from before a rebuild: "+
			"start the wrong one on an empty folder, with this release", ErrOtherFarm, own.ID, theirs.ID)
	} else if own.join(theirs) == own {
		return nil
	}
	return r.commit(Facts{Farm: theirs})
}

// found fixes the farm's identity, unless a member has yet to be met. If the disk fails, the next command tries again.
func (r *Replica) found() {
	r.mu.RLock()
	farm, due := r.farm, !r.farm.Founded && len(r.unmet()) == 0
	r.mu.RUnlock()
	if due {
		_ = r.enter(Farm{farm.ID, true})
	}
}

// foundOnImages founds a farm whose images all came by `publish --store`. Without Peers its origins may have yet to meet.
func (r *Replica) foundOnImages() {
	r.mu.RLock()
	due := len(r.Peers) > 0 && len(r.names.rows) > 0
	r.mu.RUnlock()
	if due {
		r.found()
	}
}

// noteFarm remembers whether the origin at an address is of another farm, until that changes for certain. The caller holds mu.
func (r *Replica) noteFarm(addr string, outcome error) {
	if outcome == nil {
		delete(r.foreign, addr)
	} else if errors.Is(outcome, ErrOtherFarm) {
		r.foreign[addr] = outcome
	}
}

// Foreigner describes a member that is of another farm, if there is one.
func (r *Replica) Foreigner() error {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.foreigner()
}

func (r *Replica) foreigner() error {
	for _, addr := range r.others() {
		if err := r.foreign[addr]; err != nil {
			return err
		}
	}
	return nil
}

// Estranged fails if this origin may be the one that is of another farm: it has found such a member, and met none of its own.
// It then has nothing to say to hosts or commands.
func (r *Replica) Estranged() error {
	r.mu.RLock()
	defer r.mu.RUnlock()
	if len(r.foreign) == 0 || len(r.unmet()) < len(r.others()) {
		return nil
	}
	return r.foreigner()
}

// Greet decides whether a host that names some number of origins may check in. One of another farm may, and then moves
// to this one, only if this farm is all that it has: as many origins, which have all met.
func (r *Replica) Greet(caller Caller, named int) error {
	r.mu.RLock()
	whole := len(r.unmet()) == 0 && r.foreigner() == nil && r.origins() >= named
	r.mu.RUnlock()
	if whole {
		return nil
	}
	return cmp.Or(r.Estranged(), r.checkFarm(caller))
}

func (r *Replica) checkFarm(caller Caller) error {
	if own := r.Farm(); own.Excludes(caller.Farm) {
		return fmt.Errorf("it is %w (%q) than this host (%q), which moves to a new farm only once every origin in its --origins has joined that",
			ErrOtherFarm, own, caller.Farm)
	}
	return nil
}

// heardAs is what counts here of a host's statement. A name that it has released in another farm may be in use in this one.
func (r *Replica) heardAs(s Statement) Statement {
	if s.Farm != "" && !s.Farm.shares(r.Farm()) {
		s.Released = nil
	}
	return s
}

// Welcome is Witness for an origin that has let the host check in. If that is of another farm, the host moves there.
// What was removed in the old farm says nothing of the new one, but a name that the host has used keeps its meaning.
func (l *Ledger) Welcome(news Hearsay) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.page.Farm.Excludes(news.Farm) {
		l.config.Log.Warn("the origins are of another farm, which this host now joins", "was", l.page.Farm, "is", news.Farm)
		l.shelveKnown()
		l.page.Removed, l.saved, l.page.Hearsay = nil, nil, Hearsay{}
		clear(l.doomed)
	}
	l.witness(news)
}
