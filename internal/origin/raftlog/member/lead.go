package member

import (
	"encoding/json"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

const (
	maxInbox = 4096
	recently = 5 * raftTick
)

// leading is a leader's state. It starts afresh with each leader.
type leading struct {
	inbox  []Entry // proposals that wait until it may append
	health map[uint64]*health
}

// health is when a seat was last heard from, and last heard to be able to save.
type health struct {
	heard, saving time.Duration
	goal          uint64 // the index that a learner must save by goalDue to get its vote
	goalDue       time.Duration
}

// healthOf starts the count for a seat when the leader first asks, without taking it for recently heard.
func (m *Member) healthOf(id uint64) *health {
	if m.health[id] == nil {
		m.health[id] = &health{heard: m.now - recently, saving: m.now - recently}
	}
	return m.health[id]
}

func (m *Member) heardFrom(from *report) {
	h := m.healthOf(from.ID)
	h.heard = m.now
	if from.Disk == "" {
		h.saving = m.now
	}
}

func (m *Member) sound(id uint64) bool {
	if id == m.id {
		return m.diskTrouble() == nil
	}
	return m.now-m.healthOf(id).saving < recently
}

// lead appends what is waiting. It does so only after it has applied an entry of its own term, and every change of seats in its log,
// so each entry is committed by the voters that its place in the log names.
func (m *Member) lead() {
	if m.leader != m.id || m.node.HasReady() || m.state.Term != m.log.Term || slices.ContainsFunc(m.uncommitted(), Entry.changesSeats) {
		return
	}
	if m.state.majority(m.sound) && m.reseat() {
		return
	}
	for len(m.inbox) > 0 {
		entry := m.inbox[0]
		m.inbox = m.inbox[1:]
		if entry.Term != m.log.Term || m.underWay(entry) {
			continue
		}
		if entry.Change != nil && entry.Change.ID == m.id {
			m.handOver()
			continue
		}
		if entry.Change != nil {
			m.appendForgetting(entry)
			return
		}
		m.appendEntry(entry)
	}
}

func (m *Member) appendEntry(entry Entry) bool {
	return m.node.Propose(must(json.Marshal(entry))) == nil
}

// appendForgetting adds the run that must stay out, which the proposer may not know.
func (m *Member) appendForgetting(entry Entry) {
	if addr := m.state.Seats[entry.Change.ID].Addr; m.reportFrom(addr) != nil {
		entry.Change = &SeatChange{ID: entry.Change.ID, Forget: merged(entry.Change.Forget, m.forgetting(addr))}
	}
	m.appendEntry(entry)
}

// handOver asks a sound voter to take the lead.
func (m *Member) handOver() {
	for _, id := range m.state.voters() {
		if id != m.id && m.sound(id) {
			m.node.TransferLeader(id)
			return
		}
	}
}

// reseat makes at most one change of seats, and reports whether it did.
func (m *Member) reseat() bool {
	if !m.sound(m.id) {
		m.handOver()
		return false
	}
	change := m.nextSeatChange()
	return change != nil && m.appendEntry(Entry{Change: change})
}

// nextSeatChange unseats a member that is silent or cannot save, but leaves two voters. It gives a vote to a learner that has caught up,
// makes a learner of a member that has no seat, and records who holds each.
func (m *Member) nextSeatChange() *SeatChange {
	saved := map[uint64]uint64{}
	m.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) { saved[id] = progress.Match })
	for _, id := range m.state.ids() {
		seat, h := m.state.Seats[id], m.healthOf(id)
		if m.answersInEra(id) {
			h.heard = m.now
		}
		switch {
		case id == m.id:
		case seat.Voter && len(m.state.voters()) > 2 && m.now-h.saving > m.config.Timeout, !seat.Voter && m.now-h.heard > m.config.Timeout:
			return &SeatChange{ID: id}
		case !seat.Voter && m.keepsUp(id, saved[id]):
			return &SeatChange{ID: id, Seat: &Seat{seat.Addr, true}}
		}
	}
	for _, a := range m.answers() {
		if a.From.WantsSeat && a.From.Head.Era == m.state.Era && m.seatOf(a.addr) == 0 && !m.state.keepsOut(a.From.Run) {
			id := m.log.lastIndex() + 1
			return m.withHolders(&SeatChange{ID: id, Seat: &Seat{Addr: m.state.spelling(a.From.Addrs, a.addr)}}, map[uint64]Holder{id: a.From.Holder})
		}
	}
	return m.holdersChange()
}

// answersInEra reports whether a seat's member answered the last call, with a log of this era. A learner on a slow link may itself
// not call for long, even once it is awake, since its last call may still be fetching the log.
func (m *Member) answersInEra(id uint64) bool {
	r := m.reportFrom(m.state.Seats[id].Addr)
	return r != nil && r.Head.Era == m.state.Era && m.mayHold(id, r.claim)
}

// keepsUp reports whether a learner can save, and has saved what was applied a moment ago. A distant one never has the very latest entry
// of a busy log.
func (m *Member) keepsUp(id, saved uint64) bool {
	h := m.healthOf(id)
	if m.now >= h.goalDue {
		h.goal, h.goalDue = m.state.Index, m.now+m.config.Timeout/2
	}
	return m.sound(id) && saved >= h.goal
}

// seatOf returns the ID of the seat of the member at an address, however the seat spells it, or 0.
func (m *Member) seatOf(addr string) uint64 {
	wanted := m.reportFrom(addr)
	for _, id := range m.state.ids() {
		seat := m.state.Seats[id]
		if r := m.reportFrom(seat.Addr); seat.Addr == addr || wanted != nil && (slices.Contains(wanted.Addrs, seat.Addr) || r != nil && r.Run == wanted.Run) {
			return id
		}
	}
	return 0
}

// forgetting returns what State.Forgotten must gain for the member at an address.
func (m *Member) forgetting(addr string) map[string]string {
	forget := map[string]string{addr: ""}
	if r := m.reportFrom(addr); r != nil {
		for _, alias := range including(r.Addrs, addr) {
			forget[alias] = r.Run
		}
	}
	return forget
}

// applySeatChange tells Raft of a change. It travels as an ordinary entry, since lead allows only one at a time.
func (m *Member) applySeatChange(change *SeatChange) {
	if change.ID == 0 {
		return
	}
	kind := pb.ConfChangeRemoveNode
	if change.Seat != nil && change.Seat.Voter {
		kind = pb.ConfChangeAddNode
	} else if change.Seat != nil {
		kind = pb.ConfChangeAddLearnerNode
	}
	m.node.ApplyConfChange(&pb.ConfChange{Type: kind.Enum(), NodeId: new(change.ID)})
	m.changed(true)
	m.callAll()
	m.config.Logger.Info("the log's members have changed", "seats", m.state.seatList())
}
