//go:build !race

package member_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"swarmboot/internal/origin/raftlog/member"
)

// script is a farm with no faults but those that a test makes.
type script struct {
	*words
	t *testing.T
}

func newScript(t *testing.T, seed uint64, size int) script {
	s := script{newWords().(*words), t}
	s.farm = newFarm(seed, size, s.words)
	t.Cleanup(func() {
		if s.wrong != "" {
			t.Errorf("seed %d: %s", seed, s.wrong)
		}
	})
	return s
}

// startAll returns the machines, with the leader first.
func (s script) startAll() []*machine {
	for _, m := range s.machines {
		m.start()
	}
	s.settle(time.Minute, s.machines...)
	s.runFor(2*time.Second + s.upTo(time.Second))
	return slices.Concat(s.those(true), s.those(false))
}

func (s script) those(leading bool) []*machine {
	return slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool { return m.leads() != leading })
}

func (m *machine) leads() bool {
	return m.process != nil && m.Status().Awake && m.Status().Leader == m.Status().Self
}

// serves returns how long it takes until these machines have each made a change and a read.
func (s script) serves(machines ...*machine) time.Duration {
	began, left := s.now, 2*len(machines)
	for _, m := range machines {
		m.propose([]byte("x "+m.name), time.Minute, func([]byte, error) { left-- })
		m.read(nil, time.Minute, func(bool) { left-- })
	}
	s.runUntil(2*time.Minute, func() bool { return left == 0 })
	return s.now - began
}

func has(request *member.Request, kind pb.MessageType) bool {
	for _, note := range request.Notes {
		if note.Raft != nil && note.Raft.GetType() == kind {
			return true
		}
	}
	return false
}

func TestThreeServeWithinTwoSecondsOfLosingTheirLeader(t *testing.T) {
	var slowest time.Duration
	for seed := range uint64(200) {
		s := newScript(t, seed, 3)
		members := s.startAll()
		if seed%2 == 0 {
			members[0].crash(never)
		} else {
			members[0].pausedUntil = never
		}
		slowest = max(slowest, s.serves(members[1:]...))
	}
	if t.Log(slowest); slowest > 2*time.Second {
		t.Error("too slow")
	}
}

func TestMembersServeSoonAfterTheLastHasStarted(t *testing.T) {
	var founding, restart time.Duration
	for seed := range uint64(100) {
		s := newScript(t, seed, 2+int(seed%2))
		if seed%4 < 2 {
			lone := s.machines[0]
			lone.peers = nil
			lone.start()
			s.serves(lone)
			lone.crash(never)
			for _, m := range s.machines {
				m.disk, m.peers = lone.disk, s.machines[1].peers
			}
		}
		for _, m := range s.machines {
			s.runFor(s.upTo(2 * time.Second))
			m.start()
		}
		founding = max(founding, s.serves(s.machines...))
		m := oneOf(s.farm, s.machines...)
		m.crash(never)
		m.start()
		restart = max(restart, s.serves(s.machines...))
	}
	if t.Log(founding, restart); founding > 300*ms || restart > 700*ms {
		t.Error("too slow")
	}
}

func TestAFarmOfSlowMachinesSettles(t *testing.T) {
	for seed := range uint64(20) {
		s := newScript(t, seed, 3)
		for _, m := range s.machines {
			m.saveTime = 1500 * ms
			for _, other := range s.machines {
				s.slow[[2]*machine{m, other}] = 150 * ms
			}
		}
		members := s.startAll()
		members[0].crash(never)
		if took := s.serves(members[1:]...); took > 40*time.Second {
			t.Errorf("seed %d took %v", seed, took)
		}
	}
}

func TestAnIdleFarmSavesNothing(t *testing.T) {
	for size := 1; size <= 3; size++ {
		s := newScript(t, 0, size)
		members := s.startAll()
		s.afterSave = func(m *machine) { t.Errorf("%s of %d has saved", m.name, size) }
		s.often(100*ms, func() { oneOf(s.farm, members...).read(nil, time.Second, func(bool) {}) })
		s.runFor(time.Minute)
	}
}

