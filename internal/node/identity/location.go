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
	// Near, if set, compares the machine with an address that the folder once had. It is nil if the operator gave Addr.
	Near func(addr string) Nearness
}

// Nearness is what a machine has to do with an address.
type Nearness int

const (
	// Elsewhere is where an operator puts a clone.
	Elsewhere Nearness = iota
	// NewLease is an address that the network gave out in the same subnet. It would give a clone with the same card the same one.
	NewLease
	// StillThere is a machine that has the address, and prefers another.
	StillThere
)

var errAdrift = retry.Later(errors.New("the host has yet to find a route to an origin"))

// isAt reports whether a machine is where a folder last ran, as far as its address tells.
func isAt(last State, where Location, machine Machine) bool {
	if last.Addr == "" || last.Addr == where.Addr {
		return true
	} else if where.Near == nil {
		return false
	}
	near := where.Near(last.Addr)
	return near == StillThere || near == NewLease && machine.sharesCard(last.Machine)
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
		same = isAt(h.state, to, machine)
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
