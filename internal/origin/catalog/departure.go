package catalog

import (
	"errors"
	"maps"
	"time"
)

// This file has the ways in which a host goes: it leaves, it is ephemeral and falls silent, or the operator forgets it.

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
// A host that has not said that it leaves may only be cut off, so its images get the trash's grace.
func (s *State) lapse() {
	for id, host := range s.Hosts {
		if !host.lapsed(s.Clock) {
			continue
		}
		delete(s.Hosts, id)
		if !host.HasLeft() && s.upgraded() {
			s.noteRestart()
		}
	}
}

// Forgotten is the trace of a host that the operator has forgotten.
type Forgotten struct {
	Version uint64        `json:"version"` // of its last statement
	Clock   time.Duration `json:"clock"`
}

// forgottenLife outlasts any pause of an origin that still has the host's last statement to propose.
const forgottenLife = DefaultGrace

func (s *State) noteForgotten(versions map[string]uint64) {
	traces := map[string]Forgotten{}
	maps.Copy(traces, s.Forgotten)
	maps.DeleteFunc(traces, func(_ string, f Forgotten) bool { return s.Clock-f.Clock > forgottenLife })
	for id, version := range versions {
		traces[id] = Forgotten{version, s.Clock}
	}
	s.Forgotten = traces
}

// staysForgotten drops a forgotten host again, if some news only tells of the end of a call in which it has said nothing new.
func (s *State) staysForgotten(id string, heard Heard) bool {
	trace, forgotten := s.Forgotten[id]
	if !forgotten || heard.Present || max(heard.Statement.Version, s.Hosts[id].Version) > trace.Version {
		return false
	}
	delete(s.Hosts, id)
	return true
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

// A LastWord lets a host that has rejoined say that its earlier ID has left. Its present ID answers for any disk.
type LastWord struct {
	Secret  string `json:"secret"`
	Version uint64 `json:"version"`
	Trail   Trail  `json:"trail"`
}

// takeLastWord ignores the word of a copy that the original has outlived. The caller holds mu.
func (c *Catalog) takeLastWord(word LastWord) {
	id := HostID(word.Secret)
	host, h := c.host(id), c.heard[id]
	last := host.Statement
	last.Version, last.Trail, last.Uses, last.Left = word.Version, word.Trail, nil, true
	if host.Version > 0 && host.Version < last.Version && !host.HasLeft() && host.admits(last) {
		h.Statement = last
		c.heard[id] = h
	}
}
