// Package direct reads pieces straight from the origins, for a program that is not a host.
// It is in no roster, gives no address, and serves nobody.
//
// Each origin has at most one link. A link is down, then up from the origin's greeting, and down again when it breaks
// or stalls; its open requests then go to the other origins, and it is dialled anew.
// Long before that, a piece that only silent origins owe is also asked of a prompt one.
package direct

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/platform/retry"
	"swarmboot/internal/swarm/wire"
)

// ErrNoCopy means that every origin has refused a piece, or sent it damaged.
var ErrNoCopy = errors.New("no origin has a sound copy")

const (
	// defaultStall lets the largest piece cross a link of 0.2 Mb/s.
	defaultStall = 10 * time.Second
	// defaultTimeout outlasts an origin's reboot, and a cold storm that leaves nothing of the origins' links.
	defaultTimeout = 5 * time.Minute
	// refusalLasts is how soon the origins that lacked a piece are asked again, while the others are away.
	refusalLasts = 250 * time.Millisecond
	// hedgeAfter parts a silent origin from a prompt one.
	hedgeAfter = 400 * time.Millisecond
)

// Config says whom to ask.
type Config struct {
	Origins []string
	Keys    *keys.Ring
	Role    keys.Role
	// Stall is how long a link may owe pieces and bring none before it is dialled anew. 0 is the default.
	Stall time.Duration
	// Timeout is how long pieces may be wanted while no origin sends any, before every waiting Get fails. 0 is the default.
	Timeout time.Duration
	Log     *slog.Logger
}

// Source is a piece.Source. It is safe for concurrent use.
type Source struct {
	config  Config
	tls     *tls.Config
	life    context.Context
	end     context.CancelFunc
	tasks   sync.WaitGroup
	fetches singleflight.Group // a link has at most one open request for each name

	mu      sync.Mutex
	links   map[string]*origin // those that are up, by address
	changed chan struct{}      // closed, and replaced, when a link comes up
	wanted  progress           // of all fetches together
	failure error              // of the last link that went down
	// attempt ends, and is replaced, when Timeout runs out. So a guest's later reads succeed if the origins come back.
	attempt context.Context
	giveUp  context.CancelCauseFunc
}

// progress tells how long some requests have been open without any answer. It reads no clock, so that a pause of this process,
// as by Ctrl-Z, does not count as the origins' silence.
type progress struct {
	open    int
	silence time.Duration
}

func (p *progress) ask() { p.open++ }

func (p *progress) answer() { p.open, p.silence = p.open-1, 0 }

// wait counts a period, and returns the silence so far.
func (p *progress) wait(period time.Duration) time.Duration {
	if p.open > 0 {
		p.silence += period
	}
	return p.silence
}

// Open starts to dial the origins.
func Open(config Config) (*Source, error) {
	client, err := config.Keys.Client(config.Role, keys.Origin)
	if err != nil {
		return nil, err
	}
	config.Origins = slices.Compact(slices.Sorted(slices.Values(config.Origins)))
	config.Stall, config.Timeout = cmp.Or(config.Stall, defaultStall), cmp.Or(config.Timeout, defaultTimeout)
	s := &Source{config: config, tls: client, links: map[string]*origin{}, changed: make(chan struct{})}
	s.life, s.end = context.WithCancel(context.Background())
	s.attempt, s.giveUp = context.WithCancelCause(s.life)
	for _, addr := range config.Origins {
		s.tasks.Go(func() { s.keepLinked(addr) })
	}
	s.tasks.Go(s.watch)
	return s, nil
}

// Close ends the links, and every Get.
func (s *Source) Close() {
	s.end()
	s.tasks.Wait()
}

// Get implements piece.Source. Those who want one piece at once share the urgency of the first.
func (s *Source) Get(ctx context.Context, ref piece.Ref, need piece.Need) ([]byte, error) {
	select {
	case result := <-s.fetches.DoChan(string(ref.Name[:]), func() (any, error) { return s.fetch(ref, need.Urgency) }):
		return result.Val.([]byte), result.Err
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

func (s *Source) fetch(ref piece.Ref, urgency piece.Urgency) ([]byte, error) {
	var attempt context.Context
	s.locked(func() { s.wanted.ask(); attempt = s.attempt })
	defer s.locked(s.wanted.answer)
	var lacking []string
	var owing []*origin
	answers := make(chan answer, len(s.config.Origins))
	for len(lacking) < len(s.config.Origins) {
		changed := s.ask(ref, urgency, lacking, &owing, answers)
		var askAgain, hedge <-chan time.Time
		if len(owing) > 0 {
			hedge = time.After(hedgeAfter)
		} else if len(lacking) > 0 {
			askAgain = time.After(refusalLasts)
		}
		select {
		case <-askAgain: // An early publisher may have it, and bulk is the lowest urgency for which an origin asks one.
			lacking, urgency = nil, min(urgency, piece.Bulk)
		case <-hedge:
		case got := <-answers:
			asked, stored := got.from, got.stored
			owing = slices.DeleteFunc(owing, func(o *origin) bool { return o == asked })
			if got.cutOff {
				continue
			}
			if stored != nil && piece.Sum(stored) == ref.Name {
				return stored, nil
			}
			if stored != nil {
				s.config.Log.Warn("an origin sent a damaged piece", "origin", asked.addr, "piece", ref.Name)
				asked.caller.Send(&wire.Message{Kind: wire.Complain, Name: ref.Name})
			}
			lacking = append(lacking, asked.addr)
		case <-changed:
		case <-attempt.Done():
			return nil, context.Cause(attempt)
		}
	}
	return nil, fmt.Errorf("%w of piece %s: the image is damaged or incomplete, or was removed meanwhile", ErrNoCopy, ref.Name)
}

// ask sends a request to the origin that owes least, which shares the work out by their speeds.
// While some owe the piece, it asks only one that outruns them. It adds the origin to owing,
// and returns a channel that is closed when another link has come up.
func (s *Source) ask(ref piece.Ref, urgency piece.Urgency, lacking []string, owing *[]*origin, answers chan<- answer) (changed <-chan struct{}) {
	s.mu.Lock()
	defer s.mu.Unlock()
	var best *origin
	for addr, o := range s.links {
		asked := slices.Contains(lacking, addr) || slices.ContainsFunc(*owing, func(o *origin) bool { return o.addr == addr })
		if !asked && (len(*owing) == 0 || o.outruns(*owing)) && (best == nil || o.before(best)) {
			best = o
		}
	}
	if best != nil {
		best.ask(ref, urgency, answers)
		*owing = append(*owing, best)
	}
	return s.changed
}

func (s *Source) watch() {
	for period := s.config.Stall / 10; retry.Sleep(s.life, period); {
		s.countSilence(period)
	}
}

// countSilence drops the links that have stalled, and gives up when all have for too long.
func (s *Source) countSilence(period time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, o := range s.links {
		if o.owed.wait(period) > s.config.Stall {
			o.drop(fmt.Errorf("it has sent no piece for %v, and may be busy with a storm", s.config.Stall))
		}
	}
	if s.wanted.wait(period) > s.config.Timeout {
		s.giveUp(retry.Later(errors.Join(fmt.Errorf("no origin has sent a piece for %v", s.config.Timeout), s.failure)))
		s.attempt, s.giveUp = context.WithCancelCause(s.life)
		s.wanted.silence = 0
	}
}

func (s *Source) locked(call func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	call()
}
