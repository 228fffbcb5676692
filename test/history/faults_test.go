package history

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"swarmboot/internal/lab/rig"
	"swarmboot/internal/platform/retry"
	"swarmboot/test/history/check"
	"swarmboot/test/poll"
)

// longFault outlasts a read's patience, and a link's.
const longFault = 75 * time.Second

// strike breaks one machine, calls hold, and mends it.
type strike func(m *machine, hold func()) error

type fault struct {
	kind    string
	strike  strike
	count   int  // of machines struck at once; 0 is 1
	gentle  bool // the process lives through it
	network bool // it needs namespaces
	long    bool
}

var (
	powerLoss = fault{kind: "power loss", strike: losePower}
	lying     = fault{kind: "lying", strike: lie}
	damage    = fault{kind: "damaged disk", strike: tamper(func(m *machine) error { return m.Only().Corrupt() })}
	either    = []fault{
		powerLoss, lying,
		{kind: "kill", strike: restart(rig.Group.Kill)},
		{kind: "empty disk", strike: tamper(wipe)},
		damage,
		{kind: "old disk", strike: rewind(tamper)},
		{kind: "pause", strike: pause, gentle: true},
		{kind: "cut", strike: onLink(rig.Group.Cut), gentle: true, network: true},
		{kind: "crawl", strike: onLink(func(g rig.Group) error { return g.Slow(2) }), gentle: true, network: true},
	}
	hostFaults = append([]fault{
		powerLoss,
		{kind: "clean restart", strike: restart(rig.Group.Stop)},
		{kind: "cut outwards", strike: onLink(func(g rig.Group) error { return g.CutTo(g.Others()) }), gentle: true, network: true},
		{kind: "cut inwards", strike: onLink(func(g rig.Group) error { return g.Others().CutTo(g) }), gentle: true, network: true},
		{kind: "cut of many", strike: onLink(rig.Group.Cut), count: 4, gentle: true, network: true},
		{kind: "power loss of many", strike: losePower, count: 5},
	}, either...)
	originFaults = append([]fault{
		{kind: "pause of all", strike: pause, count: 2, gentle: true},
		{kind: "lone empty disk", strike: tamperAlone(wipe)},
		{kind: "lone old disk", strike: rewind(tamperAlone)},
	}, either...)
)

// lasting returns long faults of these kinds, for a harsh run.
func lasting(deck []fault, kinds ...string) (long []fault) {
	for _, d := range deck {
		if d.long = true; *harsh && slices.Contains(kinds, d.kind) {
			long = append(long, d)
		}
	}
	return long
}

// lane deals faults to machines, one at a time in a random order, until all were dealt and it is late enough.
// A fault is held for longer than a read may take.
func (f *farm) lane(ctx context.Context, machines []*machine, deck []fault, gap, until time.Duration) error {
	random := f.random("faults " + machines[0].Name)
	for dealt := 0; ; {
		for _, i := range random.Perm(len(deck)) {
			if dealt++; dealt > len(deck) && f.now() > until || !retry.Sleep(ctx, between(random, gap/2, gap*3/2)) {
				return nil
			}
			if err := f.deal(deck[i], machines, random); err != nil {
				return fmt.Errorf("%s at %v: %w", deck[i].kind, f.now(), err)
			}
		}
	}
}

func (f *farm) deal(d fault, machines []*machine, random *rand.Rand) error {
	if d.network && !f.network {
		return nil
	}
	machines = slices.DeleteFunc(slices.Clone(machines), func(m *machine) bool { return m.steady && !d.gentle })
	random.Shuffle(len(machines), func(i, j int) { machines[i], machines[j] = machines[j], machines[i] })
	victims := machines[:min(max(d.count, 1), len(machines))]
	hold := between(random, 2200*time.Millisecond, 3500*time.Millisecond)
	if d.long {
		hold = longFault
	}
	entry, results := check.Fault{Kind: d.kind, Span: check.Span{Start: f.now()}}, make(chan error)
	for _, m := range victims {
		entry.Machines = append(entry.Machines, m.Name)
		go func() { results <- d.strike(m, func() { time.Sleep(hold) }) }()
	}
	var err error
	for range victims {
		err = errors.Join(err, <-results)
	}
	entry.End = f.now()
	f.locked(func() { f.record.Faults = append(f.record.Faults, entry) })
	return err
}

