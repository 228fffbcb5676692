package catalog

import (
	"context"
	"errors"
	"maps"
	"slices"
	"syscall"
	"time"

	"swarmboot/internal/platform/retry"
)

// Rules counts the changes to what an origin must keep to. Those that say 0 know no notices and no unfinished commits.
const Rules = 1

// Exchange carries changes from one origin to another, and back.
type Exchange struct {
	Facts
	// In a request: the run that the caller takes the other for, and the last change that it has of that run.
	// In a reply: the run that answers, and its last change.
	Run    string `json:"run"`
	Change uint64 `json:"change"`
	From   string `json:"from,omitempty"` // in a request: the caller's run
	// Gone has the origins that were forgotten while the sender, or one that told it, was running.
	Gone    map[string]Member `json:"gone,omitempty"`
	Rules   int               `json:"rules,omitempty"`
	Freeing bool              `json:"freeing,omitempty"` // in a request: see Replica.Freeing
	// A reply also says:
	Stranger bool      `json:"stranger,omitempty"` // the caller may be a forgotten origin, which commands do not wait for
	Judged   []string  `json:"judged,omitempty"`   // see judgedRuns; an earlier release lists none
	Deciding bool      `json:"deciding,omitempty"`
	Damage   string    `json:"damage,omitempty"`
	Peerless bool      `json:"peerless,omitempty"` // it has no Peers
	Count    int       `json:"count,omitempty"`    // how many names it has, removed ones too
	Opened   int       `json:"opened,omitempty"`   // how many it started with
	Starts   []Start   `json:"starts,omitempty"`   // as on its disk
	Clock    time.Time `json:"clock,omitzero"`     // see confirmedBy
}

// peer is where the exchanges with an address stand.
type peer struct {
	run       string
	got, sent uint64 // the last change of each side that the other has
	former    string // the run that it has replaced
	shuns     bool   // it last took this origin for a stranger
	rules     int    // that it keeps to
}

func (r *Replica) since(change uint64) Exchange {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return Exchange{Run: r.Run, Change: r.changes, Gone: r.gone, Count: len(r.names.rows), Opened: r.opened, Starts: r.starts, Clock: r.Now().UTC(),
		Facts: Facts{r.farm, r.names.since(change), r.tags.since(change), r.members.since(change), r.hosts.since(change)}}
}

// withhold leaves out the unfinished commits for an origin with older rules, which would offer them. It reports whether there were any.
func (f Facts) withhold(rules int) bool {
	before := len(f.Names)
	maps.DeleteFunc(f.Names, func(_ string, name Name) bool { return name.Unfinished && rules < Rules })
	return len(f.Names) < before
}

// Serve takes in another origin's changes, and returns those that it lacks.
func (r *Replica) Serve(request Exchange) (Exchange, error) {
	if r.replaced(request.From) {
		return Exchange{}, retry.Later(errors.New("another process has answered at the caller's address since"))
	}
	if request.Freeing || request.Rules < Rules { // an earlier release does not say
		defer r.Freeing()()
	}
	if err := r.takeIn(request.Facts); err != nil {
		return Exchange{}, err
	}
	r.vouch(request.Gone)
	_ = r.saveReleases() // the caller may be about to free what they cover
	if request.Run != r.Run {
		request.Change = 0
	}
	r.mu.Lock()
	if request.From != "" && request.From != r.Run && (request.Run == "" || request.Run == r.Run) { // an earlier run would be sent only what it lacked
		r.briefed = true
	}
	stranger := r.isStranger(request.From)
	if stranger {
		r.stranger = request.From
	}
	r.mu.Unlock()
	deciding, judged := r.deciding.Load(), r.judgedRuns() // read first: what came of each by then is among the facts
	reply := r.since(request.Change)
	reply.Stranger, reply.Deciding, reply.Damage, reply.Rules = stranger, deciding, r.damage(), Rules
	reply.withhold(request.Rules)
	reply.Peerless, reply.Judged = len(r.Peers) == 0, judged
	return reply, nil
}

// takeIn commits another origin's facts, unless they are of another farm.
func (r *Replica) takeIn(f Facts) error {
	r.mu.RLock()
	newcomer := f.Farm.Founded && !r.farm.ID.shares(f.Farm.ID) // its empty disk may replace one that was lost
	r.mu.RUnlock()
	if err := r.enter(f.Farm); err != nil {
		return err
	}
	f.Farm = Farm{}
	r.allowForForgotten(f)
	err := r.commit(f)
	if newcomer {
		r.widenHorizons()
	}
	return err
}

// replaced reports whether a run has given way to another. Its disk may have gone with it, so a late message
// could contradict what has been decided since.
func (r *Replica) replaced(run string) bool {
	r.mu.RLock()
	defer r.mu.RUnlock()
	peers := slices.Collect(maps.Values(r.peers))
	return run != "" && run != r.Run && slices.ContainsFunc(peers, func(p peer) bool { return p.former == run }) &&
		!slices.ContainsFunc(peers, func(p peer) bool { return p.run == run })
}

// peerAt returns where the exchanges with an address stand.
func (r *Replica) peerAt(addr string) peer {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.peers[addr]
}

// Sync returns once the origin at an address has all that this one had, and this one all that it has.
// Its last reply comes back without the facts.
func (r *Replica) Sync(ctx context.Context, addr string) (_ Exchange, err error) {
	r.mu.RLock()
	p, member := r.peers[addr], r.members.rows[addr]
	r.mu.RUnlock()
	defer func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.failing[addr] = err
		r.noteFarm(addr, err)
		if errors.Is(err, syscall.ECONNREFUSED) {
			r.noteClosed(addr)
		}
	}()
	for range 3 {
		own, before := r.since(p.sent), r.peerAt(addr).run
		withheld := own.withhold(p.rules)
		reply, err := r.Call(ctx, addr, Exchange{Facts: own.Facts, Run: p.run, Change: p.got, From: r.Run, Gone: own.Gone,
			Rules: Rules, Freeing: r.freeing.Load() > 0})
		if now := r.peerAt(addr); err == nil && now.run != before && now.run != reply.Run { // a late word from a run that is replaced
			p = now
			continue
		} else if err == nil {
			err = r.takeIn(reply.Facts)
		}
		if err != nil {
			return Exchange{}, err
		}
		r.vouch(reply.Gone)
		whole := reply.Run == p.run || p.sent == 0 // a new run may have an old disk, and is told everything
		r.noteReply(addr, reply)
		whole = whole && (!withheld || reply.Rules < Rules)
		p = (peer{run: reply.Run, got: reply.Change, shuns: reply.Stranger, rules: reply.Rules})
		if whole {
			p.sent, reply.Facts = own.Change, Facts{}
			r.mu.Lock()
			if last := r.peers[addr]; last.run == p.run {
				p.former = last.former
			} else if p.run != r.Run {
				p.former = last.run
			}
			r.peers[addr] = p
			r.mu.Unlock()
			if member.forgotten() { // hosts may use it, so commands must wait for it again
				err = r.commit(Facts{Members: map[string]Member{addr: member + 1}})
			}
			r.foundOnImages()
			return reply, err
		}
	}
	return Exchange{}, Balanced(addr)
}
