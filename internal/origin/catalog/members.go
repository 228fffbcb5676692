package catalog

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"swarmboot/internal/platform/retry"
)

// retired reports whether commands do without the origin at an address. A disk may be from before that origin's return,
// so while Peers lists it, only a word that has been in some origin's memory ever since counts. The caller holds mu.
func (r *Replica) retired(addr string) bool {
	member := r.members.rows[addr]
	return member.forgotten() && (len(r.Peers) == 0 || r.gone[addr] == member)
}

// vouch takes in the word that some origins are forgotten.
func (r *Replica) vouch(gone map[string]Member) {
	r.mu.Lock()
	defer r.mu.Unlock()
	all := maps.Clone(gone)
	if all == nil {
		return
	}
	for addr, member := range r.gone {
		all[addr] = all[addr].join(member)
	}
	r.gone = all
}

// ForgetOrigin stops waiting for a member that does not answer, and reports whether the address was a member's.
func (r *Replica) ForgetOrigin(ctx context.Context, addr string) (bool, error) {
	r.mu.RLock()
	known, retired, member := slices.Contains(r.addresses(), addr), r.retired(addr), r.members.rows[addr]|1
	r.mu.RUnlock()
	if !known || retired {
		return known, nil
	}
	switch _, err := r.Sync(ctx, addr); {
	case err == nil:
		return true, fmt.Errorf("origin %s is running; stop it first", addr)
	case ctx.Err() != nil:
		return true, ctx.Err()
	case !errors.Is(err, ErrSilent):
		return true, fmt.Errorf("origin %s may be running; stop it first, or take it out of --peers: %w", addr, err)
	}
	r.allowForLoss(addr)              // even after a watch: no clock can confirm one, since the operator's may have stood still with this one
	_ = r.Shelf.WithRoom(r.SaveHosts) // if the disk takes no write, the commit says so
	if err := r.commit(Facts{Members: map[string]Member{addr: member}}); err != nil {
		return true, err
	}
	r.vouch(map[string]Member{addr: member})
	return true, nil
}

// ErrSilent marks the failure of a call that nothing answered.
var ErrSilent = errors.New("no answer")

// needsPeers is the refusal of a change by a farm in which an origin lacks --peers. On an empty disk, that one would take
// itself for a new farm.
func needsPeers(who string) error {
	return fmt.Errorf("a farm of several origins takes changes only when each has --peers, and %s has none: "+
		"restart it with every origin's address there, or with its own if it is the only one left", who)
}

// checkPeers fails if this origin has no Peers, and knows that it is one of several.
func (r *Replica) checkPeers(q Quorum) error {
	r.mu.RLock()
	defer r.mu.RUnlock()
	if len(r.Peers) > 0 {
		return nil
	}
	named := slices.ContainsFunc(sortedKeys(q.Runs), func(addr string) bool { return q.Runs[addr] != r.Run })
	listed := slices.ContainsFunc(r.addresses(), func(addr string) bool { return r.peers[addr].run != r.Run })
	if named || listed || r.briefed || len(r.contacts) > 0 {
		return needsPeers("this one")
	}
	return nil
}

// checkNamed fails if a command has reached an origin that the meeting has not.
func (r *Replica) checkNamed(q Quorum, m meeting) error {
	named := sortedKeys(q.Runs)
	stranger := slices.IndexFunc(named, func(addr string) bool {
		return q.Runs[addr] != "" && !m.has(q.Runs[addr]) && !errors.Is(m.silent[addr], ErrUnfit)
	})
	if stranger < 0 || len(m.silent) > 0 && q.Min == 0 {
		return nil
	}
	switch addr := named[stranger]; {
	case m.runs[addr] != "" || m.silent[addr] != nil:
		return errors.Join(m.silent[addr], retry.Later(fmt.Errorf("origin %s has just restarted, or cannot be reached from here", addr)))
	case !slices.Contains(r.Peers, addr) && len(m.silent) == 0:
		return fmt.Errorf("origin %s is not among its --peers", addr)
	default:
		return retry.Later(fmt.Errorf("origin %s has yet to rejoin the farm", addr))
	}
}

// isStranger reports whether a run may be that of a forgotten origin. The caller holds mu.
func (r *Replica) isStranger(run string) bool {
	return run != "" && run != r.Run && slices.ContainsFunc(r.addresses(), r.retired) &&
		!slices.ContainsFunc(r.others(), func(addr string) bool { return r.peers[addr].run == run })
}

// addresses lists every origin's, forgotten or not. The caller holds mu.
func (r *Replica) addresses() []string {
	if len(r.Peers) > 0 {
		return slices.Compact(slices.Sorted(slices.Values(r.Peers)))
	}
	return sortedKeys(r.members.rows)
}

// others lists the members that are not known to be this origin. The caller holds mu.
func (r *Replica) others() []string {
	return slices.DeleteFunc(r.addresses(), func(addr string) bool {
		return r.retired(addr) || r.peers[addr].run == r.Run
	})
}

// Others lists the addresses to keep in step with. One may turn out to be this origin's own.
func (r *Replica) Others() []string {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.others()
}

// Sought is Others and, once a stranger has called, the forgotten addresses: one that answers is a member again.
func (r *Replica) Sought() []string {
	r.mu.RLock()
	defer r.mu.RUnlock()
	if r.isStranger(r.stranger) {
		return r.addresses()
	}
	return r.others()
}

// Unmet lists the members that have not answered since the start, or that do not count this origin. Until they have, this disk may be old.
func (r *Replica) Unmet() []string {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.unmet()
}

func (r *Replica) unmet() []string {
	return slices.DeleteFunc(r.others(), func(addr string) bool { return r.peers[addr].run != "" && !r.peers[addr].shuns })
}

// Origins counts the members, this one included.
func (r *Replica) Origins() int {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.origins()
}

func (r *Replica) origins() int {
	runs := map[string]bool{r.Run: true}
	for _, addr := range r.others() {
		if run := r.peers[addr].run; run != "" {
			addr = run
		}
		runs[addr] = true
	}
	return len(runs)
}
