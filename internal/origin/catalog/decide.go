package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"swarmboot/internal/platform/retry"
)

// ErrBusy means that another command is being decided. It is worth trying again at once.
var ErrBusy = errors.New("another command is changing the catalogue")

var errUntold = errors.New("the change is made, and will reach the other origins, but not all have it yet")

// Made reports whether a command that ended with err has changed the catalogue, if only on this origin so far.
func Made(err error) bool { return err == nil || errors.Is(err, errUntold) }

const (
	forgetAdvice = "`swarmboot forget` drops an origin that is gone for good"
	// secondChance is how long an origin waits for one that a command has given up on.
	secondChance = 300 * time.Millisecond
)

// Quorum says which origins an operator's command named, and how many it needs.
type Quorum struct {
	Runs map[string]string `json:"runs"`          // by address; empty for one that did not answer
	Min  int               `json:"min,omitempty"` // 0 = every member
	// Began, unless nil, is the deciding origin's Changes from just before a removal was ordered.
	Began *uint64 `json:"began,omitempty"`
}

// A meeting is one Sync with each member.
type meeting struct {
	runs   map[string]string // of those that answered, by address
	silent map[string]error
	damage string
	sound  bool                // another origin has no damage
	older  string              // the address of one that lacks some of these rules
	judges map[string][]string // by address: the runs that each has judged
}

// current fails if a member would not keep to the rules of a command.
func (m meeting) current(what string) error {
	if m.older != "" {
		return Outdated(m.older, what)
	}
	return nil
}

// judged fails if a member may yet find that another has lost its disk, and with it some hosts.
func (m meeting) judged() error {
	for _, judge := range sortedKeys(m.judges) {
		for _, addr := range sortedKeys(m.runs) {
			if !slices.Contains(m.judges[judge], m.runs[addr]) {
				return retry.Later(awaited{fmt.Errorf("origin %s has yet to reach %s", judge, cmp.Or(addr, "this one"))})
			}
		}
	}
	return nil
}

// awaited is a reason to try again at once, as for ErrBusy.
type awaited struct{ error }

func (awaited) Is(target error) bool { return target == ErrBusy }

// Outdated is the refusal of a command beside an origin that lacks some of the Rules.
func Outdated(addr, what string) error {
	return retry.Later(fmt.Errorf("upgrade origin %s first: its release cannot safely %s beside this one", addr, what))
}

// checkSilent fails if an origin that did not answer may come back with an earlier release. Only the original farm can have one.
// The caller holds mu.
func (r *Replica) checkSilent(m meeting, what string) error {
	for _, addr := range sortedKeys(m.silent) {
		if r.farm.ID.shares(originalFarm) && r.peers[addr].rules < Rules {
			return retry.Later(fmt.Errorf("origin %s must answer first: it may have yet to be upgraded, and could then not safely %s", addr, what))
		}
	}
	return nil
}

func (m meeting) has(run string) bool {
	return slices.Contains(slices.Collect(maps.Values(m.runs)), run)
}

// decide makes one change, in knowledge of all that the members have, and returns the runs that then have it.
// It raises a flag and then reads the others' flags, so of two origins that decide at once, at least one
// sees the other and backs off. change runs under mu.
func (r *Replica) decide(ctx context.Context, q Quorum, change func(meeting) (Facts, error)) (runs []string, err error) {
	if !r.deciding.CompareAndSwap(false, true) {
		return nil, retry.Later(ErrBusy)
	}
	defer r.deciding.Store(false)
	m, err := r.meet(ctx, q, true)
	if err != nil {
		return nil, err
	}
	r.found()
	r.settle(m)
	r.mu.RLock()
	facts, err := change(m)
	notices, tags := r.notices(facts), r.tags.last
	r.mu.RUnlock()
	if err != nil {
		return nil, err
	}
	err = r.giveNotice(ctx, m, notices, tags)
	if err == nil {
		err = r.commit(facts)
	}
	if err != nil && !errors.Is(err, ErrUnsynced) {
		r.adopt(withdrawal(notices.Names))
	}
	if err == nil && len(facts.Hosts) > 0 {
		err = r.Shelf.WithRoom(r.SaveHosts)
	}
	if err != nil {
		return nil, err
	}
	told := map[string]bool{r.Run: true}
	for _, addr := range r.Others() { // one may have rejoined since the meeting
		if m.silent[addr] == nil {
			reply, syncErr := r.Sync(ctx, addr)
			err = errors.Join(err, syncErr)
			if syncErr == nil {
				told[reply.Run] = true
			}
		}
	}
	if err != nil && (q.Min == 0 || len(told) < q.Min) {
		return sortedKeys(told), retry.Later(fmt.Errorf("%w: %w", errUntold, err))
	}
	return sortedKeys(told), nil
}

