package history

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"sync"
	"time"

	"swarmboot/internal/lab/probe"
	"swarmboot/internal/lab/rig"
	"swarmboot/internal/platform/retry"
	"swarmboot/test/history/check"
	"swarmboot/test/poll"
)

// longFault outlasts a read's timeout, and a link's.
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
	// inTurn strikes the victims one after another, each a moment after the last has recovered.
	inTurn bool
	// burden makes no machine count as failed.
	burden bool
	// lodger has a VM stand on a removed image meanwhile: on the victim, if that is a host.
	lodger bool
	// loses is set if the victim loses state. One member at a time may, and an origin only while both origins have every image.
	loses bool
	// blackout is set if it also strikes every witness.
	blackout bool
}

var (
	powerLoss = fault{kind: "power loss", strike: losePower}
	lying     = fault{kind: "lying", strike: lie}
	damage    = fault{kind: check.DamagedDisk, strike: tamper(func(m *machine) error { return m.Only().Corrupt() }), loses: true}
	cloning   = fault{kind: "clone", strike: clone, lodger: true}
	replacing = fault{kind: "replaced disk", strike: replace, loses: true, count: 2, inTurn: true, lodger: true}
	either    = []fault{
		powerLoss, lying,
		{kind: "kill", strike: restart(rig.Group.Kill)},
		{kind: "empty disk", strike: tamper(wipe), loses: true},
		damage,
		{kind: "old disk", strike: rewind(tamper), loses: true},
		{kind: "pause", strike: pause, gentle: true},
		{kind: "cut", strike: onLink(rig.Group.Cut), gentle: true, network: true},
		{kind: "crawl", strike: onLink(func(g rig.Group) error { return g.Slow(2) }), gentle: true, network: true},
	}
	hostFaults = append([]fault{
		powerLoss, cloning,
		{kind: "clean restart", strike: restart(rig.Group.Stop)},
		{kind: "cut outwards", strike: cutOutwards, gentle: true, network: true},
		{kind: "cut inwards", strike: onLink(func(g rig.Group) error { return g.Others().CutTo(g) }), gentle: true, network: true},
		{kind: "cut of many", strike: onLink(rig.Group.Cut), count: 4, gentle: true, network: true},
		{kind: "power loss of many", strike: losePower, count: 5},
	}, either...)
	originFaults = append([]fault{
		{kind: "pause of all", strike: pause, count: 2, gentle: true},
		{kind: "lone empty disk", strike: tamperAlone(wipe), loses: true},
		{kind: "lone old disk", strike: rewind(tamperAlone), loses: true},
		{kind: "old disk in a blackout", strike: rewind(tamperInBlackout), loses: true, blackout: true},
		{kind: "pause in turn", strike: pause, count: 2, inTurn: true, gentle: true},
		{kind: "cut in turn", strike: onLink(rig.Group.Cut), count: 2, inTurn: true, gentle: true, network: true},
		{kind: "kill in turn", strike: restart(rig.Group.Kill), count: 2, inTurn: true},
		replacing,
	}, either...)
	witnessFaults = slices.DeleteFunc(slices.Clone(either), func(d fault) bool { return d.kind == lying.kind })
	// Burdens have lanes of their own, so they also fall on machines that are failing or recovering.
	hostBurdens = slices.Repeat([]fault{
		{kind: check.FullDisk, strike: fill, count: 4, burden: true},
		{kind: "busy loops", strike: spin, gentle: true, burden: true},
	}, 3)
	originBurdens = slices.Repeat([]fault{{kind: check.FullDisk, strike: fill, burden: true}}, 3)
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
	if d.blackout || slices.Contains(f.witnesses, victims[0]) {
		f.witnessing.Lock()
		defer f.witnessing.Unlock()
	}
	strike := func() error {
		if !d.inTurn {
			return f.strikeAtOnce(d, victims, hold)
		}
		for _, m := range victims {
			if err := f.strikeAtOnce(d, []*machine{m}, hold); err != nil {
				return err
			}
			time.Sleep(between(random, 50*time.Millisecond, 500*time.Millisecond))
		}
		return nil
	}
	switch {
	case !d.lodger:
		return strike()
	case victims[0].isHost():
		return victims[0].lodge(strike)
	default:
		return f.hosts[random.IntN(len(f.hosts))].lodge(strike)
	}
}