func TestOneOfThreeWithABadDiskStallsNobodyAndLosesItsVote(t *testing.T) {
	for seed := range uint64(12) {
		s := newScript(t, seed, 3)
		members := s.startAll()
		sick := members[seed%2]
		if seed%4 < 2 {
			sick.diskFails = true
		} else {
			sick.hungUntil = s.now + 25*time.Second
		}
		for end := s.now + 20*time.Second; s.now < end; s.runFor(100 * ms) {
			if took := s.serves(members...); took > time.Second {
				t.Fatalf("seed %d: at %v it took %v", seed, s.now, took)
			}
		}
		if !slices.Contains(members[2].Status().Seats, member.Seat{Addr: sick.name}) || sick.Status().Problem == nil {
			t.Errorf("seed %d: %+v", seed, sick.Status())
		}
		sick.diskFails = false
		s.settle(20*time.Second, members...)
	}
}

// Two candidates of one term each have their own vote on its way to a slow disk. The third member votes for one, restarts, and is asked by the other.
func TestARestartedMemberDoesNotVoteTwice(t *testing.T) {
	twoLeaders := func(without member.Without) bool {
		s := newScript(t, 0, 3)
		s.without = without
		members := s.startAll()
		voter, asks := members[0], map[*machine]*member.Request{}
		s.sever(members[1], members[2], never)
		s.sever(members[2], members[1], never)
		resume := s.now + 2500*ms
		s.intercept = func(from, to *machine, request *member.Request, _ func()) bool {
			if to == voter && has(request, pb.MsgVote) {
				asks[from] = new(*request)
			} else if from != voter && has(request, pb.MsgPreVote) {
				from.hungUntil = resume
			}
			if has(request, pb.MsgVote) || from == voter && has(request, pb.MsgPreVote) {
				request.Notes = nil
			}
			return false
		}
		voter.crash(ms)
		if !s.runUntil(2*time.Second, func() bool { return len(asks) == 2 }) {
			t.Fatal("there are not two candidates")
		}
		for _, candidate := range members[1:] {
			ask := asks[candidate]
			ask.Gate = voter.Answer(ask).From.Gate // as when the candidate sends it again
			voter.in(voter.process, func() { voter.Serve(ask) })
			s.runFor(50 * ms)
			voter.crash(ms)
			s.runFor(50 * ms)
		}
		return s.runUntil(resume+100*ms-s.now, func() bool { return len(s.those(true)) == 2 })
	}
	if twoLeaders(member.Without{}) || !twoLeaders(member.Without{SpentVote: true}) {
		t.Error("want two leaders in one term without the spent vote, and only then")
	}
}

func TestWhatAnEarlierRunSentDoesNotCount(t *testing.T) {
	counts := func(without member.Without) bool {
		s := newScript(t, 0, 3)
		s.without = without
		follower := s.startAll()[1]
		var held func()
		s.intercept = func(_, _ *machine, request *member.Request, deliver func()) bool {
			for _, note := range request.Notes {
				if note.Propose != nil && held == nil {
					held = deliver
					return true
				}
			}
			return false
		}
		follower.propose([]byte("y old"), time.Second, func([]byte, error) {})
		s.runUntil(time.Second, func() bool { return held != nil })
		follower.crash(never)
		follower.start()
		s.serves(follower)
		held()
		s.serves(follower)
		return follower.state.(*counters).Versions["y"] > 0
	}
	if counts(member.Without{}) || !counts(member.Without{Fencing: true}) {
		t.Error("want the dead run's proposal to be made without the fencing, and only then")
	}
}

func TestAMemberReturnsUnderTheSameAddress(t *testing.T) {
	s := newScript(t, 0, 3)
	members := s.startAll()
	away := members[1]
	away.crash(never)
	for _, m := range s.machines {
		m.peers = []string{"A", "B", "C"}
	}
	s.settle(10*time.Second, members[0], members[2])
	members[0].crash(ms)
	members[2].crash(ms)
	away.disk = member.Log{}
	away.start()
	if s.settle(10*time.Second, members...) && away.Status().Self != away.name {
		t.Errorf("%s has returned as %s", away.name, away.Status().Self)
	}
}

