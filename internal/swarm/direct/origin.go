package direct

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/platform/retry"
	"swarmboot/internal/swarm/link"
	"swarmboot/internal/swarm/wire"
)

// origin is one attempt at a link. The source's lock guards its requests.
type origin struct {
	addr     string
	caller   *link.Caller
	drop     context.CancelCauseFunc
	owed     progress
	requests map[piece.Name]request
	stirred  time.Time     // when it last answered, or began to owe
	took     time.Duration // for its last answer
}

type request struct {
	at      time.Time
	answers chan<- answer // has room for one from each origin
}

// answer ends a request.
type answer struct {
	from   *origin
	stored []byte // unverified, or nil for a refusal
	cutOff bool   // the link went down
}

// ask takes over any request for the piece that an earlier fetch has left open.
func (o *origin) ask(ref piece.Ref, urgency piece.Urgency, answers chan<- answer) {
	if len(o.requests) == 0 {
		o.stirred = time.Now()
	}
	_, open := o.requests[ref.Name]
	o.requests[ref.Name] = request{time.Now(), answers}
	if !open {
		o.owed.ask()
		o.caller.Send(&wire.Message{Kind: wire.Ask, Name: ref.Name, Size: ref.Size, Urgency: urgency, Mode: wire.Insist})
	}
}

func (o *origin) silent() bool { return len(o.requests) > 0 && time.Since(o.stirred) >= hedgeAfter }

// prompt is false of every busy origin if the reader's own link is slow, where a second request would only add to the load.
func (o *origin) prompt() bool {
	return len(o.requests) == 0 || !o.silent() && o.took > 0 && o.took < hedgeAfter
}

// outruns reports whether it is prompt, and could have answered three times while all the others have been silent.
// If the reader's own link is slow, an idle origin's last answer was slow too, so it is not asked for a second copy.
func (o *origin) outruns(others []*origin) bool {
	return o.prompt() && !slices.ContainsFunc(others, func(other *origin) bool {
		return !other.silent() || time.Since(other.stirred) < 3*o.took
	})
}

// before reports whether it is the better of two to ask.
func (o *origin) before(other *origin) bool {
	if o.prompt() && other.silent() || o.silent() && other.prompt() {
		return other.silent()
	}
	return o.owed.open < other.owed.open
}

// keepLinked dials an origin again and again, until the source ends. It logs each outage once.
func (s *Source) keepLinked(addr string) {
	fresh := retry.Backoff{Pause: 100 * time.Millisecond, Max: 5 * time.Second}
	for backoff := fresh; ; {
		served, err := s.runLink(addr)
		if s.life.Err() != nil {
			return
		}
		if served || backoff == fresh {
			s.config.Log.Warn("doing without an origin for now", "origin", addr, "err", err)
			backoff = fresh
		}
		if !retry.Sleep(s.life, backoff.Next()) {
			return
		}
	}
}

// runLink returns once the link is down, and reports whether it answered any request.
func (s *Source) runLink(addr string) (served bool, err error) {
	ctx, drop := context.WithCancelCause(s.life)
	defer drop(nil)
	o := &origin{addr: addr, caller: link.NewCaller(), drop: drop, requests: map[piece.Name]request{}}
	err = o.caller.Run(ctx, "", addr, s.config.Keys, s.tls, func(m *wire.Message) {
		s.mu.Lock()
		defer s.mu.Unlock()
		switch asked, open := o.requests[m.Name]; {
		case m.Kind == wire.Hello:
			s.links[addr] = o
			close(s.changed)
			s.changed = make(chan struct{})
		case open && (m.Kind == wire.Piece || m.Kind == wire.Refuse):
			delete(o.requests, m.Name)
			o.owed.answer()
			served, o.stirred, o.took = true, time.Now(), time.Since(asked.at)
			asked.answers <- answer{from: o, stored: m.Data}
		}
	})
	err = cmp.Or(context.Cause(ctx), s.config.Keys.Explain(err))
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.links, addr)
	for _, asked := range o.requests {
		asked.answers <- answer{from: o, cutOff: true}
	}
	s.failure = fmt.Errorf("origin %s: %w", addr, err)
	return served, err
}
