package identity

import (
	"errors"
	"slices"

	"swarmboot/internal/platform/retry"
)

// Location is where a host is on the network.
type Location struct {
	Addr string
	// Unsure means that the network is not up yet, so Addr is a guess.
	Unsure bool
	// Has reports whether the machine has an address, which it may no longer prefer. It is nil if the operator gave Addr.
	Has func(addr string) bool
}

var errAdrift = retry.Later(errors.New("the host has yet to find a route to an origin"))

// isAt reports whether the machine is at the address where a folder last ran. A guess proves nothing, since it may be that very address.
// A new lease for the same card proves nothing either, since an exact clone can get one.
func (l Location) isAt(last string) bool {
	return last == "" || last == l.Addr && !l.Unsure || l.Has != nil && l.Has(last)
}

// Adrift reports whether the host has started away from its last address, with the network not yet up. It may be a copy,
// so it says nothing to any origin until Move. It can attach what it knows, which the origins spare for either.
func (h *Host) Adrift() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.adrift
}

// Move takes in a change of the network. A running host keeps its ID, unless its cards are all new, as in a copy of a running VM.
func (h *Host) Move(to Location, machine Machine) {
	h.saving.Lock()
	defer h.saving.Unlock()
	h.mu.Lock()
	defer h.mu.Unlock()
	h.config.Location, h.config.Machine = to, machine
	if h.state.ID == "" { // the file has yet to be read
		return
	}
	same := machine.sharesCard(h.state.Machine) || len(h.state.Machine.Cards) == 0
	if h.adrift {
		same = to.isAt(h.state.Addr)
	}
	if !same {
		h.shelveKnown()
		h.renew()
	}
	h.state.Addr, h.state.Machine, h.adrift, h.unsaved = to.Addr, machine, false, true
	h.announce()
}

func (m Machine) sharesCard(other Machine) bool {
	return slices.ContainsFunc(m.Cards, func(card string) bool { return slices.Contains(other.Cards, card) })
}
