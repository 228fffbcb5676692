package catalog

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/internal/platform/retry"
	"swarmboot/test/slow"
)

var (
	seeds     = flag.Uint64("seeds", 2000, "how many seeds the simulation runs")
	firstSeed = flag.Uint64("seed", 1, "the first of them")
	always    = context.Background()
)

const (
	simSteps = 1200
	never    = math.MaxInt
	desk     = "desk" // where the operator sits
	theTag   = "latest"
)

func TestNoImageInUseIsFreedAndNoNameHasTwoMeanings(t *testing.T) {
	slow.Test(t)
	const shares = 8
	var mu sync.Mutex
	var all sync.WaitGroup
	judged := map[string]int{}
	for share := range uint64(shares) {
		all.Go(func() {
			for seed := *firstSeed + share; seed < *firstSeed+*seeds && !t.Failed(); seed += shares {
				s := newSim(seed)
				if s.run(); s.violation != "" {
					t.Errorf("-seed %d -seeds 1: %s\n%s", seed, s.violation, strings.Join(s.trace, "\n"))
				}
				mu.Lock()
				for what, count := range s.judged {
					judged[what] += count
				}
				mu.Unlock()
			}
		})
	}
	all.Wait()
	t.Log(judged)
	for _, what := range []string{"published", "refused as taken", "attached", "attached from memory", "attached by tag",
		"attached through an old disk", "removed", "retired", "freed", "spared for a silent host", "disputes", "lost disks",
		"refused on a witness's word", "attached a name with a warning", "forgotten origins", "origins taken back",
		"refused as a copy", "forked IDs", "replaced origins", "replaced under a removed image", "commands to a stray origin", "met another farm",
		"published into a store", "refused by a store's catalogue", "failed writes", "torn backups", "failed commits",
		"forged statements", "inherited IDs"} {
		if judged[what] == 0 && *seeds >= 1000 && !t.Failed() {
			t.Errorf("no seed %s", what)
		}
	}
}

func TestASeedRepeats(t *testing.T) {
	a, b := newSim(7), newSim(7)
	a.run()
	if b.run(); !slices.Equal(a.trace, b.trace) {
		t.Error("two runs differ")
	}
}

// sim is an operator, hosts and faults in a world, and the judge of what they see.
type sim struct {
	world
	lone      bool // some commands need only one origin
	violation string
	judged    map[string]int

	relic    *simDisk // a backup from before a rebuild, if there was one
	names    []*nameHistory
	moves    []*tagHistory
	lastLoss int // of a disk, or of a forgotten origin
}

type nameHistory struct {
	name             string
	digest           piece.Name         // as first seen
	began, confirmed int                // its publishes
	removed          int                // a removal had succeeded
	published        map[piece.Name]int // when each digest's publish first succeeded
	doomed, freed    bool               // a gc has considered it; has freed it
	everywhere       int                // a publish that needed every origin had succeeded
	mayBeRemoved     bool               // some removal was not refused
	reserved         bool               // for one publisher
	private          bool               // a commit that has yet to take its last step
	alone            map[string]int     // when each origin was first asked to bind it by itself
}

type tagHistory struct {
	image      string
	start, end int // never, unless it succeeded
	lone       bool
}

func newSim(seed uint64) *sim {
	s := &sim{world: world{Rand: rand.New(rand.NewPCG(seed, 0)), cuts: map[[2]string]bool{}, calm: 10 << (seed % 3 * 2)}, lone: seed%2 == 0, judged: map[string]int{}}
	addresses := []string{"a:1", "b:1", "c:1"}[:2+seed%7/6]
	for _, addr := range addresses {
		o := &simOrigin{addr: addr, peers: addresses, disk: emptyDisk(seed), unknew: map[string]bool{}}
		if seed%5 == 0 {
			o.peers = nil // until the operator heeds a refusal
		}
		s.origins = append(s.origins, o)
		s.start(o)
	}
	for i := range 3 {
		s.hosts = append(s.hosts, &simHost{name: fmt.Sprint("host", i), addr: fmt.Sprint("h:", s.IntN(2)), folder: s.newFolder()})
		s.hosts[i].folder.oldRuns = int(seed/3+uint64(i)) % 3
		s.boot(s.hosts[i])
	}
	if seed%4 == 1 {
		s.relic = s.inherit()
	}
	s.newName()
	return s
}

func (s *sim) violate(format string, args ...any) {
	if s.violation == "" {
		s.violation = fmt.Sprintf(format, args...)
		s.note("VIOLATION")
	}
}

func (s *sim) run() {
	s.finish(func() { // the farm's first command
		q, _, _ := s.convene(0)
		_ = s.origins[0].Check(always, q)
	})
	var deck []func()
	for _, card := range []struct {
		weight int
		action func()
	}{
		{8, s.publish}, {4, s.remove}, {2, s.retire}, {8, s.collect}, {4, s.tag}, {12, s.attach}, {3, s.detach},
		{8, s.chores}, {12, s.checkIn}, {8, s.mend}, {5, s.givePeers}, {3, s.failOrigin}, {3, s.failHost}, {3, s.cut}, {2, s.race}, {3, s.cleanUp}, {2, s.split}, {2, s.restore},
		{2, s.forgetOrigin}, {3, s.clone}, {2, s.replaceAll}, {2, s.stray}, {3, s.haunt},
		{2, s.seedDisk}, {2, s.misuseStore}, {2, s.failWrites}, {3, s.breakRemoval}, {2, s.restoreTorn}, {2, s.commitDisk}, {2, s.impersonate},
	} {
		if card.weight > 4 || s.IntN(2) == 0 { // a seed with few kinds of fault gets further with each
			deck = append(deck, slices.Repeat([]func(){card.action}, 1+s.IntN(2*card.weight))...)
		}
	}
	for crowd := 1 + s.IntN(5); s.now < simSteps && s.violation == ""; s.step() {
		if awake := len(s.awake()); awake == 0 || awake < crowd && s.IntN(2) == 0 {
			s.spawn(pick(&s.world, deck))
		}
	}
	if s.finish(func() {}); s.violation == "" {
		s.finish(s.recover)
	}
}

