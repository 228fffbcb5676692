package node

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"swarmboot/internal/disk/nbd"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/node/slots"
	"swarmboot/test/bubble"
	"swarmboot/test/must"
)

var (
	lifeSeed  = flag.Uint64("life-seed", 1, "the first seed of TestADisksLifeFollowsTheModel")
	lifeSeeds = flag.Uint64("life-seeds", 4, "how many seeds it tries")
)

// move is something done both to a node and to its model. Either may refuse it with a code.
type move struct {
	name  string
	real  func() error
	model func(model) (model, nodeapi.Code)
}

// trial drives one VM name of a real node at random.
type trial struct {
	*host
	random   *rand.Rand
	several  bool // most requests are for several disks
	jobs     [actors]job
	ids      [actors]string
	client   *nbd.Client
	slot     int            // the disk that the client connected to
	possible map[model]bool // a race may leave several that look alike
	story    []string
}

// Each step is one move, or two at once by different jobs. The replies and the disk must be those of the model, in some order.
func TestADisksLifeFollowsTheModel(t *testing.T) {
	t.Parallel()
	for i := range 2 * *lifeSeeds {
		seed, several := *lifeSeed+i/2, i%2 == 1
		t.Run(fmt.Sprint("seed ", seed, " several ", several), func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				r := &trial{random: rand.New(rand.NewPCG(seed, 0)), several: several, possible: map[model]bool{{}: true}}
				r.host = newFarm(t).newHost(func(c *Config) {
					c.Parting, c.TTL, c.Log = time.Millisecond, time.Duration(seed%2)*90*time.Minute, slog.New(slog.DiscardHandler)
				})
				for actor := range actors {
					r.ids[actor] = "none"
					r.hire(actor)
				}
				defer r.dropClient()
				for range 600 {
					actor := r.random.IntN(actors)
					switch kind := r.random.IntN(10); {
					case kind < 3:
						r.step(r.command(actor), r.command((actor+1+r.random.IntN(actors-1))%actors))
					case kind < 5:
						r.step(r.event(actor))
					default:
						r.step(r.command(actor))
					}
				}
			})
		})
	}
}

func (r *trial) hire(actor int) {
	r.jobs[actor] = newJob(r.farm.T)
	r.jobs[actor].uid = users[actor]
}

func (r *trial) oneIn(n int) bool { return r.random.IntN(n) == 0 }

func (r *trial) lifetime() (l nodeapi.Lifetime) {
	seconds := new([]float64{0, 3600, 7200, 3600, 7200, 1e-9}[r.random.IntN(6)])
	switch r.random.IntN(5) {
	case 0:
		l.TTLSeconds = seconds
	case 1, 2:
		l.DefaultTTLSeconds = seconds
	}
	return l
}

// command is a move that may race with another actor's.
func (r *trial) command(actor int) move {
	ctx := r.jobs[actor].context()
	named := func(request any) string {
		return fmt.Sprintf("%d: %T%s", actor, request, must.Get(json.Marshal(request)))
	}
	kind := r.random.IntN(17)
	if kind == 0 {
		return r.kill(actor)
	}
	if kind == 16 {
		s := nodeapi.Start{VM: "vm"}
		return move{named(s), func() error { _, err := r.node.disks.Start(ctx, s); return err }, func(m model) (model, nodeapi.Code) { return m.start(actor) }}
	}
	if kind < 8 {
		a := nodeapi.Attach{VM: "vm", Image: "rc", Resume: kind < 5, Fresh: kind == 5, UntilExit: !r.oneIn(3), Lifetime: r.lifetime()}
		a.KeepOnFailure, a.Pending = a.UntilExit && r.oneIn(2), a.UntilExit && a.Resume && r.oneIn(2)
		if r.several {
			a.Disks = dataAndScratch[:[]int{0, 1, 2, 2, 2, 2}[r.random.IntN(6)]]
		}
		return move{named(a), func() error {
			disk, err := r.node.disks.Attach(ctx, a)
			if err == nil {
				r.ids[actor] = disk.ID
			}
			return err
		}, func(m model) (model, nodeapi.Code) { return m.attach(actor, a, r.config.TTL) }}
	}
	d := nodeapi.Detach{VM: "vm", Force: r.oneIn(3)}
	if r.oneIn(2) {
		d.ID = r.ids[actor]
	}
	switch kind {
	case 8, 9:
		d.Keep, d.Lifetime = true, r.lifetime()
	case 10:
		d.Discard = true
	case 11, 12, 13, 14:
		d.Force, d.Outcome = false, []nodeapi.Outcome{nodeapi.JobPassed, nodeapi.JobFailed, nodeapi.JobNotStarted}[r.random.IntN(3)]
	}
	return move{named(d), func() error { _, err := r.node.disks.Detach(ctx, d); return err },
		func(m model) (model, nodeapi.Code) { return m.detach(actor, d) }}
}

