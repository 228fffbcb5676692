package member

import (
	"encoding/json"
	"io"
	"log"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// loyalTicks is how long a follower stays loyal to a silent leader. A leader goes on for twice as long without a majority,
// since it must hear a round trip, and no read depends on its stepping down.
const loyalTicks = 12

// seated is the state of a member that is awake.
type seated struct {
	id            uint64
	node          *raft.RawNode
	leader        uint64
	ledTerm       uint64 // the last term in which it knew of a leader
	leaderSession uint64 // the one in which the leader last sent a note
	promised      uint64 // the version with its latest vote or entry, which it must save before it campaigns
	campaignAt    time.Duration
	eagerUntil    time.Duration // it campaigns at every tick until then, if it knows of no leader
	leading
}

// wake starts Raft on the log in memory.
func (m *Member) wake() {
	m.seated = &seated{id: m.ownSeat(), ledTerm: m.log.Term}
	m.health, m.home = map[uint64]*health{}, m.state.Seats[m.id].Addr
	m.node = must(raft.NewRawNode(&raft.Config{
		ID: m.id, ElectionTick: 2 * loyalTicks, HeartbeatTick: 2, Storage: storage{m}, Applied: m.state.Index,
		MaxSizePerMsg: math.MaxUint64, MaxInflightMsgs: 1024, AsyncStorageWrites: true, CheckQuorum: true, PreVote: true,
		StepDownOnRemoval: true, DisableProposalForwarding: true, Logger: &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
	}))
	m.wakes++
	if m.emptied {
		m.emptied = false
		m.changed(false)
	}
	m.failure, m.rounds, m.outcomes = nil, nil, map[uint64]probe{}
	m.restartRequests()
	m.callAll()
	m.config.Logger.Debug("awake", "seat", m.id, "term", m.log.Term, "index", m.state.Index)
	m.campaignAt = m.now + 4*raftTick + m.stagger()
	if m.state.voters()[0] == m.id {
		m.eagerUntil = m.now + loyalTicks*raftTick
		_ = m.node.Campaign()
	}
}

// stagger spaces the voters' campaigns, so that votes are seldom split.
func (m *Member) stagger() time.Duration {
	rank := max(0, slices.Index(m.state.voters(), m.id))
	return time.Duration(3*rank+m.config.Rand.IntN(2)) * raftTick
}

// putOffCampaign waits longer after each term that has had no leader, since a slow machine needs long to vote.
func (m *Member) putOffCampaign(ticks time.Duration) {
	failed := min(3, max(m.log.Term, m.ledTerm+1)-m.ledTerm-1)
	m.campaignAt = m.now + (ticks*raftTick+m.stagger())<<failed
}

// tickRaft keeps the election timer itself, because Raft's own takes no seed.
func (m *Member) tickRaft() {
	if m.leader == m.id {
		m.node.Tick()
		m.putOffCampaign(loyalTicks)
		return
	}
	m.node.TickQuiesced() // This uses up its loyalty, and starts no election.
	m.node.TickQuiesced()
	switch {
	case m.leader == 0 && m.durable < m.promised: // The others' disks may be as slow, and busy with an earlier save.
		m.campaignAt = max(m.campaignAt, m.now+2*min(m.now-m.saveBegan, slowSave)+loyalTicks/2*raftTick+m.stagger())
	case m.now >= m.campaignAt, m.leader == 0 && m.now < m.eagerUntil && m.log.Term == m.ledTerm:
		m.putOffCampaign(loyalTicks / 2)
		_ = m.node.Campaign()
	}
}

// noticeRestart ends its loyalty to a leader that has woken again, so that the next election need not wait.
func (m *Member) noticeRestart(from *report) {
	if from.ID != m.leader {
		return
	}
	if m.leaderSession != 0 && m.leaderSession != from.Gate.Session {
		_ = m.node.ForgetLeader()
		m.campaignAt = m.now + raftTick + m.stagger()
	}
	m.leaderSession = from.Gate.Session
}

func (m *Member) receive(from uint64, n note) {
	switch {
	case n.Raft != nil && n.Raft.GetTo() == m.id:
		m.step(n.Raft)
	case n.Probe != nil:
		m.changed(true)
		m.retryAt = 0
		m.sendOnceSaved(from, note{Probed: n.Probe})
	case n.Probed != nil:
		m.probed(from, *n.Probed)
	case n.Propose != nil && m.leader == m.id && len(m.inbox) < maxInbox:
		m.inbox = append(m.inbox, *n.Propose)
	}
}

func (m *Member) step(message *pb.Message) {
	if message.GetType() == pb.MsgAppResp && !message.GetReject() && message.GetIndex() > m.log.lastIndex() {
		return // The sender has another history.
	}
	// Raft ignores an append that begins before its commit index, and waits for the leader to hear of that.
	// A member that cannot save acknowledges nothing, and must still follow the log.
	if known := m.state.Index - message.GetIndex(); message.GetType() == pb.MsgApp && message.GetIndex() < m.state.Index && known <= uint64(len(message.GetEntries())) {
		message.Index, message.LogTerm, message.Entries = new(m.state.Index), new(message.GetEntries()[known-1].GetTerm()), message.GetEntries()[known:]
	}
	_ = m.node.Step(message)
	status, from := m.node.BasicStatus(), message.GetFrom()
	leads := status.Lead == from && message.GetType() != pb.MsgPreVote // A leader that asks for votes has stepped down.
	if from != m.id && (leads || status.GetVote() == from && message.GetType() == pb.MsgVote) {
		m.putOffCampaign(loyalTicks + 2)
	}
}

// handleReady tells Raft at once that its writes are stable, and holds back only the votes and acknowledgements, until they truly are.
// So a member applies what the others have committed, however slow its own disk is.
func (m *Member) handleReady() {
	ready := m.node.Ready()
	if !raft.IsEmptySnap(ready.Snapshot) {
		var base State
		m.failure = json.Unmarshal(ready.Snapshot.GetData(), &base)
		if m.failure == nil {
			m.failure = m.supplant(Log{Base: base, Term: m.log.Term, Commit: base.Index})
		}
		if m.failure != nil {
			m.sleep()
			return
		}
		m.restartRequests()
	}
	m.append(ready.Entries)
	if ready.MustSync {
		m.changed(true)
		m.promised = m.needed
	}
	if !raft.IsEmptyHardState(ready.HardState) {
		m.log.Term = ready.GetTerm()
	}
	if ready.SoftState != nil {
		m.follow(ready.Lead)
	}
	m.commitTo(ready.GetCommit())
	for _, read := range ready.ReadStates {
		m.indexRead(read)
	}
	for _, message := range ready.Messages {
		m.dispatch(message)
	}
}

func (m *Member) append(entries []*pb.Entry) {
	for _, e := range entries {
		if kept := e.GetIndex() - m.log.Base.Index - 1; kept < uint64(len(m.log.Entries)) {
			m.log.Entries = slices.Clip(m.log.Entries[:kept])
		}
		var entry Entry
		if len(e.GetData()) > 0 {
			check(json.Unmarshal(e.GetData(), &entry))
		}
		entry.Term = e.GetTerm()
		m.log.Entries = append(m.log.Entries, entry)
	}
}

func (m *Member) dispatch(message *pb.Message) {
	if !raft.IsLocalMsgTarget(message.GetTo()) {
		m.send(message.GetTo(), note{Raft: message})
		if message.GetType() == pb.MsgSnap {
			m.node.ReportSnapshot(message.GetTo(), raft.SnapshotFinish)
		}
		return
	}
	for _, response := range message.GetResponses() {
		if raft.IsLocalMsgTarget(response.GetFrom()) || response.GetReject() || m.config.Without.Saving {
			m.send(response.GetTo(), note{Raft: response})
		} else {
			m.sendOnceSaved(response.GetTo(), note{Raft: response})
		}
	}
}

func (m *Member) follow(leader uint64) {
	if leader != m.leader && leader != 0 && !m.state.lone() {
		m.config.Logger.Info("the log has a leader", "leader", m.state.Seats[leader].Addr, "term", m.log.Term)
	}
	m.leader, m.leaderSession, m.leading = leader, 0, leading{health: map[uint64]*health{}}
	if leader != 0 {
		m.ledTerm, m.eagerUntil = m.log.Term, 0
	}
	m.restartRequests()
}

// storage shows Raft the log in memory.
type storage struct{ *Member }

func (s storage) InitialState() (*pb.HardState, *pb.ConfState, error) {
	vote := s.id // An earlier run may have voted in this term.
	if s.config.Without.SpentVote {
		vote = 0
	}
	return &pb.HardState{Term: new(s.log.Term), Vote: &vote, Commit: new(s.state.Index)}, s.confState(), nil
}

func (s storage) confState() *pb.ConfState {
	learners := slices.DeleteFunc(s.state.ids(), func(id uint64) bool { return s.state.Seats[id].Voter })
	return &pb.ConfState{Voters: s.state.voters(), Learners: learners}
}

// Entries ignores the limit on size, which Raft is configured not to have.
func (s storage) Entries(from, to, _ uint64) (entries []*pb.Entry, err error) {
	if from <= s.log.Base.Index {
		return nil, raft.ErrCompacted
	}
	for i, entry := range s.log.after(from - 1)[:to-from] {
		entries = append(entries, &pb.Entry{Term: new(entry.Term), Index: new(from + uint64(i)), Data: must(json.Marshal(entry))})
	}
	return entries, nil
}

func (s storage) Term(index uint64) (uint64, error) {
	if index < s.log.Base.Index {
		return 0, raft.ErrCompacted
	} else if index > s.log.lastIndex() {
		return 0, raft.ErrUnavailable
	}
	return s.log.at(index).Term, nil
}

func (s storage) FirstIndex() (uint64, error) { return s.log.Base.Index + 1, nil }

func (s storage) LastIndex() (uint64, error) { return s.log.lastIndex(), nil }

// Snapshot is of the applied state and not of the base, since a follower accepts only one that has its seat.
func (s storage) Snapshot() (*pb.Snapshot, error) {
	metadata := &pb.SnapshotMetadata{Index: new(s.state.Index), Term: new(s.state.Term), ConfState: s.confState()}
	return &pb.Snapshot{Data: must(json.Marshal(s.snapshot())), Metadata: metadata}, nil
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

// check is for errors that only a bug can cause.
func check(err error) {
	if err != nil {
		panic(err)
	}
}