func (s *sim) newName() {
	s.names = append(s.names, &nameHistory{name: fmt.Sprint("rc", len(s.names)), began: never, confirmed: never, removed: never, everywhere: never, alone: map[string]int{},
		published: map[piece.Name]int{}})
}

func (s *sim) recentName() *nameHistory { return s.names[max(0, len(s.names)-1-s.IntN(4))] }

func (s *sim) history(name string) *nameHistory {
	return s.names[slices.IndexFunc(s.names, func(n *nameHistory) bool { return n.name == name })]
}

// means checks a name's digest. Only origins that bound it apart, or the loss of its only copy, excuse a second.
func (s *sim) means(record store.Record, to string) {
	n := s.history(record.Name)
	excused := len(n.alone) > 1 || len(n.alone) == 1 && slices.Collect(maps.Values(n.alone))[0] < s.lastLoss
	if n.digest != (piece.Name{}) && n.digest != record.Digest && !excused {
		s.violate("%s has a second meaning, to %s", n.name, to)
	}
	n.digest = record.Digest
}

// checkTag demands a move that no later one had replaced when the attach began.
func (s *sim) checkTag(image string, began int, sure bool) {
	s.judged["attached by tag"]++
	if !slices.ContainsFunc(s.moves, func(got *tagHistory) bool {
		return got.image == image && !slices.ContainsFunc(s.moves, func(later *tagHistory) bool {
			return got.end < later.start && later.end < began && (!later.lone || sure && s.lastLoss < later.start)
		})
	}) {
		s.violate("the tag gave its old image, %s", image)
	}
}

// checkOffer excuses a removed name only from an origin that says that it is alone, and that no host has shown to be behind.
func (s *sim) checkOffer(o *simOrigin, f *folder, answer Answer, began int) {
	name := answer.Record.Name
	if n := s.history(name); n.private {
		s.violate("%s offered %s, whose commit has not succeeded", o.addr, name)
	}
	if o.unknew[name] || o.away {
		f.late[name] = o
	}
	if !answer.Lone && len(o.addresses()) > 0 && s.shunned(o.Replica) {
		s.violate("%s answered as a member, though the others have forgotten it", o.addr)
	}
	if s.history(name).removed >= began {
		return
	}
	if !answer.Lone && (len(o.addresses()) > 0 || o.warned < began) {
		s.violate("%s offered the removed name %s", o.addr, name)
	}
	for _, h := range s.hosts {
		if h.Ledger == nil {
			continue
		}
		if told := o.Host(h.Page().ID); !told.Farm.Excludes(o.Farm()) && told.Removals > len(o.disk.removed) {
			s.violate("%s offered the removed name %s, though %s had told it of more removals", o.addr, name, h.name)
		}
	}
}

// checkName demands that an attach with no warning gets the bytes of every publish that had succeeded.
func (s *sim) checkName(record store.Record, began int, sure bool) {
	n := s.history(record.Name)
	if !sure {
		s.judged["attached a name with a warning"]++
		return
	}
	for digest, at := range n.published {
		if digest != record.Digest && at < began && s.lastLoss <= n.began {
			s.violate("%s silently gave other bytes than were published", n.name)
		}
	}
}

// recover ends all faults and VMs. The replicas must then agree, and gc must free every removed image.
func (s *sim) recover() {
	s.note("all is mended")
	clear(s.cuts)
	for _, o := range s.origins {
		s.givePeersTo(o)
	}
	for _, h := range s.hosts {
		h.folder.vms, h.spare = nil, nil
		s.boot(h)
	}
	for _, o := range s.origins {
		o.disk.mend()
		s.start(o)
	}
	for range 3 { // a forgotten origin calls, is called back, and hears so
		for _, o := range s.origins {
			s.choresOf(o)
			o.retired = false
		}
	}
	q, _, _ := s.convene(0)
	for _, o := range s.origins {
		if err := o.Check(always, q); err != nil {
			s.violate("%s cannot meet the others: %v (worth retrying: %v)", o.addr, err, retry.Worthwhile(err))
		}
	}
	for _, o := range s.origins {
		for _, h := range s.hosts {
			s.checkInAt(h, o)
			s.checkInAt(h, o) // the first may only have given it a new ID
			_ = h.Save()
			s.checkInAt(h, o)
		}
		gone := slices.DeleteFunc(sortedKeys(o.Hosts()), func(id string) bool {
			if o.Host(id).Forked {
				s.judged["forked IDs"]++
			}
			return slices.ContainsFunc(s.hosts, func(h *simHost) bool { return h.Page().ID == id })
		})
		if err := o.ForgetHosts(always, q, gone, nil); err != nil {
			s.violate("forget failed: %v", err)
		}
		s.collectOn(o, q)
		if _, left := o.Held(); len(left) > 0 {
			s.violate("%s never frees %s", o.addr, left[0].Name)
		}
	}
	for _, o := range s.origins {
		_ = o.Check(always, q)
		s.checkRemovals(o.Replica)
		s.checkRefusals(o.Replica)
		if first := s.origins[0].since(0); !reflect.DeepEqual(o.since(0).Facts, first.Facts) {
			s.violate("the replicas differ:\n%+v\n%+v", o.since(0).Facts, first.Facts)
		}
	}
}
