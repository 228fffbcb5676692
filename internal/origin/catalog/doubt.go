package catalog

import (
	"math"
	"slices"
	"time"

	"swarmboot/internal/image/store"
)

// This file has what gc does where the log may not tell the whole past, as after a restore, a recovery or a join. An image may then be
// older than its Seq says, and under a disk that the log has never heard of.

// anyImage is the Horizon of a host that was away when history was lost, until it speaks again.
const anyImage = math.MaxUint64

// supersedes reports whether an image is surely newer than one that was bound before it. If the log has only adopted it, their earlier
// numbers and their dates must say so too.
func (n Name) supersedes(earlier Name) bool {
	if n.FormerSeq == nil {
		return true
	}
	rank := earlier.Record.Seq
	if earlier.FormerSeq != nil {
		rank = *earlier.FormerSeq
	}
	return *n.FormerSeq > rank && !n.Record.Published.Before(earlier.Record.Published)
}

// doubtOrder follows the upgrade of a log that did not record which images it had adopted.
func (s *State) doubtOrder() {
	for key, name := range s.Names {
		if name.live() && name.FormerSeq == nil && name.Record.Seq > 0 {
			name.FormerSeq = new(name.Record.Seq)
			s.setName(key, name)
		}
	}
}

// noteAdoption follows the first binding of a store's record.
func (s *State) noteAdoption(b Binding) {
	name := s.Names[b.Record.Name]
	name.FormerSeq = new(s.Seq)                                            // the store's own number says nothing, since the store may have been empty
	if !b.Dated.IsZero() && b.Record.Published.Sub(b.Dated) > clockSlack { // nor does a date that is yet to come
		name.FormerSeq = new(uint64(0))
	}
	s.setName(b.Record.Name, name)
	if !b.Anew {
		return
	}
	s.noteRestart()
	for id, host := range s.Hosts {
		host.Horizon = max(host.Horizon, s.Seq)
		s.Hosts[id] = host
	}
}

// MayHaveServed reports whether an earlier log may have given a store's image to hosts.
func (c *Catalog) MayHaveServed(record store.Record) bool {
	c.mu.RLock()
	defer c.mu.RUnlock()
	_, inherited := c.inherited[record.Name]
	return inherited || !record.Unranked
}

// noteLoss follows a pardon. Whatever is published from now on may have been in the lost history too, where any host could attach it.
func (s *State) noteLoss() {
	s.Doubted = new(s.Clock)
	for id, host := range s.Hosts {
		if !host.Present {
			host.Horizon = anyImage
			s.Hosts[id] = host
		}
	}
}

// noteWaking looks for a restart that may have lost history unseen. Every change is on two members, or on the only one. So none is lost
// while the other members' runs go on, and otherwise their disks may all be snapshots.
func (s *State) noteWaking(w Waking) {
	ended := 0
	for _, member := range s.Members {
		if member.Run != "" && member.Run != w.Run && !slices.Contains(w.Beside, member.Run) {
			ended++
		}
	}
	if ended > 1 || ended == 1 && len(s.Members) == 1 {
		s.noteRestart()
		s.Doubted = new(s.Clock)
	}
}

// lastDoubt is the last restart that may have hidden a disk on an image. One from before the binding counts if it may have lost history.
func (s *State) lastDoubt(name Name) Restart {
	if s.Restart.Seq < name.Record.Seq && s.Doubted != nil {
		return Restart{s.Seq, *s.Doubted}
	}
	return s.Restart
}

// graceLeft is how much longer a removed image must stay for the hosts that a restart may have hidden. Restarts after its release
// do not count, or a large farm would never free anything.
func (s *State) graceLeft(name Name, grace time.Duration) time.Duration {
	restart := name.Released
	if restart == nil {
		restart = new(s.lastDoubt(name))
	}
	if restart.Seq < name.Record.Seq {
		return 0
	}
	return grace - (s.Clock - restart.Clock)
}
