// Package peers keeps track of a farm's other origins, and of what each last said.
package peers

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"swarmboot/internal/farm"
	"swarmboot/internal/keys"
	"swarmboot/internal/retry"
	"swarmboot/internal/statefile"
	"swarmboot/internal/vfs"
)

// period is the pause between comparisons with one peer.
const period = 2 * time.Second

// Config describes the origin that keeps the Set.
type Config struct {
	ID    string   // as in farm.Notes
	Addr  string   // where it listens
	Given []string // peers that the operator named
	FS    vfs.FS
	Path  string // where peers are remembered
	Keys  *keys.Ring
	Log   *slog.Logger
	// Absorb takes in a peer's notes. The comparison counts only if it succeeds.
	Absorb func(notes farm.Notes, first bool) error
}

// Peer is another origin as of the last comparison.
type Peer struct {
	Addr   string
	Client *farm.Client
	Notes  farm.Notes // shared: do not change it
}

type peer struct {
	Peer
	stop     context.CancelFunc
	tried    chan struct{} // closed after the first attempt
	compared bool          // at least once since the start
	self     bool          // the address leads to this origin
	err      error         // of the latest attempt
}

// Set compares notes with every known origin, in the background and on request.
type Set struct {
	config   Config
	ctx      context.Context
	stop     context.CancelFunc
	watchers sync.WaitGroup
	memory   *memory

	mu    sync.Mutex
	peers map[string]*peer
}

// Open reads the remembered peers.
func Open(config Config) (*Set, error) {
	for _, addr := range config.Given {
		if err := farm.CheckAddress(addr); err != nil {
			return nil, fmt.Errorf("peer %w", err)
		}
	}
	if len(config.Given) > farm.MaxOrigins {
		return nil, fmt.Errorf("a farm has at most %d origins", farm.MaxOrigins)
	}
	memory, err := openMemory(config.FS, config.Path, config.Log)
	if err != nil {
		return nil, err
	}
	s := &Set{config: config, memory: memory, peers: map[string]*peer{}}
	s.ctx, s.stop = context.WithCancel(context.Background())
	return s, nil
}

// CheckComplete fails if damage may have cost the set a peer, until the operator accepts the loss.
func (s *Set) CheckComplete() error {
	if len(s.config.Given) > 0 {
		return nil
	}
	return statefile.CheckIntact(s.config.FS, s.config.Path)
}

// Start begins the comparisons, and so the calls to Absorb.
func (s *Set) Start() { s.Add(append(slices.Clone(s.config.Given), s.memory.known()...)) }

// Close stops the comparisons.
func (s *Set) Close() {
	s.mu.Lock()
	s.stop()
	s.mu.Unlock()
	s.watchers.Wait()
}

// Hint is Add for addresses from a host's settings, which may be out of date. They count
// only if the operator has named no peers, and has not said to forget them.
func (s *Set) Hint(addresses []string) {
	if len(s.config.Given) == 0 {
		s.Add(slices.DeleteFunc(addresses, s.memory.forgotten))
	}
}

// Meet is Add for an origin that has called this one. Its address is a guess if it listens on
// all of its machine's, so it counts only if the operator has named no peers.
func (s *Set) Meet(addr string) {
	if len(s.config.Given) == 0 {
		s.Add([]string{addr})
	}
}

// Add makes origins known. It ignores what is no address, and those past farm.MaxOrigins.
func (s *Set) Add(addresses []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, addr := range addresses {
		if s.peers[addr] != nil || addr == s.config.Addr || len(s.peers) >= farm.MaxOrigins || s.ctx.Err() != nil {
			continue
		}
		client, err := farm.NewClient([]string{addr}, s.config.Keys, keys.Origin)
		if err != nil {
			continue
		}
		ctx, stop := context.WithCancel(s.ctx)
		p := &peer{Peer: Peer{Addr: addr, Client: client}, stop: stop, tried: make(chan struct{})}
		s.peers[addr] = p
		s.watchers.Go(func() { s.watch(ctx, p) })
	}
}

