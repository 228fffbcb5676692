package catalog

import (
	"cmp"
	"context"
	"errors"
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
		"refused on a witness's word", "attached a name with a warning", "forgotten origins", "origins taken back"} {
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
	freed            bool
	alone            map[string]int // when each origin was first asked to bind it by itself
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
			o.peers = nil // they learn of each other from commands
		}
		s.origins = append(s.origins, o)
		s.start(o)
	}
	for i := range 3 {
		s.hosts = append(s.hosts, &simHost{name: fmt.Sprint("host", i), addr: fmt.Sprint("h:", s.IntN(2)), folder: s.newFolder()})
		s.boot(s.hosts[i])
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
		{8, s.chores}, {12, s.checkIn}, {8, s.mend}, {3, s.failOrigin}, {3, s.failHost}, {3, s.cut}, {2, s.race}, {3, s.cleanUp}, {2, s.split}, {2, s.restore},
		{2, s.forgetOrigin},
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
	s.names = append(s.names, &nameHistory{name: fmt.Sprint("rc", len(s.names)), began: never, confirmed: never, removed: never, alone: map[string]int{},
		published: map[piece.Name]int{}})
}

func (s *sim) recentName() *nameHistory { return s.names[max(0, len(s.names)-1-s.IntN(4))] }

func (s *sim) history(name string) *nameHistory {
	return s.names[slices.IndexFunc(s.names, func(n *nameHistory) bool { return n.name == name })]
}

// named is the origins in the operator's commands.
func (s *sim) named() []*simOrigin {
	return slices.DeleteFunc(slices.Clone(s.origins), func(o *simOrigin) bool { return o.retired })
}

func (s *sim) convene(least int) (q Quorum, reached []*simOrigin, ok bool) {
	q = Quorum{Runs: map[string]string{}, Min: least}
	named := s.named()
	for _, o := range named {
		if q.Runs[o.addr], _ = ask(&s.world, desk, o, func(r *Replica) (string, error) { return r.Run, nil }); q.Runs[o.addr] != "" {
			reached = append(reached, o)
		}
	}
	return q, reached, len(reached) == len(named) || least > 0 && len(reached) >= least
}