// kill ends an actor's process, and gives it a new one.
func (r *trial) kill(actor int) move {
	return move{fmt.Sprint(actor, ": killed"), func() error {
		r.jobs[actor].end()
		r.hire(actor)
		return nil
	}, func(m model) (model, nodeapi.Code) { return m.jobVanishes(actor), "" }}
}

func (r *trial) switchDrain(on bool) error {
	if on {
		return r.node.beginDrain(context.Background())
	}
	return r.node.undoDrain(context.Background())
}

// event is a move of the host or the guest.
func (r *trial) event(actor int) move {
	event := func(name string, do func(), change func(*model)) move {
		return move{name, func() error { do(); return nil }, func(m model) (model, nodeapi.Code) { change(&m); return m, "" }}
	}
	disk, seen := r.look()
	slot := 0
	if r.several {
		slot = r.random.IntN(1 + seen.further)
	}
	one := disk.All()[slot]
	switch kind := r.random.IntN(12); {
	case kind == 0:
		on := r.oneIn(4)
		return event(fmt.Sprint("drain ", on), func() { must.Do(r.switchDrain(on)) }, func(m *model) { m.draining = on })
	case kind == 1:
		kill := r.kill(actor)
		return event(kill.name+" while the node is down", func() { must.Do(errors.Join(r.node.Close(), kill.real())); r.start() },
			func(m *model) { *m, _ = kill.model(*m) })
	case kind == 2 || seen.phase == absent:
		return event("restart", r.restart, func(*model) {})
	case kind == 10:
		return event("restart with the record mislaid", r.mislayRecord, func(*model) {})
	case kind == 11:
		return event("sockets deleted", func() { must.Do(errors.Join(os.Remove(one.Socket), os.Remove(one.VhostUser))) }, func(*model) {})
	case seen.client:
		return event("hang up", func() {
			r.dropClient()
			r.visit(disk.All()[r.slot], func(*nbd.Client) error { return nil }) // a client that a restart cut off must come back to its disk to say so
		}, func(m *model) { m.disk.client = false })
	case kind < 6 || seen.phase == kept:
		return event("connect", func() {
			r.dropClient()
			r.client, r.slot = must.Get(nbd.Dial(r.farm.Context(), one.URI)), slot
		}, func(m *model) { m.disk.client, m.disk.used = true, true })
	default:
		content := byte(1 + r.random.IntN(255))
		return event(fmt.Sprint("write ", content, " to disk ", slot), func() {
			r.visit(one, func(c *nbd.Client) error { return c.WriteAt([]byte{content}, 0) })
		}, func(m *model) {
			m.disk.content[slot], m.disk.untouched, m.disk.used, m.disk.wrote = content, false, true, true
		})
	}
}

// mislayRecord has the node start without the disk's record, and meet every request that must then leave the disk alone.
func (r *trial) mislayRecord() {
	record := r.node.path("vms", "vm", "vm.json")
	must.Do(errors.Join(r.node.Close(), os.Rename(record, record+"-away")))
	r.start()
	for _, d := range []nodeapi.Detach{{}, {Force: true}, {Keep: true}, {Outcome: nodeapi.JobPassed}, {ID: "none", Discard: true}} {
		d.VM = "vm"
		if _, err := r.node.disks.Detach(r.jobs[0].context(), d); !errors.Is(err, nodeapi.Damaged) {
			r.farm.Errorf("without a record, %+v gave %v", d, err)
		}
	}
	must.Do(os.Rename(record+"-away", record))
}

