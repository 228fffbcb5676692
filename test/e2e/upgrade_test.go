package e2e

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"swarmboot/internal/lab/guest"
	"swarmboot/internal/lab/rig"
	"swarmboot/internal/lab/rigtest"
	"swarmboot/internal/lab/synth"
	"swarmboot/internal/lab/trace"
	"swarmboot/test/must"
)

const (
	lastRelease  = "bd3661c"
	upgradeImage = "gen:64MiB,seed=1"
)

// An upgrade is a farm of the last release, with a guest on each host.
type upgrade struct {
	operator
	data    []byte
	read    []*atomic.Int64 // by each guest
	started int
}

// startUpgrade gives the hosts caches so small that their guests depend on the origins throughout.
func startUpgrade(t *testing.T, old string, origins int) *upgrade {
	t.Parallel()
	u := &upgrade{operator: operatorOf(t, rig.Config{Bin: old, Hosts: 2, Origins: origins, NodeFlags: []string{"--cache-size", "4MiB"}})}
	must.Pass(t, u.All().Start()) // Up would ask the nodes in this release's protocol
	u.eventually("images")
	u.originsCount(len(u.Hosts))
	u.publish("gone", smallImage+"2")
	u.data = u.publish("rc", upgradeImage)
	u.run("tag rc latest")
	u.run("rm gone")
	var guests sync.WaitGroup
	var done atomic.Bool
	t.Cleanup(func() { done.Store(true); guests.Wait() }) // before the rig goes
	for id, host := range u.Hosts {
		uri := u.on(host).run("attach latest --vm guest")
		u.read = append(u.read, new(atomic.Int64))
		g := guest.New(guest.Config{ID: id, Image: must.Get(synth.Open(upgradeImage)), Timeout: time.Minute, Progress: u.read[id],
			Attach: func(context.Context) (string, error) { return uri, nil }})
		guests.Go(func() {
			defer g.Close()
			ctx := context.WithoutCancel(t.Context())
			for !done.Load() && g.Replay(ctx, time.Now(), someRequests(int64(len(u.data)))).Err() == nil {
				continue
			}
			if result := g.Audit(ctx); result.Err() != nil || result.Reconnects == 0 {
				t.Errorf("after %d reconnections: %v", result.Reconnects, result.Err())
			}
		})
	}
	return u
}

// someRequests reads and writes anywhere, and never flushes.
func someRequests(size int64) (requests trace.Trace) {
	const length = 16 << 10
	for _, kind := range []byte{trace.Read, trace.Read, trace.Read, trace.Write} {
		requests = append(requests, trace.Op{Think: 10 * time.Millisecond, Offset: rand.Int64N(size/length) * length, Length: length, Kind: kind})
	}
	return requests
}

// install restarts some daemons as this release, as the package does.
func (u *upgrade) install(machines rig.Group) {
	must.Pass(u.t, machines.Stop())
	for _, m := range machines {
		m.Bin = rigtest.Binary(u.t)
	}
	u.start(machines)
}

// guestsGoOn waits until each guest has read some more.
func (u *upgrade) guestsGoOn() {
	u.t.Helper()
	for _, read := range u.read {
		before := read.Load()
		u.until("a guest goes on", func() bool { return read.Load() > before+mib })
	}
}

// works also starts a new guest by name and another by tag on each host, with that host's own release and at the first try.
func (u *upgrade) works() {
	u.t.Helper()
	u.guestsGoOn()
	for _, host := range u.Hosts {
		for _, image := range []string{"rc", "latest"} {
			u.started++
			at := int64(u.started) * mib
			expect(u.t, dial(u.t, u.on(host).run(fmt.Sprint("attach ", image, " --vm new", u.started))), at, u.data[at:at+mib])
		}
	}
}

// finish checks what the last release stored, and makes a release with this one.
func (u *upgrade) finish() {
	u.works()
	u.fails("publish rc.raw --name gone", 1, "removed")
	next := u.publish("next", smallImage+"3")
	u.run("tag next latest", "(it was rc)")
	expect(u.t, dial(u.t, u.run("attach latest --vm next")), 0, next)
	u.run("rm rc")
	u.run("gc --grace 0", "rc is still in use on")
	u.guestsGoOn()
}

// This follows "Upgrading from 0.4.0" in CHANGELOG.md.
func TestAnUpgradeUnderGuests(t *testing.T) {
	t.Parallel()
	rigtest.Binary(t)
	source := t.TempDir()
	old := filepath.Join(source, "swarmboot")
	tool(t, "sh", "-ec", `git -C "$1" archive "$2" | tar -x -C "$3"; go build -C "$3" -trimpath -o "$4" ./cmd/swarmboot`,
		"sh", must.Get(filepath.Abs("../..")), lastRelease, source, old)

	for first := range 2 {
		t.Run(fmt.Sprint("a pair, from origin ", first), func(t *testing.T) {
			u := startUpgrade(t, old, 2)
			u.run("images --check")
			u.install(u.Origins[first].Only())
			u.works()
			u.fails("tag rc stable", 1, "upgrade the older one")
			for _, host := range u.Hosts {
				u.install(host.Only())
				u.works()
			}
			u.fails("publish rc.raw --name early", 75, "upgrade")
			u.until("a refusal names the older origin", func() bool { // it does not wait long for that one's answer
				_, err := u.try("tag rc stable")
				return exitCodeOf(err) == 75 && strings.Contains(err.Error(), "upgrade the older one")
			})
			u.install(u.Origins[1-first].Only())
			u.works()
			u.eventually("images --check")
			u.finish()
		})
	}
	t.Run("a lone origin", func(t *testing.T) {
		u := startUpgrade(t, old, 1)
		u.install(u.Origins)
		u.guestsGoOn()
		u.install(u.Hosts)
		u.finish()
	})
}
