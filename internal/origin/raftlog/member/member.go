// Package member is one member of the farm's log, as a state machine that does no I/O and reads no clock.
// Package raftlog, which gives it a disk, a network and time, explains its states and invariants.
package member

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	wakingTick = 10 * time.Millisecond
	raftTick   = 50 * time.Millisecond
)

// Config describes a member. See raftlog.Config for the fields that both have.
type Config struct {
	Peers      []string
	Machine    Machine
	Format     int
	Holder     Holder
	NewMachine func() Machine
	Freeze     func() (snapshot func() []byte)
	Shown      func(mark string)
	Seed       func() []byte
	Found      func(previous []byte, seeds map[string][]byte) ([]byte, error)
	Outvoted   func(snapshot []byte) ([]byte, error)
	Inherit    func(own, outranked []byte, forgotten func(addr string) bool) ([]byte, error)
	Logger     *slog.Logger
	Rand       *rand.Rand
	Now        func() time.Time // only dates a Backup

	Tail    int           // how many entries lie between two snapshots
	Timeout time.Duration // how long a member may be silent, or unable to save, and keep its seat
	Without Without
}

// Without switches rules off. Each is needed for safety, so only the tests that show this set one; see journal/council.md.
type Without struct {
	Waking, EveryVoter, SpentVote, Fencing, Confirming, PendingCheck, Saving, Holders bool
}

// Member is one run of an origin or witness. It is not safe for concurrent use. Call Flush after any other method that changes it.
type Member struct {
	config Config
	run    string
	seed   []byte
	now    time.Duration

	log      Log    // as it is in memory, which may be ahead of the disk
	state    State  // what has been applied to the machine
	nextBase frozen // the snapshot that the next compaction makes the base
	damage   error  // why the disk's log could not be read, until another replaces it
	backup   Backup // that the log has come from
	// startedAlone is set from a start on a lone origin's log until the operator forces an epoch.
	startedAlone bool
	startedBlank bool // see Status
	emptied      bool // see Log

	network
	identity
	waking
	saves
	requests
	*seated // nil while it wakes
}

// Start begins a run on what the disk holds. If that was unreadable, the log is empty and damage says why.
func Start(config Config, saved Log, damage error) (*Member, error) {
	m := &Member{config: config, run: fmt.Sprintf("%016x", config.Rand.Uint64()), damage: damage, startedBlank: !saved.exists()}
	m.peers, m.links, m.admitted = slices.Clone(config.Peers), map[string]*link{}, map[string]string{}
	m.claim.Holder = config.Holder
	if saved.exists() {
		if err := m.take(saved); err != nil {
			return nil, err
		}
	}
	m.startedAlone, m.backup = m.state.lone(), saved.Backup
	m.emptied = m.startedBlank || saved.Emptied
	if config.Seed != nil {
		m.seed = config.Seed()
	}
	m.sleep()
	return m, nil
}

// Work is what a member wants done. Each call must be answered with Replied, and a save with Saved.
type Work struct {
	Calls []*Request
	Save  *Log
	// SetAside are the logs with changes that Save lacks. They must be kept elsewhere before it is written.
	SetAside []Log
}

// Flush acts on all that has happened since the last one.
func (m *Member) Flush() Work {
	m.chooseAddrs()
	m.considerBackup()
	m.considerLogs()
	for m.seated != nil {
		m.advanceRequests()
		m.spendWord()
		m.lead()
		if !m.node.HasReady() {
			m.compact()
			break
		}
		m.handleReady()
		if m.seated != nil && (m.state.unseated(m.id) || !m.mayHold(m.id, m.claim)) {
			m.sleep()
		}
	}
	if m.seated != nil && len(m.state.voters()) == 1 && !m.state.lone() {
		m.found(nil, nil)
		return m.Flush()
	}
	return Work{Calls: m.dueCalls(), Save: m.dueSave(), SetAside: m.displaced}
}

// Interval is the time from now to the next Tick.
func (m *Member) Interval() time.Duration {
	if m.seated == nil {
		return wakingTick
	}
	return raftTick
}