// Two members are restored from backups that were taken while the third had no seat.
func TestAThirdMemberRepairsARollbackOfTwoOrElseFollowsThem(t *testing.T) {
	for _, away := range []bool{false, true} {
		s := newScript(t, 0, 3)
		members := s.startAll()
		pair, third := members[:2], members[2]
		third.crash(never)
		s.settle(10*time.Second, pair...)
		s.runFor(time.Second)
		backups := []member.Log{pair[0].disk, pair[1].disk}
		third.start()
		for range 5 { // This raises the term, so that the lost history will look the newer.
			s.settle(10*time.Second, members...)
			s.those(true)[0].crash(ms)
			s.runFor(time.Second)
		}
		s.set(third, "y", func() {})
		s.runFor(time.Second)
		s.reckless = away
		if away {
			s.isolate(third, 5*time.Second)
		}
		for i, m := range pair {
			m.crash(ms)
			m.disk = backups[i]
			s.slow[[2]*machine{third, m}] = 20 * ms
		}
		s.runFor(time.Second)
		for range 20 {
			s.serves(pair...)
		}
		s.settle(20*time.Second, members...)
		s.serves(members...)
		for _, m := range members {
			if kept := m.state.(*counters).Versions["y"] > 0; kept == away {
				t.Errorf("with the third away: %v, %s has the change: %v", away, m.name, kept)
			}
		}
	}
}

// The leader hands over, and is elected again while its removal is uncommitted.
func TestAPairOutlivesALeaderThatCommitsItsOwnRemoval(t *testing.T) {
	s := newScript(t, 0, 2)
	members := s.startAll()
	gone, stays := members[0], members[1]
	s.afterSave = func(m *machine) {
		if last := m.disk.Entries[len(m.disk.Entries)-1]; m == gone && last.Change != nil && last.Change.ID != 0 {
			s.afterSave = nil
			s.after(0, func() { gone.crash(ms); stays.crash(ms) })
		}
	}
	stays.in(stays.process, func() { _, _ = stays.Forget(gone.name) })
	s.runFor(time.Second)
	if s.settle(10*time.Second, members...) && stays.disk.Base.Era.Epoch != 3 {
		t.Errorf("want an epoch alone, and one with the restarted member, and have %+v", stays.disk.Base.Era)
	}
}

// If the newcomer had the new log and the lone origin did not, a crash would leave both sure that they know everything.
func TestALoneOriginSavesItsNewSeatsBeforeItShowsThem(t *testing.T) {
	s := newScript(t, 0, 2)
	lone, newcomer := s.machines[0], s.machines[1]
	lone.peers = nil
	lone.start()
	s.serves(lone)
	s.runFor(time.Second)
	lone.hungUntil = s.now + 10*time.Second
	newcomer.start()
	s.runFor(5 * time.Second)
	read := false
	s.get(lone, "x", func() { read = true })
	if !read || newcomer.Status().HasLog {
		t.Errorf("the lone origin could read: %v, and the newcomer has %+v", read, newcomer.Status())
	}
	s.settle(10*time.Second, lone, newcomer)
}

// rejoin has a member of three lose its seat and return.
func (s script) rejoin(meanwhile func(leader, away *machine)) {
	members := s.startAll()
	members[2].crash(never)
	s.settle(10*time.Second, members[:2]...)
	meanwhile(members[0], members[2])
	members[2].start()
	s.settle(time.Minute, members...)
}

func TestADistantMemberRegainsItsVoteInABusyFarm(t *testing.T) {
	s := newScript(t, 0, 3)
	s.rejoin(func(leader, away *machine) {
		s.slow[[2]*machine{leader, away}], s.slow[[2]*machine{away, leader}] = 200*ms, 200*ms
		s.often(200*ms, func() { s.set(leader, "x", func() {}) })
	})
}