func (f *farm) strikeAtOnce(d fault, victims []*machine, hold time.Duration) error {
	if d.loses && !victims[0].isHost() {
		f.intact.Lock()
		defer f.intact.Unlock()
	}
	if d.loses && victims[0].isOrigin() {
		if err := f.awaitReplaceable(); err != nil {
			return err
		}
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
	list := &f.record.Faults
	if d.burden {
		list = &f.record.Burdens
	}
	f.locked(func() { *list = append(*list, entry) })
	return err
}

func fill(m *machine, hold func()) error {
	err := m.disk.Fill()
	hold()
	return errors.Join(err, m.disk.Clear())
}

// spin has a busy loop compete for each processor, and so with every machine.
func spin(_ *machine, hold func()) error {
	for range runtime.NumCPU() {
		loop := probe.Command(context.Background(), "sh", "-c", "while :; do :; done")
		if err := loop.Start(); err != nil {
			return err
		}
		defer func() { _, _ = loop.Process.Kill(), loop.Wait() }() // it can only have been killed
	}
	hold()
	return nil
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

var cutOutwards = onLink(func(g rig.Group) error { return g.CutTo(g.Others()) })

// cutFromMembers leaves a member its hosts and its operators.
func cutFromMembers(m *machine, hold func()) error {
	others := slices.DeleteFunc(m.farm.rig.Members(), func(other *rig.Machine) bool { return other == m.Machine })
	return onLink(func(g rig.Group) error { return errors.Join(g.CutTo(others), others.CutTo(g)) })(m, hold)
}

// outlastSeat holds a fault for longer than a silent member keeps its vote. As after a restart, the fault lasts until the vote is back.
func outlastSeat(s strike) strike {
	return func(m *machine, hold func()) error {
		return errors.Join(s(m, func() { hold(); time.Sleep(4 * time.Second); m.awaitLossOfVote() }), m.awaitVote())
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
	want, wait := published()+2, poll.Wait{Limit: timeout(), Every: 50 * time.Millisecond}
	if !wait.Holds(func() bool { return published() >= want }) {
		return errors.New("nothing was published")
	}
	return nil
}

// tamper changes a cache or a store while its daemon is down.
func tamper(change func(*machine) error) strike {
	return func(m *machine, hold func()) error {
		err := errors.Join(m.end(rig.Group.Kill, false), m.change(change), m.start(check.Life{Tainted: true}))
		if !m.isOrigin() || err != nil {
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
			m.noteServing(f.now() + 200*time.Millisecond) // nobody waits for its answer, and it starts in about half of that
			hold()
			return errors.Join(err, other.Only().Resume())
		}}
		return errors.Join(m.end(rig.Group.Kill, false), m.change(change), f.deal(absence, m.others(f.origins), f.random("absence")),
			m.awaitServing(), m.recoverStore())
	}
}

// tamperInBlackout changes a member's folder while every member is without power. That one starts first.
func tamperInBlackout(change func(*machine) error) strike {
	return func(m *machine, _ func()) error {
		f := m.farm
		others := slices.DeleteFunc(m.others(f.members()), func(other *machine) bool { return other.steady })
		var dark sync.WaitGroup
		dark.Add(len(others))
		victim := sync.OnceValue(func() error {
			return errors.Join(m.end(rig.Group.Kill, true), m.change(change), m.launch(check.Life{Tainted: true}))
		})
		err := f.strikeAtOnce(fault{kind: powerLoss.kind, strike: func(other *machine, _ func()) error {
			err := other.end(rig.Group.Kill, true)
			dark.Done()
			dark.Wait()
			return errors.Join(err, victim(), other.start(check.Life{}))
		}}, others, 0)
		return errors.Join(err, victim(), m.awaitServing(), m.recoverStore())
	}
}

func (m *machine) others(group []*machine) []*machine {
	return slices.DeleteFunc(slices.Clone(group), func(other *machine) bool { return other == m })
}

func wipe(m *machine) error {
	if m.isOrigin() {
		m.wiped = m.farm.now()
	}
	return m.Only().Wipe()
}

// noteServing ends the time in which a wiped origin cannot be expected to have a reserve.
func (m *machine) noteServing(at time.Duration) {
	if m.wiped == 0 {
		return
	}
	f, wipe := m.farm, check.Fault{Kind: "wipe", Span: check.Span{Start: m.wiped, End: at}, Machines: []string{m.Name}}
	f.locked(func() { f.record.Wipes = append(f.record.Wipes, wipe) })
	m.wiped = 0
}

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
