package member

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
)

const (
	askAgain   = 5 * raftTick // for a read's round, a probe or a proposal that may have been lost
	commitWait = time.Second  // for the other voter of a pair to hear of a commit
)

var (
	// ErrNoMajority means that a read could not be confirmed, or that a change was not made and never will be.
	ErrNoMajority = errors.New("the farm's origins and witnesses have no majority")
	// ErrUnknown means that a change may have been made, or may still be.
	ErrUnknown = errors.New("the log has yet to confirm an entry")
)

// requests are the reads and proposals of this member's callers.
type requests struct {
	// Rounds of confirmation are numbered. A read needs one that begins after it does.
	wanted, asked, confirmed uint64
	roundDue                 time.Duration
	rounds                   []round // answered by the leader, and waiting until their index is applied

	proposals []*Proposal
	proposed  uint64
	probes    uint64
	probeDue  time.Duration
	outcomes  map[uint64]probe // each seat's latest
}

type round struct{ number, index uint64 }

// Proposal is a change on its way into the log.
type Proposal struct {
	Done   chan struct{} // closed once Result and Err are set
	Result []byte
	Err    error

	entry  Entry
	forget string // the address whose seat it takes, if it is no command
	probe  uint64 // the first that began after it
	sent   bool
	index  uint64        // at which it was applied
	due    time.Duration // when to send it again, or to stop waiting for the other voter
}

// Read is a read that waits for its confirmation.
type Read struct {
	touches func(command []byte) bool
	round   uint64
}

// NewRead begins a read. touches says whether an uncommitted command matters to it. If that is nil, a majority must confirm.
func NewRead(touches func(command []byte) bool) *Read { return &Read{touches: touches} }

// Confirm reports whether the machine has every change that was made before the read's first Confirm.
// If not, call it again when Progress has changed. It needs a Flush only if it says so.
func (m *Member) Confirm(read *Read) (confirmed, flush bool) {
	if read.round != 0 && m.confirmed >= read.round || m.knowsAlone(read.touches) {
		return true, false
	}
	if read.round == 0 {
		read.round = m.asked + 1
	}
	flush = m.wanted < read.round
	m.wanted = max(m.wanted, read.round)
	return false, flush
}

// Progress changes whenever a read that was not confirmed may have become so.
func (m *Member) Progress() [3]uint64 { return [3]uint64{m.confirmed, m.state.Index, uint64(m.wakes)} }

// knowsAlone reports whether nothing is committed without this member, and no uncommitted entry matters to the reader.
func (m *Member) knowsAlone(touches func([]byte) bool) bool {
	if m.seated == nil {
		return m.withholding()
	}
	if m.state.lone() || m.config.Without.Confirming {
		return true
	}
	matters := func(e Entry) bool { return e.changesVoters() || e.isCommand() && touches(e.Command) }
	return touches != nil && m.inPair() && m.holdsSeat() && (m.config.Without.PendingCheck || !slices.ContainsFunc(m.uncommitted(), matters))
}

func (m *Member) inPair() bool { return m.state.Seats[m.id].Voter && len(m.state.voters()) == 2 }

func (m *Member) indexRead(read raft.ReadState) {
	if session, number := read.RequestCtx[:8], read.RequestCtx[8:]; binary.BigEndian.Uint64(session) == m.gate.Session {
		m.rounds = append(m.rounds, round{binary.BigEndian.Uint64(number), read.Index})
	}
}

func (m *Member) advanceReads() {
	m.rounds = slices.DeleteFunc(m.rounds, func(r round) bool {
		if r.index <= m.state.Index {
			m.confirmed = max(m.confirmed, r.number)
		}
		return r.number <= m.confirmed
	})
	if m.wanted > m.confirmed && m.leader != 0 && len(m.state.voters()) > 1 && (m.confirmed == m.asked || m.now >= m.roundDue) {
		m.asked, m.roundDue = m.asked+1, m.now+askAgain
		m.node.ReadIndex(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, m.gate.Session), m.asked))
	}
}

// Propose begins a change.
func (m *Member) Propose(command []byte) *Proposal {
	m.proposed++
	p := &Proposal{Done: make(chan struct{}), entry: Entry{Proposal: fmt.Sprint(m.run, "-", m.proposed), Command: command}, probe: m.probes + 1}
	m.proposals, m.probeDue = append(m.proposals, p), 0
	return p
}

