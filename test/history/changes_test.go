package history

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"reflect"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"swarmboot/internal/lab/rig"
	"swarmboot/internal/lab/rigtest"
	"swarmboot/internal/platform/retry"
	"swarmboot/test/history/check"
)

// No guest reads a small image, so commands on those can be many, and can leave an image on only one origin.
const (
	smallPrefix = "small"
	smallTag    = "canary"
)

// smallImage makes one of the images that race for a name.
func (f *farm) smallImage(name string, variant int) *image {
	content, data := fmt.Sprint(name, " ", variant), make([]byte, 64<<10)
	random := f.random(content)
	for i := 4096; i < len(data); i++ { // zeros come first, so that it never looks like an archive
		data[i] = byte(random.Uint32())
	}
	return &image{name: name, content: content, source: bytes.NewReader(data)}
}

// keepChanging gives commands on the few newest small names and their tag, and cuts a quarter of the changes off with a signal.
// Several operators race for the same names.
func (f *farm) keepChanging(ctx context.Context, operator int, pause time.Duration) {
	random := f.random(fmt.Sprint("operator ", operator))
	for n := 0; retry.Sleep(ctx, between(random, 0, 2*pause)); n++ {
		newest := int(f.smallNames.Load())
		c := check.Command{Name: fmt.Sprint(smallPrefix, max(0, newest-random.IntN(4))), Signalled: random.IntN(4) == 0}
		switch kind := random.IntN(20); {
		case kind < 5:
			if kind < 3 {
				c.Name = fmt.Sprint(smallPrefix, f.smallNames.Add(int64(kind%2)))
			}
			f.publishSmall(c, random)
		case kind < 10:
			c.Verb, c.Tag = "tag", smallTag
			f.command(c, nil, f.toOrigins("--origins", c.Name, c.Tag)...)
		case kind < 11:
			c.Verb, c.Name, c.Tag = "untag", "", smallTag
			f.command(c, nil, f.toOrigins("--origins", c.Tag)...)
		case kind < 12:
			c.Verb = "rm"
			f.command(c, nil, f.toOrigins("--origins", c.Name)...)
		case kind < 13:
			f.collectAs(check.Command{Prefix: smallPrefix, Signalled: c.Signalled})
		case kind < 16:
			f.hosts[random.IntN(len(f.hosts))].try(check.Command{Name: c.Name, StaleOK: kind > 13})
		default:
			f.hosts[random.IntN(len(f.hosts))].try(check.Command{Tag: smallTag})
		}
	}
}

func (f *farm) publishSmall(c check.Command, random *rand.Rand) {
	if random.IntN(3) == 0 {
		c.Tag = smallTag
	}
	c.OneOrigin = random.IntN(2) == 0 && f.intact.TryRLock()
	if c.OneOrigin {
		defer f.intact.RUnlock()
	}
	image := f.smallImage(c.Name, random.IntN(2))
	image.built = rand.IntN(4) == 0
	f.publishAs(c, image)
}

// memberFaults are for a farm with no guests. Their victims are any of the members.
func memberFaults(members int) []fault {
	return append([]fault{
		{kind: "power loss of all", strike: losePower, count: members},
		{kind: "empty disk in a blackout", strike: tamperInBlackout(wipe), loses: true},
		{kind: "old disk in a blackout", strike: rewind(tamperInBlackout), loses: true},
		{kind: "kill of two", strike: restart(rig.Group.Kill), count: 2},
		{kind: "pause in turn", strike: pause, count: members, inTurn: true},
		{kind: "long pause", strike: outlastSeat(pause)},
		{kind: "long kill", strike: outlastSeat(restart(rig.Group.Kill))},
		{kind: "cut from the members", strike: outlastSeat(cutFromMembers), network: true},
		{kind: "cut outwards", strike: cutOutwards, network: true},
	}, witnessFaults...)
}

// TestNamesAndTagsHoldUnderMembersFaults has several operators race each other while the members fail, in each shape of farm.
func TestNamesAndTagsHoldUnderMembersFaults(t *testing.T) {
	t.Parallel()
	s := newSetup(t)
	if *harsh {
		t.Skip("its faults are the same in a harsh run")
	}
	t.Run("cuts and crawls", func(t *testing.T) { rigtest.NeedRoot(t); s.network = true })
	for name, witnesses := range map[string]int{"pair": 0, "one witness": 1, "three witnesses": 3} {
		s.hosts, s.witnesses = 2, witnesses
		decks := [][]fault{memberFaults(2 + witnesses)}
		if deck := decks[0]; *soak == 0 { // two farms share the faults, and so take half the time
			rand.New(rand.NewPCG(s.seed, uint64(witnesses))).Shuffle(len(deck), reflect.Swapper(deck))
			decks = [][]fault{deck[:len(deck)/2], deck[len(deck)/2:]}
		}
		for _, deck := range decks {
			s := s
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				newFarm(t, s).changeUnder(deck)
			})
		}
	}
}

func (f *farm) changeUnder(deck []fault) {
	f.release(0)
	ctx, stop := context.WithCancel(f.t.Context())
	var operators sync.WaitGroup
	for operator := range 4 {
		operators.Go(func() { f.keepChanging(ctx, operator, 50*time.Millisecond) })
	}
	if err := f.lane(ctx, f.members(), deck, time.Second, *soak); err != nil {
		f.t.Error(err)
	}
	stop()
	operators.Wait()
	f.takeStock()
	verdict := check.Check(&f.record)
	f.report(verdict)
	expectKept(f.t, verdict, "publishes confirmed", "attaches by tag", "moves of tags")
}

// takeStock shows that the farm has recovered, and then looks up every name, so that no change goes unseen.
func (f *farm) takeStock() {
	f.hosts[0].try(check.Command{Tag: smallTag})
	f.mustChange(check.Command{Verb: "publish", Name: "last"})
	f.mustChange(check.Command{Verb: "tag", Name: "last", Tag: smallTag})
	var attaches errgroup.Group
	attaches.SetLimit(4)
	for n := range f.smallNames.Load() + 1 {
		attaches.Go(func() error {
			f.hosts[n%2].try(check.Command{Name: fmt.Sprint(smallPrefix, n)})
			return nil
		})
	}
	_ = attaches.Wait() // they return no errors
	f.hosts[1].try(check.Command{Tag: smallTag})
}