func TestAMemberRejoinsThoughTheLogTakesLongToReachIt(t *testing.T) {
	s := newScript(t, 0, 3)
	s.timeout = time.Second
	s.rejoin(func(_, _ *machine) { s.logTime = 2 * s.timeout })
}

func TestAReturningMemberIsSentAWholeLogOnlyIfItHasNone(t *testing.T) {
	for most, emptied := range map[int]bool{0: false, 2: true} {
		s := newScript(t, 0, 3)
		s.rejoin(func(_, away *machine) {
			s.counts["whole logs"] = 0
			if emptied {
				away.disk = member.Log{}
			}
		})
		if sent := s.counts["whole logs"]; sent > most {
			t.Errorf("it was sent %d, and needs at most %d", sent, most)
		}
	}
}

// It reaches only one of the two voters, so it follows the log and never wakes.
func TestAMemberThatCannotWakeCompactsItsLog(t *testing.T) {
	const changes, most = 200, 40
	s := newScript(t, 0, 3)
	members := s.startAll()
	leader, away := members[0], members[2]
	away.crash(never)
	s.settle(10*time.Second, members[:2]...)
	s.cut[[2]*machine{away, members[1]}], s.counts["whole logs"] = 1, 0
	away.start()
	for range changes {
		s.set(leader, "x", func() {})
		s.runFor(100 * ms)
	}
	s.runFor(time.Second)
	if away.Status().Awake || away.disk.Commit != leader.disk.Commit {
		t.Fatalf("it has committed %d of %d entries, and has %+v", away.disk.Commit, leader.disk.Commit, away.Status())
	}
	if kept, sent := len(away.disk.Entries), s.counts["whole logs"]; kept > most || sent > 0 {
		t.Errorf("it keeps %d entries, and was sent %d whole logs", kept, sent)
	}
	clear(s.cut)
	s.settle(time.Minute, members...)
}

// It hears of its seat from the other voter, while its call to the leader is still under way.
func TestALearnerThatAnswersKeepsItsSeatUntilItCanCallTheLeader(t *testing.T) {
	s := newScript(t, 0, 3)
	s.timeout = time.Second
	var returning *machine
	s.rejoin(func(leader, away *machine) {
		returning = away
		until := s.now + 2*s.timeout
		s.intercept = func(from, to *machine, request *member.Request, deliver func()) bool {
			held := from == away && to == leader && (request.From.WantsSeat || request.From.ID != 0) && s.now < until
			if held {
				s.after(until-s.now, deliver)
			}
			return held
		}
	})
	if wakes := returning.Status().Wakes; wakes != 1 {
		t.Errorf("it woke %d times", wakes)
	}
}

// Its own calls still get their replies, as behind a firewall that closes its port.
func TestALeaderThatTakesNoCallsIsReplaced(t *testing.T) {
	for seed := range uint64(20) {
		s := newScript(t, seed, 3)
		members := s.startAll()
		s.intercept = func(_, to *machine, _ *member.Request, _ func()) bool { return to == members[0] }
		if took := s.serves(members[1:]...); took > 4*time.Second {
			t.Errorf("seed %d took %v", seed, took)
		}
	}
}

// Only a new disk in a machine that has restarted, or a new machine, leaves the old process's end in doubt.
func TestAVoteMovesUnaskedOnlyIfTheOldProcessCannotUseIt(t *testing.T) {
	for _, c := range []struct {
		size                      int
		folder, socket, needsWord bool // whether each is new
	}{{2, true, false, false}, {2, false, true, false}, {2, true, true, true}, {3, true, true, false}} {
		s := newScript(t, 0, c.size)
		members := s.startAll()
		moved := members[1]
		moved.crash(never)
		if c.folder {
			moved.disk, moved.holder.Folder = member.Log{}, s.fresh()
		}
		if c.socket {
			moved.holder.Socket = s.fresh()
		}
		moved.start()
		s.runFor(10 * time.Second)
		if settled(members...) == c.needsWord {
			t.Errorf("%+v: it has %+v", c, moved.Status())
		}
		if problem := members[0].Status().Problem; c.needsWord && !strings.Contains(fmt.Sprint(problem), "`swarmboot replace "+moved.name+"`") {
			t.Errorf("the other member does not name the command: %v", problem)
		}
		moved.replaceIfAsked()
		s.settle(5*time.Second, members...)
		s.runUntil(time.Second, func() bool { return moved.Replace() == nil })
		for _, m := range members { // The word is needed only once.
			m.crash(ms)
			m.holder.Socket = s.fresh()
		}
		s.settle(5*time.Second, members...)
	}
}