func pause(m *machine, hold func()) error {
	err := m.Only().Pause()
	hold()
	return errors.Join(err, m.Only().Resume())
}

func onLink(harm func(rig.Group) error) strike {
	return func(m *machine, hold func()) error {
		err := harm(m.Only())
		hold()
		return errors.Join(err, m.Only().Heal())
	}
}

func restart(stop func(rig.Group) error) strike {
	return func(m *machine, hold func()) error {
		err := m.end(stop, false)
		hold()
		return errors.Join(err, m.start(check.Life{}))
	}
}

// losePower strikes a host on the heels of an advertisement, when a late sync has yet to happen.
func losePower(m *machine, _ func()) error {
	select {
	case <-m.advertised: // an old one
	default:
	}
	select {
	case <-m.advertised:
	case <-time.After(time.Second):
	}
	return errors.Join(m.end(rig.Group.Kill, true), m.start(check.Life{}))
}

func lie(m *machine, hold func()) error {
	err := errors.Join(m.end(rig.Group.Kill, false), m.start(check.Life{Lying: true}))
	if err == nil && !m.isHost() {
		err = m.farm.awaitColdImage()
	}
	hold()
	return errors.Join(err, m.end(rig.Group.Kill, false), m.start(check.Life{}))
}

// awaitColdImage waits for two more images, one of which shares nothing with the rest.
// Until then the swarm may hold all that guests read, and nobody would hear an origin's lies.
func (f *farm) awaitColdImage() error {
	published := func() (n int) {
		f.locked(func() { n = len(f.images) + len(f.removed) })
		return n
	}
	want, wait := published()+2, poll.Wait{Limit: patience(), Every: 50 * time.Millisecond}
	if !wait.Holds(func() bool { return published() >= want }) {
		return errors.New("nothing was published")
	}
	return nil
}

// tamper changes a cache or a store while its daemon is down.
func tamper(change func(*machine) error) strike {
	return func(m *machine, hold func()) error {
		err := errors.Join(m.end(rig.Group.Kill, false), m.change(change), m.start(check.Life{Tainted: true}))
		if m.isHost() || err != nil {
			return err
		}
		hold()
		return m.recoverStore()
	}
}

// tamperAlone has an origin come back with a changed store while the other is paused, so that it cannot catch up.
func tamperAlone(change func(*machine) error) strike {
	return func(m *machine, _ func()) error {
		f := m.farm
		absence := fault{kind: "pause", gentle: true, strike: func(other *machine, hold func()) error {
			err := errors.Join(other.Only().Pause(), m.launch(check.Life{Tainted: true}))
			hold()
			return errors.Join(err, other.Only().Resume())
		}}
		return errors.Join(m.end(rig.Group.Kill, false), m.change(change), f.deal(absence, []*machine{m.otherOrigin()}, f.random("absence")), m.recoverStore())
	}
}

func wipe(m *machine) error { return m.Only().Wipe() }

func (m *machine) change(change func(*machine) error) error {
	m.files.Lock()
	defer m.files.Unlock()
	return errors.Join(change(m), m.disk.Settle())
}

// rewind copies a cache or a store, lets it go on for a while, and puts the copy back.
func rewind(tamper func(func(*machine) error) strike) strike {
	return func(m *machine, hold func()) error {
		old := m.Data + ".old"
		err := errors.Join(m.end(rig.Group.Kill, false), os.MkdirAll(m.pieces(), 0o700), os.CopyFS(old, os.DirFS(m.pieces())),
			m.disk.Settle(), m.start(check.Life{}))
		hold()
		return errors.Join(err, tamper(func(m *machine) error {
			return errors.Join(os.RemoveAll(m.pieces()), os.Rename(old, m.pieces()))
		})(m, func() {}))
	}
}