// settle draws the conclusions that have waited for a meeting.
func (r *Replica) settle(m meeting) {
	r.mu.RLock()
	conclusions := []Facts{r.ranking(m), r.lapsed(m), r.promotions(r.tags.rows)}
	r.mu.RUnlock()
	for _, facts := range conclusions {
		r.adopt(facts)
	}
}

// Check fails if a command would find too few origins.
func (r *Replica) Check(ctx context.Context, q Quorum) error {
	_, err := r.meet(ctx, q, false)
	return err
}

// meet syncs with every member, and checks that those who answer are enough for a command.
func (r *Replica) meet(ctx context.Context, q Quorum, deciding bool) (meeting, error) {
	m := meeting{runs: map[string]string{"": r.Run}, silent: map[string]error{}, judges: map[string][]string{}, damage: r.damage()}
	for {
		// An exchange may bring more members.
		addresses := slices.DeleteFunc(r.Others(), func(addr string) bool { return m.runs[addr] != "" || m.silent[addr] != nil })
		if len(addresses) == 0 {
			return m, cmp.Or(r.checkPeers(q), r.checkNamed(q, m), r.enough(q, m))
		}
		for _, addr := range addresses {
			reply, err := r.summon(ctx, q, addr)
			if err == nil && reply.Rules < Rules {
				m.older = addr
			}
			if len(reply.Judged) > 0 {
				m.judges[addr] = reply.Judged
			}
			switch {
			case q.Min > 0 && errors.As(err, new(saveError)): // it would decide without what the other has
				return m, err
			case err != nil:
				m.silent[addr] = err
			case reply.Peerless && reply.Run != r.Run && len(r.Peers) > 0:
				return m, needsPeers("origin " + addr)
			case deciding && reply.Deciding && reply.Run != r.Run:
				return m, retry.Later(ErrBusy)
			case reply.Damage != "":
				m.runs[addr], m.damage = reply.Run, fmt.Sprintf("on origin %s, %s", addr, reply.Damage)
			default:
				m.runs[addr], m.sound = reply.Run, m.sound || reply.Run != r.Run
			}
		}
	}
}

// summon is Sync, without a second long wait for an origin that did not answer the command.
func (r *Replica) summon(ctx context.Context, q Quorum, addr string) (Exchange, error) {
	if q.Min > 0 && slices.Contains(slices.Collect(maps.Values(q.Runs)), "") && q.Runs[addr] == "" {
		r.mu.RLock()
		err := r.failing[addr]
		r.mu.RUnlock()
		if err != nil {
			return Exchange{}, err
		}
		var cancel func()
		ctx, cancel = context.WithTimeout(ctx, secondChance)
		defer cancel()
	}
	return r.Sync(ctx, addr)
}

// Balanced is the error for an address that leads now to one origin and now to another.
func Balanced(addr string) error {
	return retry.Later(fmt.Errorf("more than one origin has answered at %s; a load balancer in front of origins is not supported", addr))
}

// enough checks a meeting against a command's quorum.
func (r *Replica) enough(q Quorum, m meeting) error {
	if r.Solitary() {
		if err := r.Refusal(); err != nil {
			return err
		}
	}
	var silence error
	for _, addr := range sortedKeys(m.silent) {
		silence = errors.Join(silence, m.silent[addr])
	}
	if q.Min == 0 {
		if silence != nil {
			return retry.Later(fmt.Errorf("it needs every origin (%s): %w", forgetAdvice, silence))
		}
		if unmet := r.Unmet(); len(unmet) > 0 {
			return retry.Later(fmt.Errorf("origin %s has yet to take it back", unmet[0]))
		}
		named := meeting{runs: q.Runs}
		for _, addr := range sortedKeys(m.runs) {
			if addr != "" && !named.has(m.runs[addr]) {
				return fmt.Errorf("the farm also has the origin %s: name every origin by an address of its own, with no load balancer", addr)
			}
		}
		return nil
	}
	r.mu.RLock()
	defer r.mu.RUnlock()
	unmet := r.unmet()
	if len(r.others()) == 0 { // this disk may be empty, and the command knows better
		unmet = slices.DeleteFunc(sortedKeys(q.Runs), func(addr string) bool { return q.Runs[addr] != "" || r.retired(addr) })
	}
	if len(unmet) > 0 {
		return unmetError(unmet)
	}
	if met := len(slices.Compact(slices.Sorted(maps.Values(m.runs)))); met < q.Min {
		return retry.Later(errors.Join(fmt.Errorf("it reaches %d origins, and needs %d", met, q.Min), silence))
	}
	return nil
}
