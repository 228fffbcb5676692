package identity

import (
	"swarmboot/internal/origin/catalog"
)

// This file has the ways in which a host goes: it leaves, it is ephemeral and falls silent, or the operator forgets it.

// Leave ends the host's ID: it takes no further image. Its statements say Left once that is saved, and it uses none.
func (h *Host) Leave(absence catalog.Absence) error {
	if err := h.ReadyToSpeak(); err != nil {
		return err
	}
	h.mu.Lock()
	if h.state.Left == "" {
		h.state.Left, h.unsaved = absence, true
	}
	h.mu.Unlock()
	return h.Save()
}

// Rejoin makes a new host of one that has left. It knows no image until an origin has heard of it.
func (h *Host) Rejoin() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.rejoin()
}

func (h *Host) rejoin() {
	if h.state.Left != "" {
		words := append([]catalog.LastWord{{Secret: h.state.Secret, Version: h.version + 1, Trail: h.trail}}, h.state.LastWords...)
		h.shelveKnown()
		h.renew()
		h.state.Left, h.state.LastWords = "", words[:min(len(words), keptLastWords)]
	}
}

// keptLastWords is how often a host can leave and rejoin unheard. Each costs about 200 bytes in every lookup.
const keptLastWords = 4
