package catalog

import (
	"errors"
	"fmt"

	"swarmboot/internal/platform/retry"
)

// Hearsay is what origins tell the hosts of the farm, and hosts repeat to every origin. It only grows,
// so it shows an origin that its disk is old or empty, even if no other origin can reach it.
type Hearsay struct {
	Farm     FarmID `json:"farm,omitempty"`     // of which the rest is true
	Removals int    `json:"removals,omitempty"` // how many names have been removed
	Peered   bool   `json:"peered,omitempty"`   // the farm has had several origins
}

func (h Hearsay) join(other Hearsay) Hearsay {
	return Hearsay{h.Farm.join(other.Farm), max(h.Removals, other.Removals), h.Peered || other.Peered}
}

// Hearsay is what this origin has for hosts to witness. A farm's only origin tells of no removals, since nobody could bring its old disk up to date.
func (r *Replica) Hearsay() (h Hearsay) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	h.Farm = r.farm.known()
	for _, addr := range r.others() {
		h.Removals = r.removals
		h.Peered = h.Peered || r.peers[addr].run != "" // until it has answered, it may be this origin
	}
	return h
}

// witnessed is all that the hosts have heard, except of other farms. The caller holds mu.
func (r *Replica) witnessed() (all Hearsay) {
	for _, host := range r.hosts.rows {
		if heard := host.Hearsay; !r.farm.known().Excludes(heard.Farm) {
			heard.Farm = ""
			all = all.join(heard)
		}
	}
	return all
}

// Solitary reports whether this origin knows of no member, and no other has told it the catalogue.
// It is then a farm of its own, or has lost the disk that listed the others.
func (r *Replica) Solitary() bool {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.solitary()
}

func (r *Replica) solitary() bool { return len(r.addresses()) == 0 && !r.briefed }

var errStray = retry.Later(errors.New("it refuses tags and changes, since its hosts know of other origins and its store lists none, so the store is new or out of date: " +
	"restart it with every origin's address in --peers, or with its own if it is the only one left"))

// stray reports whether hosts have shown that a solitary origin is one of several. The caller holds mu.
func (r *Replica) stray() bool { return r.solitary() && r.witnessed().Peered }

// outdated fails if hosts have shown that this disk lacks a removal. The caller holds mu.
func (r *Replica) outdated(unmet []string) error {
	if (len(unmet) == 0 && len(r.addresses()) > 0) || r.witnessed().Removals <= r.removals {
		return nil
	}
	return retry.Later(fmt.Errorf("its store is out of date: hosts know of %d removed names, and it has %d. It needs another origin, from --peers (%s)",
		r.witnessed().Removals, r.removals, forgetAdvice))
}