func (s *sim) least() int {
	if s.lone {
		return s.IntN(2)
	}
	return 0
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

func (s *sim) publish() {
	if s.IntN(3) == 0 {
		s.newName()
	}
	s.publishAs(s.names[max(0, len(s.names)-1-s.IntN(2))], s.least())
}

func (s *sim) publishAs(n *nameHistory, least int) {
	began := s.now
	record := store.Record{Name: n.name, Digest: piece.Name{1, byte(len(s.names) + s.IntN(2))}}
	n.began = min(n.began, began)
	q, reached, ok := s.convene(least)
	if !ok {
		return
	}
	s.Shuffle(len(reached), func(i, j int) { reached[i], reached[j] = reached[j], reached[i] })
	for _, o := range reached {
		_, err := ask(&s.world, desk, o, func(r *Replica) (_ struct{}, err error) {
			if _, asked := n.alone[o.addr]; q.Min > 0 && !asked {
				n.alone[o.addr] = s.now
			}
			record.Published = s.clock()
			bound, err := r.Bind(always, q, record)
			if s.note("%s binds %s to %x, needing %d: %v", o.addr, n.name, record.Digest[1], q.Min, err); err == nil {
				s.yield()
				err = o.shelve(r, bound)
			}
			return struct{}{}, err
		})
		if errors.Is(err, store.ErrTaken) {
			s.judged["refused as taken"]++
		} else if errors.Is(err, ErrDisputed) {
			// A lost disk may have had the only record of a decision that is still on its way to the others.
			if s.judged["disputes"]++; !s.lone && s.lastLoss <= n.began {
				s.violate("two publishers both bound %s", n.name)
			}
		}
		if err != nil {
			return
		}
	}
	s.judged["published"]++
	n.confirmed = min(n.confirmed, s.now)
	n.published[record.Digest] = cmp.Or(n.published[record.Digest], s.now)
	if s.means(record, "a publisher"); n.removed < began {
		s.violate("the removed name %s was published", n.name)
	}
}

func (s *sim) remove() { s.removeName(s.recentName()) }

func (s *sim) removeName(n *nameHistory) {
	if q, reached, ok := s.convene(0); ok {
		_, err := ask(&s.world, desk, pick(&s.world, reached), func(r *Replica) ([]Listing, error) { return r.Remove(always, q, []string{n.name}) })
		if s.note("rm %s: %v", n.name, err); err == nil {
			s.judged["removed"]++
			n.removed = min(n.removed, s.now)
		}
	}
}

func (s *sim) retire() {
	q, reached, ok := s.convene(0)
	if !ok {
		return
	}
	old, err := ask(&s.world, desk, pick(&s.world, reached), func(r *Replica) (Retired, error) { return r.Retire(always, q, Retention{KeepLast: 1}) })
	if s.note("keep the last: %v, %v", old.Removed, err); err != nil {
		return
	}
	for _, name := range old.Removed {
		s.judged["retired"]++
		n := s.history(name)
		n.removed = min(n.removed, s.now)
		newer := func(other *nameHistory) bool { return other != n && other.began < s.now && other.confirmed > n.began }
		if !s.lone && !slices.ContainsFunc(s.names, newer) {
			s.violate("--keep-last removed the newest image, %s", name)
		}
	}
}

func (s *sim) collect() {
	if q, reached, ok := s.convene(0); ok {
		s.collectOn(pick(&s.world, reached), q)
	}
}

func (s *sim) collectOn(o *simOrigin, q Quorum) {
	_, _ = ask(&s.world, desk, o, func(r *Replica) (struct{}, error) {
		plan, spares, err := r.Collectable(always, q, nil)
		if s.yield(); err != nil || o.Replica != r {
			return struct{}{}, err
		}
		if slices.ContainsFunc(spares, func(spare Spare) bool { return !spare.InUse }) {
			s.judged["spared for a silent host"]++
		}
		for _, name := range plan.Free {
			if record, held := o.disk.records[name]; held && !slices.Contains(plan.Keep, record.Digest) {
				s.free(o, name)
			}
		}
		return struct{}{}, r.Look()
	})
}

func (s *sim) free(o *simOrigin, name string) {
	s.note("%s frees %s", o.addr, name)
	s.judged["freed"]++
	s.history(name).freed = true
	digest := o.disk.records[name].Digest // a disputed name has another elsewhere
	delete(o.disk.records, name)
	for _, h := range s.hosts {
		for _, f := range []*folder{h.folder, h.spare} {
			// An image that came back with an old disk need only stay on that disk.
			if f != nil && (f.late[name] == nil || f.late[name] == o) && slices.ContainsFunc(f.vms, func(vm store.Record) bool { return vm.Name == name && vm.Digest == digest }) {
				s.violate("%s freed %s under a VM on %s", o.addr, name, h.name)
			}
		}
	}
}

func (s *sim) tag() { s.moveTag(s.least()) }

func (s *sim) moveTag(least int) {
	move := &tagHistory{image: s.recentName().name, start: s.now, end: never}
	q, reached, ok := s.convene(least)
	if !ok {
		return
	}
	s.moves = append(s.moves, move)
	done, err := ask(&s.world, desk, reached[0], func(r *Replica) (Tagged, error) {
		return r.Tag(always, q, Tagging{Tag: theTag, Image: Ref{Name: move.image}, At: s.clock()})
	})
	if s.note("%s tags %s: %d copies, %v", reached[0].addr, move.image, done.Copies, err); err == nil {
		move.end, move.lone = s.now, done.Copies < done.Origins
	}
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
	if o.unknew[name] || o.away {
		f.late[name] = o
	}
	if s.history(name).removed >= began {
		return
	}
	if !answer.Lone && len(o.addresses()) > 0 {
		s.violate("%s offered the removed name %s", o.addr, name)
	}
	for _, h := range s.hosts {
		if h.Ledger != nil && o.Host(h.Page().ID).Removals > len(o.disk.removed) {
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

func (s *sim) attach() {
	s.attachOn(pick(&s.world, s.hosts), pick(&s.world, []string{theTag, s.recentName().name, s.recentName().name}))
}

func (s *sim) attachOn(h *simHost, name string) {
	ledger, f, began := h.Ledger, h.folder, s.now
	if ledger == nil {
		return
	}
	caller := ledger.Statement()
	var answers []Answer
	for _, o := range s.origins {
		answer, err := ask(&s.world, h.name, o, func(r *Replica) (Answer, error) {
			answer, err := r.Resolve(name, &caller)
			if err == nil {
				s.checkOffer(o, f, answer, began)
			} else if strings.Contains(err.Error(), "hosts know of") {
				s.judged["refused on a witness's word"]++
			}
			return answer, err
		})
		if err == nil {
			answers = append(answers, answer)
		} else if errors.Is(err, store.ErrRemoved) || errors.Is(err, ErrDisputed) {
			return
		}
	}
	record, err := ledger.Recall(name)
	how, sure := "attached from memory", false
	if len(answers) > 0 {
		how = "attached"
		record, sure, err = Choose(name, answers)
	}
	if s.yield(); err != nil || h.Ledger != ledger || ledger.Take(record) != nil {
		return
	}
	defer ledger.Drop(record.Digest)
	for range 4 { // making a disk takes a while
		s.yield()
	}
	if h.Ledger != ledger {
		return
	}
	s.note("%s %s %s as %s", h.name, how, name, record.Name)
	s.judged[how]++
	if f.vms = append(f.vms, record); s.IntN(2) == 0 {
		_ = ledger.Save()
	}
	if s.means(record, h.name); name == theTag {
		s.checkTag(record.Name, began, sure)
	} else {
		s.checkName(record, began, sure)
	}
	if before, got := h.got[record.Name]; got && before != record.Digest {
		s.violate("%s got two images as %s", h.name, record.Name)
	}
	if h.got[record.Name] = record.Digest; f.late[record.Name] != nil {
		s.judged["attached through an old disk"]++
	} else if s.history(record.Name).freed {
		s.violate("%s attached %s after it was freed", h.name, record.Name)
	}
}

func (s *sim) detach() {
	if h := pick(&s.world, s.hosts); h.Ledger != nil {
		s.note("%s detaches", h.name)
		h.folder.vms = h.folder.vms[s.IntN(len(h.folder.vms)+1):]
	}
}

func (s *sim) checkIn() { s.checkInAt(pick(&s.world, s.hosts), pick(&s.world, s.origins)) }

// checkInAt is a short visit: the host speaks, hears of removals, and speaks again.
func (s *sim) checkInAt(h *simHost, o *simOrigin) {
	ledger, diskHangs := h.Ledger, s.IntN(3) == 0
	for range 2 {
		if ledger == nil || h.Ledger != ledger {
			return
		}
		caller, version, removals := ledger.Statement(), uint64(0), 0
		doomed, err := ask(&s.world, h.name, o, func(r *Replica) ([]store.Record, error) {
			s.note("%s tells %s that it has released %v", h.name, o.addr, caller.Released)
			version, removals = r.Host(caller.ID).Version, r.Removals()
			r.Hear(caller)
			_, doomed := r.Held()
			return doomed, nil
		})
		if err != nil || h.Ledger != ledger {
			return
		}
		ledger.Pass(version)
		ledger.Witness(removals)
		if ledger.Doom(o.addr, doomed); !diskHangs {
			_ = ledger.Save()
		}
	}
}

// chores are an origin's work in the background.
func (s *sim) chores() { s.choresOf(pick(&s.world, s.origins)) }

func (s *sim) choresOf(o *simOrigin) {
	r, from := o.Replica, pick(&s.world, s.origins)
	if r == nil {
		return
	}
	for _, addr := range r.Sought() {
		had := r.since(0).Names
		reply, err := r.Sync(always, addr)
		for _, other := range s.origins {
			if err == nil && other.Replica != nil && other.Run == reply.Run && len(other.names.news(had)) > 0 {
				s.violate("%s lacks what %s has just passed on", other.addr, o.addr)
			}
		}
	}
	if o.Replica == r && r.SaveHosts() == nil && len(r.Unmet()) == 0 && r.Origins() == len(s.origins) {
		if o.away {
			s.judged["origins taken back"]++
			s.note("%s is back", o.addr)
		}
		o.behind, o.away, o.retired = false, false, false
	}
	stock, _ := ask(&s.world, o.addr, from, func(r *Replica) ([]store.Record, error) { return slices.Concat(r.Held()), nil })
	for _, record := range stock {
		if r.Lacks(record) {
			_ = o.shelve(r, record)
		}
	}
}

func (s *sim) failOrigin() {
	o := pick(&s.world, s.origins)
	switch s.IntN(6) {
	case 0:
		if !s.unsettled() {
			o.backup = o.disk.afterPowerLoss()
		}
	case 1:
		o.disk.full = true
	case 2:
		s.note("%s crashes", o.addr)
		o.crash()
	case 3:
		s.loseDisk(o, emptyDisk(s.Uint64()))
	default:
		if o.backup != nil {
			s.loseDisk(o, o.backup.afterPowerLoss())
		}
	}
}

// loseDisk keeps to the promises' condition: another origin is sound, and knows of the hosts that this one served.
func (s *sim) loseDisk(o *simOrigin, replacement *simDisk) {
	other := pick(&s.world, s.origins)
	if other == o || other.Replica == nil || o.Replica == nil || s.unsettled() {
		return
	}
	if other.apply(Facts{Hosts: o.saved.rows}); other.SaveHosts() != nil {
		return
	}
	s.note("%s loses its disk, and has %v", o.addr, sortedKeys(replacement.records))
	s.judged["lost disks"]++
	maps.Copy(o.unknew, o.disk.removed)
	o.Replica, o.disk, o.behind, s.lastLoss = nil, replacement, true, s.now
	s.start(o)
}

// unsettled reports whether an origin has yet to catch up, or to hear that another is a member again.
func (s *sim) unsettled() bool {
	return slices.ContainsFunc(s.origins, func(o *simOrigin) bool {
		return o.behind || o.Replica != nil && o.Origins() < len(s.origins)
	})
}

// forgetOrigin retires an origin as the manual says, and later starts it again, where only some can reach it.
// It keeps to the promises' condition: the others know of its hosts.
func (s *sim) forgetOrigin() {
	gone := pick(&s.world, s.origins)
	if s.unsettled() || slices.ContainsFunc(s.origins, func(o *simOrigin) bool { return o.Replica == nil || o.disk.full }) {
		return
	}
	for _, o := range s.origins {
		o.apply(Facts{Hosts: gone.saved.rows})
		_ = o.SaveHosts()
	}
	s.note("%s is stopped, to be forgotten", gone.addr)
	gone.crash()
	gone.behind, gone.away, gone.retired, gone.kept, s.lastLoss = true, true, true, true, s.now
	for _, o := range s.named() {
		known, err := ask(&s.world, desk, o, func(r *Replica) (bool, error) { return r.ForgetOrigin(always, gone.addr) })
		if s.note("%s forgets it: %v", o.addr, err); known && err == nil {
			s.judged["forgotten origins"]++
		}
	}
	s.publish()
	s.cleanUp()
	s.tag()
	s.note("%s starts again", gone.addr)
	gone.kept, s.lastLoss = false, s.now
	s.start(gone)
	for range 3 {
		pick(&s.world, []func(){s.cut, s.publish, s.remove, s.tag})()
		s.choresOf(gone)
		s.attach()
	}
}

func (s *sim) failHost() {
	h := pick(&s.world, s.hosts)
	h.crash()
	kind := pick(&s.world, []string{"crashes", "gets another address", "mounts another folder", "has its VMs' records damaged or restored",
		"has its ledger damaged", "gets a copy of a folder"})
	switch s.note("%s %s", h.name, kind); kind {
	case "gets another address":
		h.addr = fmt.Sprint("h:", s.IntN(2))
	case "mounts another folder":
		if h.spare == nil {
			h.spare = s.newFolder()
		}
		h.folder, h.spare = h.spare, h.folder
	case "has its VMs' records damaged or restored":
		h.folder.damaged = !h.folder.damaged
	case "has its ledger damaged":
		_ = h.folder.files.Remove("/host.json")
	case "gets a copy of a folder":
		files := pick(&s.world, s.hosts).folder.files.Crash()
		h.folder = s.newFolder()
		h.folder.files = files
	}
	if s.IntN(2) == 0 {
		s.boot(h)
	}
}

func (s *sim) cut() {
	from := pick(&s.world, []string{desk, pick(&s.world, s.hosts).name, pick(&s.world, s.origins).addr})
	to := pick(&s.world, s.origins).addr
	if from == to {
		return
	}
	for _, link := range [][2]string{{from, to}, {to, from}} {
		s.cuts[link] = s.IntN(4) > 0
	}
	s.note("%s and %s are cut", from, to)
}

// confine cuts an origin off from the others, and leaves some machines only that one.
func (s *sim) confine(to *simOrigin, machines ...string) {
	s.note("%v reach only %s, which is cut off", machines, to.addr)
	for _, o := range s.origins {
		s.cuts[[2]string{o.addr, to.addr}], s.cuts[[2]string{to.addr, o.addr}] = o != to, o != to
		for _, machine := range machines {
			s.cuts[[2]string{machine, o.addr}] = o != to
		}
	}
}

// The stories below are too rare by chance. Other tasks and faults go on during them.

func (s *sim) race() {
	s.spawn(s.publish)
	s.publish()
}

// cleanUp removes and collects an image at once, with attaches and perhaps a power cut at each stage.
func (s *sim) cleanUp() {
	n, h := s.names[len(s.names)-1], pick(&s.world, s.hosts)
	attach := func() { s.attachOn(h, n.name) }
	speak := func() {
		for _, h := range s.hosts {
			s.checkInAt(h, pick(&s.world, s.origins))
		}
	}
	remove := func() { s.spawn(s.collect); s.removeName(n) }
	for _, stage := range []func(){speak, attach, remove, speak, s.collect, s.collect} {
		switch stage(); s.IntN(8) {
		case 0:
			s.spawn(attach)
		case 3, 4:
			h.folder.vms = nil
		case 1:
			s.note("%s restarts", h.name)
			h.crash()
			s.boot(h)
			if record, err := h.Recall(n.name); err == nil && s.history(n.name).freed && h.folder.late[n.name] == nil {
				s.violate("%s would attach %s from memory, after it was freed", h.name, record.Name)
			}
		case 2:
			s.note("the origins restart, and %s is cut off", h.name)
			for _, o := range s.origins {
				o.crash()
				s.start(o)
				s.cuts[[2]string{h.name, o.addr}] = true
			}
			s.spawn(attach)
		}
	}
}

// split has the operator work on each side of a partition.
func (s *sim) split() {
	if !s.lone {
		return
	}
	s.newName()
	n := s.names[len(s.names)-1]
	for _, o := range s.origins {
		s.confine(o, desk)
		s.publishAs(n, 1)
		for range s.IntN(3) {
			s.moveTag(1)
		}
		s.attach()
	}
	clear(s.cuts)
	s.chores()
	s.attach()
}

// restore brings back a disk from before some changes, where nobody can reach another.
func (s *sim) restore() {
	o := pick(&s.world, s.origins)
	if s.unsettled() {
		return
	}
	backup := o.disk.afterPowerLoss()
	n := s.recentName()
	s.removeName(n)
	s.moveTag(0)
	s.checkIn()
	s.loseDisk(o, backup)
	s.confine(o, desk, "host0", "host1", "host2")
	s.attachOn(pick(&s.world, s.hosts), n.name)
	s.attachOn(pick(&s.world, s.hosts), theTag)
	s.publishAs(n, s.least())
	clear(s.cuts)
}

func (s *sim) mend() {
	if s.IntN(2) == 0 {
		s.note("the network heals")
		clear(s.cuts)
	}
	o := pick(&s.world, s.origins)
	o.disk.full = false
	s.start(o)
	s.boot(pick(&s.world, s.hosts))
}

// recover ends all faults and VMs. The replicas must then agree, and gc must free every removed image.
func (s *sim) recover() {
	s.note("all is mended")
	clear(s.cuts)
	var present []string
	for _, h := range s.hosts {
		h.folder.vms, h.spare = nil, nil
		s.boot(h)
		present = append(present, h.Page().ID)
	}
	for _, o := range s.origins {
		o.disk.full = false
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
			_ = h.Save()
			s.checkInAt(h, o)
		}
		gone := slices.DeleteFunc(sortedKeys(o.Hosts()), func(id string) bool { return slices.Contains(present, id) })
		if err := o.ForgetHosts(always, q, gone); err != nil {
			s.violate("forget failed: %v", err)
		}
		s.collectOn(o, q)
		if _, left := o.Held(); len(left) > 0 {
			s.violate("%s never frees %s", o.addr, left[0].Name)
		}
	}
	for _, o := range s.origins {
		_ = o.Check(always, q)
		if first := s.origins[0].since(0); !reflect.DeepEqual(o.since(0).Facts, first.Facts) {
			s.violate("the replicas differ:\n%+v\n%+v", o.since(0).Facts, first.Facts)
		}
	}
}
