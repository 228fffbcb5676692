//go:build !race

package member_test

import (
	"slices"
	"testing"
	"time"

	"swarmboot/internal/origin/raftlog/member"
)

// forbidReads fails if a member whose log has no Backup confirms a read before the operator has accepted a loss.
func (s script) forbidReads() {
	s.often(20*ms, func() {
		m := oneOf(s.farm, s.machines...)
		m.read(func([]byte) bool { return true }, 100*ms, func(ok bool) {
			if ok && m.Backup().Taken.IsZero() && m.state.Pardons() == 0 {
				s.fail("%s has confirmed a read", m.name)
			}
		})
	})
}

// N2951: a minority stays awake and misses a change. The others lose their logs, and the minority's calls to one of them never arrive.
// If they return at once, the minority still has their replies from before the loss, which must not vouch for anything.
func TestAMemberThatHearsOnlyPartOfARestoredMajorityConfirmsNothing(t *testing.T) {
	for seed := range uint64(48) {
		s := newScript(t, seed, []int{3, 5}[seed%2])
		members := s.startAll()
		s.serves(members...)
		s.runFor(time.Second)
		away, lost := members[len(members)/2+1:], members[:len(members)/2+1]
		backup, unheard := asBackup(lost[0].disk), lost[1]
		for _, m := range away {
			s.isolate(m, time.Second)
		}
		s.serves(lost...)
		s.restored = true
		if seed/2%2 == 0 {
			backup = member.Log{}
		}
		for _, m := range lost {
			m.crash(time.Second + s.upTo([]time.Duration{100 * ms, 4 * time.Second}[seed/4%2]))
			m.disk, m.holder.Folder = oneOf(s.farm, backup, member.Log{}), s.fresh()
		}
		lost[0].disk = backup
		s.intercept = func(from, to *machine, _ *member.Request, _ func()) bool {
			return slices.Contains(away, from) && to == unheard
		}
		s.forbidReads()
		s.runFor(8 * time.Second)
		s.intercept = nil
		s.settle(time.Minute, members...)
		s.set(away[0], "pardon", func() {})
		s.wantNoBackup(members)
	}
}

// N2952: a member of a pair saves the entry that gives a third its vote, and dies before it hears of the commit.
// The other two make a change, and are emptied. They are a majority only by that entry.
func TestAnEmptiedMajorityCountsAlthoughItsLastVoteIsUncommitted(t *testing.T) {
	for seed := range uint64(40) {
		s := newScript(t, seed, 3)
		members := s.startAll()
		leader, away, third := members[0], members[1], members[2]
		third.crash(never)
		s.settle(10*time.Second, leader, away)
		s.runFor(time.Second)
		s.afterSave = func(m *machine) {
			if n := len(m.disk.Entries); m == away && n > 0 {
				if change := m.disk.Entries[n-1].Change; change != nil && change.Seat != nil && change.Seat.Voter {
					s.sever(leader, away, never)
					s.afterSave = nil
				}
			}
		}
		s.intercept = func(_, to *machine, _ *member.Request, _ func()) bool { return to == away && s.afterSave == nil }
		third.start()
		s.runUntil(time.Minute, func() bool { return s.afterSave == nil })
		s.serves(leader, third)
		s.restored = true
		for _, m := range members {
			m.crash(ms + s.upTo(time.Second))
			if m != away {
				m.disk, m.holder.Folder = member.Log{}, s.fresh()
			}
		}
		clear(s.cut)
		s.intercept = nil
		s.forbidReads()
		s.settle(time.Minute, members...)
		s.runFor(2 * time.Second)
		s.set(away, "pardon", func() {})
		s.wantNoBackup(members)
	}
}

// Members start, crash and are emptied one at a time, on slow disks and with late packets, in a new farm and in one that grows.
func TestNoOrdinaryFarmTakesItselfForEmptied(t *testing.T) {
	for seed := range uint64(48) {
		s := newScript(t, seed, []int{2, 3, 4, 5}[seed%4])
		s.late = oneOf(s.farm, 0, 0.02)
		if lone := s.machines[0]; seed/4%2 == 0 {
			lone.peers = nil
			lone.start()
			s.serves(lone)
		}
		for _, m := range s.machines {
			m.saveTime = oneOf(s.farm, 2*ms, 2*ms, 300*ms)
			s.after(s.upTo(oneOf(s.farm, 20*ms, time.Second)), m.start)
		}
		for range 10 {
			s.runFor(s.upTo(300 * ms))
			oneOf(s.farm, s.machines...).crash(ms + s.upTo(100*ms))
		}
		for _, m := range s.machines {
			s.settle(2*time.Minute, s.machines...)
			s.serves(s.machines...)
			s.runFor(time.Second)
			m.crash(ms + s.upTo(oneOf(s.farm, ms, 8*time.Second)))
			m.disk, m.holder.Folder, m.peers = member.Log{}, s.fresh(), s.machines[1].peers
			s.runFor(s.upTo(300 * ms))
			oneOf(s.farm, s.machines...).crash(ms + s.upTo(100*ms))
		}
		s.settle(2*time.Minute, s.machines...)
		s.wantNoBackup(s.machines)
	}
}

// N2953, a limit that promise 7 states: a member dies between the founding that gave it a seat and the first entry after that.
// When the other two are emptied, the three look like a farm that is still growing. If this fails, take the limit out of the promises.
func TestAnEmptiedMajorityGoesUnnoticedBesideALogThatWasOnlyFounded(t *testing.T) {
	s := newScript(t, 0, 3)
	lone, away := s.machines[0], s.machines[2]
	lone.peers = nil
	lone.start()
	s.serves(lone)
	lone.crash(ms)
	lone.peers = away.peers
	var founded member.Log
	s.afterSave = func(m *machine) {
		if m == away && founded.Base.Seats == nil {
			founded = m.disk
		}
	}
	s.startAll()
	away.crash(never)
	away.disk = founded // as if it had died before its second save
	s.set(lone, "y", func() {})
	s.runFor(time.Second)
	s.restored = true
	for _, m := range s.machines[:2] {
		m.crash(never)
		m.disk, m.holder.Folder = member.Log{}, s.fresh()
	}
	s.wantNoBackup(s.startAll())
	if versions := away.state.(*counters).Versions; versions["x"] == 0 || versions["y"] > 0 {
		t.Errorf("want the change from before the founding and no later one, and have %v", versions)
	}
}