// N2801: the leader or the follower of a pair stops, and returns on a new machine.
func TestAVoteMovesUnaskedOnceItsHolderHasResigned(t *testing.T) {
	for seed := range uint64(40) {
		s := newScript(t, seed, 2)
		members := s.startAll()
		for range 3 {
			s.serves(members...)
			moved := oneOf(s.farm, members...)
			moved.stop(2*time.Second, never)
			moved.disk, moved.holder = oneOf(s.farm, asBackup(moved.disk), member.Log{}), member.Holder{Folder: s.fresh(), Socket: s.fresh()}
			moved.start()
			s.settle(5*time.Second, members...)
			s.wantNoBackup(members)
		}
	}
}

// N2730: the third member is off for a change, and the two that made it then lose their logs. Its own has all that the backup has.
func TestAMemberThatWasAwayDoesNotVouchForABackupOfAMajority(t *testing.T) {
	for seed := range uint64(40) {
		s := newScript(t, seed, 3)
		members := s.startAll()
		s.serves(members...)
		s.runFor(time.Second)
		copies, away := []member.Log{asBackup(members[0].disk), oneOf(s.farm, asBackup(members[1].disk), member.Log{})}, members[2]
		if seed%2 == 0 {
			away.crash(3 * time.Second)
		} else {
			s.isolate(away, 3*time.Second)
		}
		s.serves(members[:2]...)
		s.restored = true
		for i, m := range members[:2] {
			m.crash(s.upTo(5 * time.Second))
			m.disk = copies[i]
		}
		s.runFor(5 * time.Second)
		s.settle(time.Minute, members...)
		s.runFor(2 * time.Second)
		if i := slices.IndexFunc(members, func(m *machine) bool { return m.Backup().Taken.IsZero() }); i >= 0 {
			t.Errorf("seed %d: %s takes its log for the latest", seed, members[i].name)
		}
		s.set(away, "pardon", func() {})
		s.wantNoBackup(members)
	}
}

// N2802: a minority is away for a change, and the members that made it are then emptied. In half the seeds, each of those restarts
// after it has taken the log that is left, and before the next one returns.
func TestAnEmptiedMajorityNeedsTheOperator(t *testing.T) {
	for seed := range uint64(40) {
		s := newScript(t, seed, []int{3, 5}[seed/4%2])
		members := s.startAll()
		s.serves(members...)
		s.runFor(time.Second)
		away, emptied := members[:len(members)/2], members[len(members)/2:]
		for _, m := range away {
			if seed%2 == 0 {
				m.crash(3 * time.Second)
			} else {
				s.isolate(m, 3*time.Second)
			}
		}
		s.serves(emptied...)
		s.restored = true
		for _, m := range emptied {
			m.crash(never)
			m.disk, m.holder.Folder = member.Log{}, s.fresh()
		}
		s.forbidReads()
		for i, m := range emptied {
			s.runFor(s.upTo(4 * time.Second))
			m.start()
			if seed/2%2 == 0 && i < len(emptied)-1 {
				s.runUntil(time.Minute, func() bool { return m.disk.Base.Seats != nil })
				m.crash(ms)
			}
		}
		s.settle(time.Minute, members...)
		s.runFor(2 * time.Second)
		if i := slices.IndexFunc(members, func(m *machine) bool { return !m.Backup().Emptied }); i >= 0 {
			t.Errorf("seed %d: %s takes its log for the latest", seed, members[i].name)
		}
		s.set(away[0], "pardon", func() {})
		s.wantNoBackup(members)
	}
}

