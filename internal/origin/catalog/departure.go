package catalog

import (
	"errors"
	"maps"
	"time"
)

// This file has the two ways in which a host goes with no operator's help: it leaves, or it is ephemeral and falls silent.

// LeftLife is how long the row of a host that has left stays. It claims nothing, and outranks any older statement that an origin has
// yet to propose.
const LeftLife = 5 * time.Minute

// ErrLeft is why a host that has left attaches nothing, and does not check in.
var ErrLeft = errors.New("this host has left the farm, until `swarmboot drain --undo`")

// HasLeft reports whether no disk of the host's can stand on any image, now or later.
func (h Host) HasLeft() bool { return h.Left && len(h.Uses) == 0 && !h.Forked }

// Silence is how long the farm has run without the host, at some time on its Clock.
func (h Host) Silence(clock time.Duration) time.Duration {
	if h.Present {
		return 0
	}
	return clock - h.LastHeard
}

func (h Host) lapsed(clock time.Duration) bool {
	silence := h.Silence(clock)
	return h.HasLeft() && silence > LeftLife || h.Ephemeral > 0 && !h.Forked && silence > h.Ephemeral
}

// lapse forgets the hosts whose time is up. An origin that still hears one proposes it again, and does so before any sweep.
func (s *State) lapse() {
	maps.DeleteFunc(s.Hosts, func(_ string, host Host) bool { return host.lapsed(s.Clock) })
}

// Clock is the farm's running time, as a command that is proposed now would find it.
func (c *Catalog) Clock() time.Duration {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.clock()
}

func (c *Catalog) clock() time.Duration { return c.state.Clock + c.now().Sub(c.applied) }

// LapseDue reports whether a Command's Lapse would forget a host.
func (c *Catalog) LapseDue() bool {
	clock := c.Clock()
	c.mu.RLock()
	defer c.mu.RUnlock()
	for _, host := range c.state.Hosts {
		if host.lapsed(clock) {
			return true
		}
	}
	return false
}

// Absence says for how long a host leaves.
type Absence string

// The kinds of Absence.
const (
	UntilRestart Absence = "until-restart"
	WhileDrained Absence = "while-drained"
)

// Leave ends the host's ID: it takes no further image. Its statements say Left once that is saved, and it uses none.
func (l *Ledger) Leave(absence Absence) error {
	if err := l.ReadyToSpeak(); err != nil {
		return err
	}
	l.mu.Lock()
	if l.page.Left == "" {
		l.page.Left, l.unsaved = absence, true
	}
	l.mu.Unlock()
	return l.Save()
}

// Rejoin makes a new host of one that has left. It knows no image until an origin has heard of it.
func (l *Ledger) Rejoin() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.rejoin()
}

func (l *Ledger) rejoin() {
	if l.page.Left != "" {
		l.shelveKnown()
		l.renew()
		l.page.Left = ""
	}
}