// Forget begins to take the seat of the member at an address.
func (m *Member) Forget(addr string) (*Proposal, error) {
	if addr == "" || m.isSelf(addr) {
		return nil, fmt.Errorf("%q is the origin that was asked: stop it, and ask another", addr)
	}
	m.addLink(addr) // The log may spell the address in another way.
	p := m.Propose(nil)
	p.forget = addr
	return p, nil
}

// Abandon ends a proposal that is not done, and says in its Err whether it may still be made.
func (m *Member) Abandon(p *Proposal) {
	m.proposals = slices.DeleteFunc(m.proposals, func(other *Proposal) bool {
		if other == p {
			m.finish(p)
		}
		return other == p
	})
}

func (m *Member) finish(p *Proposal) {
	if p.index == 0 && p.sent {
		p.Err = fmt.Errorf("%w: %w", ErrUnknown, m.obstacle())
	} else if p.index == 0 {
		p.Err = m.NoMajority()
	}
	close(p.Done)
}

// restartRequests has everything asked again, of a new leader.
func (m *Member) restartRequests() {
	m.roundDue, m.probeDue = 0, 0
	for _, p := range m.proposals {
		if p.index == 0 {
			p.due = 0
		}
	}
}

func (m *Member) applied(entry Entry, result []byte) {
	for _, p := range m.proposals {
		if p.entry.Proposal == entry.Proposal && p.index == 0 {
			p.Result, p.index, p.due = result, m.state.Index, m.now+commitWait
		}
	}
}

// underWay reports whether a proposal is among the uncommitted entries. A committed one may be repeated,
// since a proposer that caught up by a snapshot has no other way to get a result.
func (m *Member) underWay(entry Entry) bool {
	return slices.ContainsFunc(m.uncommitted(), func(e Entry) bool { return e.Proposal == entry.Proposal && e.Term == m.log.Term })
}

func (m *Member) probed(from uint64, outcome probe) {
	if outcome.Session == m.gate.Session && outcome.Number >= m.outcomes[from].Number {
		m.outcomes[from] = outcome
	}
}

// advanceRequests sends a proposal to the leader only after a majority has saved something since it began.
// So a change that cannot be committed is refused, and does not wait in the log.
func (m *Member) advanceRequests() {
	m.advanceReads()
	m.proposals = slices.DeleteFunc(m.proposals, func(p *Proposal) bool {
		done := m.advanceProposal(p)
		if done {
			m.finish(p)
		}
		return done
	})
	if m.now >= m.probeDue && slices.ContainsFunc(m.proposals, func(p *Proposal) bool { return !p.sent }) {
		m.probes, m.probeDue = m.probes+1, m.now+askAgain
		for _, id := range m.state.voters() {
			m.send(id, note{Probe: &probe{Session: m.gate.Session, Number: m.probes}})
		}
	}
}

func (m *Member) advanceProposal(p *Proposal) (done bool) {
	saved := func(id uint64) bool { return m.outcomes[id].Number >= p.probe && m.outcomes[id].Failure == "" }
	maySave := func(id uint64) bool { return m.outcomes[id].Number < p.probe || saved(id) }
	switch {
	case p.index != 0:
		return m.leader != m.id || !m.inPair() || m.now >= p.due || m.state.majority(func(id uint64) bool {
			r := m.reportFrom(m.state.Seats[id].Addr)
			return id == m.id || r != nil && r.Head.Commit.Index >= p.index
		})
	case !p.sent && !m.state.majority(saved):
		return !m.state.majority(maySave)
	case !m.tried(p.forget) && m.seatOf(p.forget) == 0:
	case m.leader != 0 && m.now >= p.due && !m.underWay(p.entry):
		entry := p.entry
		entry.Term = m.log.Term
		if p.forget != "" {
			entry.Change = &SeatChange{ID: m.seatOf(p.forget), Forget: m.forgetting(p.forget)}
		}
		p.sent, p.due = true, m.now+2*askAgain
		m.send(m.leader, note{Propose: &entry})
	}
	return false
}
