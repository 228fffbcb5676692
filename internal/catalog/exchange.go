package catalog

import (
	"context"
	"slices"
)

// Exchange carries changes from one origin to another, and back.
type Exchange struct {
	Facts
	// In a request: the run that the caller takes the other for, and the last change that it has of that run.
	// In a reply: the run that answers, and its last change.
	Run    string `json:"run"`
	Change uint64 `json:"change"`
	// A reply also says:
	Deciding bool   `json:"deciding,omitempty"`
	Damage   string `json:"damage,omitempty"`
}

// peer is where the exchanges with an address stand.
type peer struct {
	run       string
	got, sent uint64 // the last change of each side that the other has
}

func (r *Replica) since(change uint64) Exchange {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return Exchange{Run: r.Run, Change: r.changes,
		Facts: Facts{r.names.since(change), r.tags.since(change), r.members.since(change), r.hosts.since(change)}}
}

// Serve takes in another origin's changes, and returns those that it lacks.
func (r *Replica) Serve(request Exchange) (Exchange, error) {
	if err := r.commit(request.Facts); err != nil {
		return Exchange{}, err
	}
	if request.Run != r.Run {
		request.Change = 0
	}
	deciding := r.deciding.Load() // read first: a decision that has ended by then is among the facts
	reply := r.since(request.Change)
	reply.Deciding, reply.Damage = deciding, r.damage()
	return reply, nil
}

// Sync returns once the origin at an address has all that this one had, and this one all that it has.
// Its last reply comes back without the facts.
func (r *Replica) Sync(ctx context.Context, addr string) (_ Exchange, err error) {
	r.mu.RLock()
	p := r.peers[addr]
	r.mu.RUnlock()
	defer func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.failing[addr] = err
	}()
	for range 3 {
		own := r.since(p.sent)
		reply, err := r.Call(ctx, addr, Exchange{Facts: own.Facts, Run: p.run, Change: p.got})
		if err == nil {
			err = r.commit(reply.Facts)
		}
		if err != nil {
			return Exchange{}, err
		}
		whole := reply.Run == p.run || p.sent == 0 // a new run may have an old disk, and is told everything
		if p = (peer{run: reply.Run, got: reply.Change}); whole {
			p.sent, reply.Facts = own.Change, Facts{}
			r.mu.Lock()
			r.peers[addr] = p
			r.mu.Unlock()
			return reply, r.rejoin()
		}
	}
	return Exchange{}, Balanced(addr)
}

// rejoin undoes the forgetting of this origin: hosts may use it, so the others must wait for it again.
func (r *Replica) rejoin() error {
	back := map[string]Member{}
	r.mu.RLock()
	for addr, p := range r.peers {
		if member := r.members.rows[addr]; p.run == r.Run && member.forgotten() {
			back[addr] = member + 1
		}
	}
	r.mu.RUnlock()
	return r.commit(Facts{Members: back})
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
		return r.members.rows[addr].forgotten() || r.peers[addr].run == r.Run
	})
}

// Others lists the addresses to keep in step with. One may turn out to be this origin's own.
func (r *Replica) Others() []string {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.others()
}

// Addresses is Others with the forgotten ones, each worth one try: it may be this origin's.
func (r *Replica) Addresses() []string {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.addresses()
}

// Unmet lists the members that have not answered since the start. Until they have, this disk may be old.
func (r *Replica) Unmet() []string {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.unmet()
}

func (r *Replica) unmet() []string {
	return slices.DeleteFunc(r.others(), func(addr string) bool { return r.peers[addr].run != "" })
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
