package history

import (
	"context"
	"fmt"
	"slices"
	"time"

	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/raftlog"
	"swarmboot/internal/platform/vfs"
	"swarmboot/test/poll"
)

// loggedRun returns the latest run of a member that the log in this machine's folder has, and whether that log gives it a vote.
func (m *machine) loggedRun(member *machine) (run string, votes bool) {
	saved := catalog.New(time.Now)
	seats, _, err := raftlog.Load(vfs.OS, m.Data, saved)
	if err != nil { // it has no sound log yet
		return "", false
	}
	return saved.Summary().Members[member.Addr].Run, slices.Contains(seats, raftlog.Seat{Addr: member.Addr, Voter: true})
}

// noteRuns comes before a member starts, so that its new run can be told from those that it may copy from a log.
func (m *machine) noteRuns() {
	for _, holder := range m.farm.members() {
		run, _ := holder.loggedRun(m)
		m.runs = append(m.runs, run)
	}
}

// awaitServing waits until a host has joined the swarm, or a member has caught up, has a vote, and has saved that.
func (m *machine) awaitServing() error {
	ctx, cancel := context.WithTimeout(context.Background(), timeout())
	defer cancel()
	if m.isHost() {
		return m.Only().Await(ctx, 1)
	}
	if !(poll.Wait{Limit: timeout(), Every: 50 * time.Millisecond}).Holds(func() bool {
		run, votes := m.loggedRun(m)
		return votes && run != "" && !slices.Contains(m.runs, run)
	}) {
		return fmt.Errorf("%s did not catch up after its start", m.Name)
	}
	m.noteServing(m.farm.now())
	return nil
}

// lacksVote reports whether any member's saved log denies this one a vote.
func (m *machine) lacksVote() bool {
	return slices.ContainsFunc(m.farm.members(), func(holder *machine) bool { _, votes := holder.loggedRun(m); return !votes })
}

// awaitLossOfVote keeps a silent member from losing its vote just after its fault has ended, which the record would not show.
// Two votes always remain, so it may keep its own.
func (m *machine) awaitLossOfVote() {
	if len(m.farm.members()) > 2 {
		poll.Wait{Limit: 5 * time.Second, Every: 50 * time.Millisecond}.Holds(m.lacksVote)
	}
}

// awaitVote waits until every member's saved log gives this one a vote.
func (m *machine) awaitVote() error {
	if !closely().Holds(func() bool { return !m.lacksVote() }) {
		return fmt.Errorf("%s did not get its vote back", m.Name)
	}
	return nil
}