// The third member is paused just after it has heard that the first is emptied, and still believes so when it hears the same of the second.
func TestTwoMembersThatAreEmptiedInTurnAreNoMajority(t *testing.T) {
	for seed := range uint64(60) {
		s := newScript(t, seed, 3)
		members := s.startAll()
		s.serves(members...)
		for i, m := range members[:2] {
			m.crash(never)
			m.disk, m.holder.Folder = member.Log{}, s.fresh()
			m.start()
			if i == 0 {
				s.runUntil(time.Minute, func() bool { return m.Status().Awake })
				members[2].pausedUntil = s.now + 2500*ms
				s.serves(members[:2]...)
			}
		}
		s.settle(time.Minute, members...)
		s.wantNoBackup(members)
	}
}

// N2801: a member of a pair stops, and its store is then started on two machines. Each message between the first and the other voter
// is in turn the last that arrives, in the stop or in the first one's return. Both machines are read while the second takes changes.
func TestAStoppedStoreThatStartsInTwoPlacesHasOneVote(t *testing.T) {
	moved := 0
	for seed := range uint64(240) {
		s := newScript(t, seed, 2)
		members := s.startAll()
		old, other := members[seed%2], members[1-seed%2]
		left := int(seed / 2)
		s.intercept = func(from, to *machine, _ *member.Request, _ func()) bool {
			if from == to || from != old && to != old {
				return false
			}
			left--
			return left < 0
		}
		old.stop(200*ms, never)
		copied := old.disk
		old.start()
		s.runUntil(2*time.Second, func() bool { return left < 0 })
		left = 0
		twin := s.twinOf(old)
		twin.disk = asBackup(copied)
		twin.start()
		for range 80 {
			s.set(oneOf(s.farm, twin, other), "x", func() { s.get(old, "x", func() {}) })
			s.set(old, "x", func() { s.get(twin, "x", func() {}) })
			s.runFor(s.upTo(100 * ms))
		}
		if s.counts["changes"] > 0 {
			moved++
		}
	}
	if t.Log("the vote moved in", moved); moved == 0 || moved == 240 {
		t.Error("the cuts do not fall on both sides of the opening of the seat")
	}
}

func TestOneMemberAtATimeMovesToACopyWithNoOperator(t *testing.T) {
	for seed := range uint64(60) {
		s := newScript(t, seed, []int{2, 3, 5}[seed%3])
		members := s.startAll()
		s.often(100*ms, func() { s.set(oneOf(s.farm, members...), "x", func() {}) })
		for _, m := range members {
			m.crash(ms + s.upTo(oneOf(s.farm, ms, 8*time.Second)))
			m.disk, m.holder.Folder = oneOf(s.farm, asBackup(m.disk), asBackup(oneOf(s.farm, m.backups...)), member.Log{}), s.fresh()
			s.settle(time.Minute, members...)
		}
		s.wantNoBackup(members)
	}
}

// The second origin starts on a copy of the first one's store, and the third member on nothing.
func TestALoneOriginGainsMembersOnCopiesWithNoOperator(t *testing.T) {
	for seed := range uint64(200) {
		s := newScript(t, seed, 3)
		lone := s.machines[0]
		lone.peers = nil
		lone.start()
		s.serves(lone)
		s.machines[1].disk = asBackup(lone.disk)
		if seed%2 == 0 {
			lone.crash(s.upTo(20 * ms))
			lone.peers = s.machines[1].peers
		}
		for _, m := range s.machines[1:] {
			s.after(s.upTo(oneOf(s.farm, 20*ms, time.Second)), m.start)
		}
		s.settle(time.Minute, s.machines...)
		s.wantNoBackup(s.machines)
	}
}

func asBackup(log member.Log) member.Log {
	log.Backup = member.Backup{Taken: time.Unix(1, 0)}
	return log
}

func (s script) wantNoBackup(members []*machine) {
	s.runFor(2 * time.Second)
	for _, m := range members {
		if !m.Backup().Taken.IsZero() {
			s.fail("%s still counts as a backup", m.name)
		}
	}
}
