package direct

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/platform/retry"
	"swarmboot/internal/swarm/link"
	"swarmboot/internal/swarm/wire"
)

// origin is one attempt at a link. The source's lock guards its requests.
type origin struct {
	addr    string
	caller  *link.Caller
	drop    context.CancelCauseFunc
	owed    progress
	answers map[piece.Name]chan []byte // each gets the unverified bytes, or nil for a refusal, or is closed with the link
}

func (o *origin) ask(ref piece.Ref, urgency piece.Urgency) <-chan []byte {
	answer := make(chan []byte, 1)
	o.answers[ref.Name] = answer
	o.owed.ask()
	o.caller.Send(&wire.Message{Kind: wire.Ask, Name: ref.Name, Size: ref.Size, Urgency: urgency, Mode: wire.Insist})
	return answer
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
	o := &origin{addr: addr, caller: link.NewCaller(), drop: drop, answers: map[piece.Name]chan []byte{}}
	err = o.caller.Run(ctx, "", addr, s.config.Keys, s.tls, func(m *wire.Message) {
		s.mu.Lock()
		defer s.mu.Unlock()
		switch answer := o.answers[m.Name]; {
		case m.Kind == wire.Hello:
			s.links[addr] = o
			close(s.changed)
			s.changed = make(chan struct{})
		case answer != nil && (m.Kind == wire.Piece || m.Kind == wire.Refuse):
			delete(o.answers, m.Name)
			o.owed.answer()
			served = true
			answer <- m.Data
		}
	})
	err = cmp.Or(context.Cause(ctx), s.config.Keys.Explain(err))
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.links, addr)
	for _, answer := range o.answers {
		close(answer)
	}
	s.failure = fmt.Errorf("origin %s: %w", addr, err)
	return served, err
}