// Forget drops a peer that does not answer, and reports whether it was known.
func (s *Set) Forget(ctx context.Context, addr string) (bool, error) {
	s.mu.Lock()
	p := s.peers[addr]
	s.mu.Unlock()
	if p == nil {
		return false, nil
	}
	if _, err := s.fetch(ctx, p); err == nil {
		return false, fmt.Errorf("%w: origin %s is running; stop it first", farm.ErrRefused, addr)
	} else if ctx.Err() != nil {
		return false, ctx.Err()
	}
	s.mu.Lock()
	p.stop()
	delete(s.peers, addr)
	s.mu.Unlock()
	return true, s.memory.set(addr, false)
}

func (s *Set) watch(ctx context.Context, p *peer) {
	defer p.Client.Close()
	tried := sync.OnceFunc(func() { close(p.tried) })
	defer tried()
	var complained bool
	for pause := period / 64; ; pause = min(period, 2*pause) { // origins often start together
		notes, err := s.compare(ctx, p)
		tried()
		switch {
		case ctx.Err() != nil || notes.ID == s.config.ID:
			return
		case err == nil:
			if complained {
				s.config.Log.Info("compared notes", "peer", p.Addr)
			}
			pause, complained = period, false
		case !complained && pause == period:
			s.config.Log.Warn("cannot compare notes; trying again", "error", err)
			complained = true
		}
		if !retry.Sleep(ctx, pause) {
			return
		}
	}
}

func (s *Set) fetch(ctx context.Context, p *peer) (farm.Notes, error) {
	notes, err := p.Client.Notes(ctx, farm.Introduction{Addr: s.config.Addr})
	return notes[p.Addr], err
}

func (s *Set) compare(ctx context.Context, p *peer) (farm.Notes, error) {
	notes, err := s.fetch(ctx, p)
	self := notes.ID == s.config.ID
	if err == nil && !self {
		s.mu.Lock()
		first := !p.compared
		s.mu.Unlock()
		err = errors.Join(s.config.Absorb(notes, first), s.memory.set(p.Addr, true))
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if p.err = err; err == nil {
		p.Notes, p.compared, p.self = notes, true, self
	}
	return notes, err
}

// others returns the peers that are not known to be this origin. The caller holds mu.
func (s *Set) others() []*peer {
	var others []*peer
	for _, addr := range slices.Sorted(maps.Keys(s.peers)) {
		if p := s.peers[addr]; !p.self {
			others = append(others, p)
		}
	}
	return others
}

// Compare compares notes with every peer now, and fails unless all answer.
func (s *Set) Compare(ctx context.Context) ([]farm.Notes, error) { return s.ask(ctx, s.compare) }

// Fetch is Compare without taking anything in.
func (s *Set) Fetch(ctx context.Context) ([]farm.Notes, error) { return s.ask(ctx, s.fetch) }

func (s *Set) ask(ctx context.Context, one func(context.Context, *peer) (farm.Notes, error)) ([]farm.Notes, error) {
	s.mu.Lock()
	others := s.others()
	s.mu.Unlock()
	notes, errs := make([]farm.Notes, len(others)), make([]error, len(others))
	var all sync.WaitGroup
	for i, p := range others {
		all.Go(func() { notes[i], errs[i] = one(ctx, p) })
	}
	all.Wait()
	if err := errors.Join(errs...); err != nil {
		return nil, retry.Later(fmt.Errorf("it must first compare notes with every other origin "+
			"(`swarmboot forget` drops one that is gone for good): %w", err))
	}
	return slices.DeleteFunc(notes, func(n farm.Notes) bool { return n.ID == s.config.ID }), nil
}

// Awaited lists the peers with which this origin has not compared notes since it started.
func (s *Set) Awaited() (addresses []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, p := range s.others() {
		if !p.compared {
			addresses = append(addresses, p.Addr)
		}
	}
	return addresses
}

// AwaitFirstTries returns once every peer has been tried, or ctx ends.
func (s *Set) AwaitFirstTries(ctx context.Context) {
	s.mu.Lock()
	others := s.others()
	s.mu.Unlock()
	for _, p := range others {
		select {
		case <-p.tried:
		case <-ctx.Done():
		}
	}
}

// Heard returns the peers whose notes have arrived, leaving out those now unreachable unless all is set.
func (s *Set) Heard(all bool) (heard []Peer) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, p := range s.others() {
		if p.compared && (all || p.err == nil) {
			heard = append(heard, p.Peer)
		}
	}
	return heard
}