func (r *trial) dropClient() {
	if r.client != nil {
		r.client.Close()
		r.client = nil
	}
}

// visit returns once the node has seen the visitor go.
func (r *trial) visit(disk nodeapi.NamedDisk, do func(*nbd.Client) error) {
	client := must.Get(nbd.Dial(r.farm.Context(), disk.URI))
	must.Do(errors.Join(do(client), client.Close()))
	eventually(r.farm.T, "the visitor has gone", func() bool {
		disks := must.Get(r.node.disks.Disks(r.farm.Context()))
		return len(disks) == 0 || disks[0].Clients == 0
	})
}

// look first lets the node catch up. It reads the disk from within, so as not to count as a client.
func (r *trial) look() (disk nodeapi.Disk, seen view) {
	for range 2 { // a disk that is kept again may then expire
		time.Sleep(time.Microsecond) // which outlasts the shortest time to live
		must.Do(r.node.disks.CatchUp("vm"))
	}
	vms := must.Get(r.node.disks.Disks(r.farm.Context()))
	if len(vms) == 0 {
		if left := r.node.entries("vms"); len(left) != 1 || left[0] != ".mark" {
			r.farm.Fatalf("a deleted disk left %v", left)
		}
		return disk, view{job: -1}
	}
	disk = vms[0]
	written, _ := r.node.disks.Layers("vm")
	if disk.Refused != "" || written == nil {
		r.farm.Fatalf("the disk is not served: %s", disk.Refused)
	}
	seen = view{phase: attached, ttl: time.Duration(disk.TTLSeconds * 1e9), client: disk.Clients > 0}
	seen.job = slices.IndexFunc(r.jobs[:], func(j job) bool { return j.PID == disk.Job })
	seen.further = len(disk.Disks)
	if disk.Kept {
		seen.phase = kept
	} else if disk.Job != 0 {
		seen.phase = running
	}
	for actor, id := range r.ids {
		seen.known[actor] = id == disk.ID
	}
	for slot, one := range disk.All() {
		must.Get(os.Stat(one.Socket))
		if must.Get(written.Changed(slots.Start(slot), 1)) {
			must.Do(written.ReadAt(r.farm.Context(), seen.content[slot:][:1], slots.Start(slot)))
		}
	}
	if disk.Written != (seen.content != contents{}) {
		r.farm.Fatalf("the disks hold %v, and written is %v", seen.content, disk.Written)
	}
	return disk, seen
}

func (r *trial) step(moves ...move) {
	codes := make([]nodeapi.Code, len(moves))
	var all sync.WaitGroup
	for i, m := range moves {
		all.Go(func() {
			if err := m.real(); err != nil && !errors.As(err, &codes[i]) {
				r.farm.Errorf("%s: %v", m.name, err)
			}
		})
	}
	all.Wait()
	_, seen := r.look()
	for i, m := range moves {
		r.story = append(r.story, fmt.Sprintf("%s%s -> %q", strings.Repeat("  beside it, ", i), m.name, string(codes[i])))
	}
	orders := [][]int{{0}}
	if len(moves) == 2 {
		orders = [][]int{{0, 1}, {1, 0}}
	}
	next := map[model]bool{}
	var expected []view
	for _, order := range orders {
		models := slices.Collect(maps.Keys(r.possible))
		for _, i := range order {
			models = follow(models, moves[i], codes[i])
		}
		for _, m := range models {
			if m = m.later(); m.view() == seen {
				next[m] = true
			}
			expected = append(expected, m.view())
		}
	}
	if r.possible = next; len(next) == 0 {
		r.farm.Fatalf("after\n%s\nthe disk is %v, and with these replies the model allows %v", strings.Join(r.story[max(0, len(r.story)-20):], "\n"), seen, expected)
	}
}

// follow returns what a move makes of the models that give the same reply as the node. An expiry may come right after it.
func follow(models []model, mv move, code nodeapi.Code) (after []model) {
	for _, m := range models {
		if m, want := mv.model(m); want == code {
			after = append(after, m, m.later())
		}
	}
	return after
}