// Tick passes one Interval. Time in which the process did not run is not counted.
func (m *Member) Tick() {
	m.now += m.Interval()
	if m.seated != nil {
		m.tickRaft()
	}
}

// take replaces the log, and the machine's state with it.
func (m *Member) take(log Log) error {
	state, err := log.replay(m.config.Machine)
	if err != nil {
		return fmt.Errorf("cannot read the state in the log: %w", err)
	}
	log.Commit, log.Entries = state.Index, slices.Clip(log.Entries)
	m.log, m.state, m.nextBase, m.damage = log, state, frozen{}, nil
	return nil
}

// commitTo applies the entries up to an index.
func (m *Member) commitTo(index uint64) {
	for m.state.Index < index {
		entry := m.uncommitted()[0]
		result := m.state.apply(entry, m.config.Machine)
		m.log.Commit = m.state.Index
		m.changed(false)
		m.applied(entry, result)
		if m.seated != nil && entry.Change != nil {
			m.applySeatChange(entry.Change)
		}
	}
}

func (m *Member) uncommitted() []Entry { return m.log.after(m.state.Index) }

// Pending returns the commands in the log that are not known to be committed.
func (m *Member) Pending() [][]byte { return commands(m.uncommitted()) }

// snapshot returns the applied state, with the machine's.
func (m *Member) snapshot() State {
	state := m.state
	state.Machine = m.config.Machine.Snapshot()
	return state
}

// frozen is a snapshot whose machine may have yet to be encoded.
type frozen struct {
	State
	machine func() []byte // nil if State has it
}

// freeze is snapshot that leaves the encoding for later, since every lookup would wait for it.
func (m *Member) freeze() frozen {
	if m.config.Freeze == nil {
		return frozen{State: m.snapshot()}
	}
	return frozen{m.state, m.config.Freeze()}
}

func (f frozen) thaw() State {
	if f.machine != nil {
		f.Machine = f.machine()
	}
	return f.State
}

// compact folds applied entries into the base once they are many or large, since each save writes them all.
// It keeps those since its last snapshot, so that a member which is a little behind needs none.
func (m *Member) compact() {
	const maxBytes = 128 << 10
	since := m.log.Base.Index
	if m.log.has(m.nextBase.State) {
		since = m.nextBase.Index
	}
	applied := m.log.after(since)[:m.state.Index-since]
	due := len(applied) > m.config.Tail || commandBytes(applied) > maxBytes
	// A burst leaves large entries, which must not be written again with each of the small ones that follow.
	burdened := len(applied) > m.config.Tail/16 && commandBytes(m.log.Entries[:since-m.log.Base.Index]) > maxBytes
	if (due || burdened) && m.log.Rebase(m.nextBase.thaw()) {
		m.changed(false)
	}
	if due {
		m.nextBase = m.freeze()
	}
}

func commandBytes(entries []Entry) (bytes int) {
	for _, entry := range entries {
		bytes += len(entry.Command)
	}
	return bytes
}

func (m *Member) head() head {
	changes := m.config.Machine.Changes()
	h := head{
		Era: m.state.Era, Term: m.log.Term, Last: m.log.at(m.log.lastIndex()), Commit: m.state.Point, Chain: m.state.Chain,
		Commands: m.state.Commands, Changes: changes,
		Lone: m.state.lone(), Blank: m.log.exists() && changes == 0 && !slices.ContainsFunc(m.uncommitted(), Entry.isCommand),
	}
	if h.exists() {
		h.Mark, h.Pardons = m.config.Machine.Mark(), m.config.Machine.Pardons()
	}
	return h
}

func (m *Member) report() report {
	r := report{Run: m.run, Format: m.config.Format, Gate: m.gate, Addrs: m.addrs, Head: m.head(), Saved: m.durable >= m.needed, Damaged: m.damage != nil}
	r.Backup, r.Emptied, r.claim = m.Backup(), m.emptied, m.claim
	if err := m.diskTrouble(); err != nil {
		r.Disk = err.Error()
	}
	if m.failure != nil {
		r.Failure = m.failure.Error()
	}
	if m.seated != nil {
		r.ID = m.id
	} else {
		r.WantsSeat, r.Missing = m.wantsSeat(), m.missingPeers()
	}
	return r
}
