//go:build !race

package member_test

import (
	"crypto/sha256"
	"encoding/base32"
	"fmt"
	"maps"
	"slices"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
)

const (
	grace = 12 * time.Second
	// The margin is for the round trip in which a host's claim is confirmed.
	promisedAbsence = grace - time.Second
)

// trashRules switch off what origins and hosts do to keep an image under its disks.
type trashRules struct {
	noGrace   bool // gc frees at once
	noArrival bool // an origin answers a lookup without noting the host
	noHeeding bool // a host says that it has heeded a removal, and goes on attaching the image from memory
}

// A host is a model of a node's data folder, and of what identity.Host says of it. The real one draws numbers that no seed decides.
type host struct {
	secret  string
	trail   catalog.Trail
	version uint64
	farm    catalog.FarmID
	disks   []store.Record
	known   []store.Record // what it may attach while no origin answers
	removed []string
	heeded  []string

	on         bool
	quietUntil time.Duration       // its check-ins fail until then, and its lookups do not
	calling    map[*machine]func() // ends each check-in
	copied     bool                // set for both folders of a copy
	claims     map[string]claim    // by image
}

// A claim is the last time that an origin knew of a host's use of an image.
type claim struct {
	at   time.Duration
	lost func() bool // reports whether the origin has ended before the log had it
}

func (h *host) caller() catalog.Caller {
	sum := sha256.Sum256([]byte(h.secret))
	statement := catalog.Statement{
		Version: h.version, Run: fmt.Sprint(h.trail[len(h.trail)-1] >> 32), Addr: h.secret, Farm: h.farm, Heeded: h.heeded, Trail: h.trail,
	}
	for _, disk := range h.disks {
		statement.Uses = append(statement.Uses, disk.Digest)
	}
	slices.SortFunc(statement.Uses, func(a, b piece.Name) int { return slices.Compare(a[:], b[:]) })
	return catalog.Caller{ID: base32.StdEncoding.EncodeToString(sum[:])[:24], Secret: h.secret, Statement: statement}
}

func (n *names) beginHosts() {
	for range 3 {
		h := &host{claims: map[string]claim{}}
		n.renew(h)
		n.addHost(h)
		n.after(n.upTo(20*time.Second), func() { n.boot(h) })
	}
}

func (n *names) addHost(h *host) {
	n.hosts = append(n.hosts, h)
	whileOn := func(limit time.Duration, do func()) {
		n.often(limit, func() {
			if h.on {
				do()
			}
		})
	}
	whileOn(600*ms, func() { n.checkIn(h, n.anyOrigin()) })
	whileOn(time.Minute, func() {
		if !n.retired {
			h.hangUp()
			h.quietUntil = n.now + n.upTo(2*grace)
		}
	})
	whileOn(3*time.Second, func() { n.attach(h) })
	whileOn(2500*ms, func() {
		if len(h.disks) > 0 {
			i := n.rand.IntN(len(h.disks))
			h.disks = slices.Delete(slices.Clone(h.disks), i, i+1)
			h.version++
		}
	})
	whileOn(oneOf(n.farm, 10*time.Second, time.Minute), func() {
		if !n.retired {
			n.switchOff(h)
		}
	})
}

func (n *names) renew(h *host) {
	h.secret, h.known = fmt.Sprintf("%08x", n.rand.Uint32()), nil
	h.version++
}

func (n *names) boot(h *host) {
	const versionsPerRun = 1 << 32
	h.on, h.calling, h.heeded = true, map[*machine]func(){}, nil
	h.trail, h.version = append(slices.Clone(h.trail), uint64(n.rand.Uint32())<<32), (h.version/versionsPerRun+1)*versionsPerRun
}

func (h *host) hangUp() {
	for _, m := range slices.SortedFunc(maps.Keys(h.calling), func(a, b *machine) int { return int(a.name[0]) - int(b.name[0]) }) {
		h.calling[m]()
	}
	clear(h.calling)
}

// switchOff ends a host's run for a moment, for less than the grace, or for longer. Its folder may be copied to another machine meanwhile.
func (n *names) switchOff(h *host) {
	h.hangUp()
	h.on = false
	n.counts["host restarts"]++
	n.say("host %s is switched off", h.secret)
	n.after(n.upTo(oneOf(n.farm, 100*ms, grace/2, grace/2, 2*grace)), func() { n.boot(h) })
	if len(n.hosts) < 6 && n.rand.IntN(3) == 0 {
		n.counts["host copies"]++
		n.say("host %s is copied", h.secret)
		h.copied = true
		twin := *h
		twin.claims = maps.Clone(h.claims)
		n.addHost(&twin)
		n.boot(&twin)
	}
}

// checkIn begins a check-in, or gives a new statement in it, and takes the origin's trash.
func (n *names) checkIn(h *host, m *machine) {
	p := m.process
	if p == nil || h.quietUntil > n.now || p.pausedUntil > n.now || !p.Status().HasLog {
		return
	}
	o, caller := n.origins[p], h.caller()
	if leave := h.calling[m]; leave != nil {
		defer leave()
		delete(h.calling, m)
	}
	if o.Arrive(caller) != nil {
		n.say("host %s takes a new ID", h.secret)
		h.hangUp()
		n.renew(h)
		return
	}
	h.calling[m] = func() { o.Leave(caller.ID, 0) }
	if _, unlogged := o.News()[caller.ID]; !unlogged {
		m.read(nil, ms*100, func(ok bool) {
			for _, disk := range h.disks {
				if ok && h.version == caller.Version && o.Host(caller.ID).Version == caller.Version && o.Arrive(caller) == nil {
					o.Leave(caller.ID, 0)
					h.claims[disk.Name] = claim{n.now, func() bool { return false }}
				}
			}
		})
	}
	if trash := o.Trash(); len(trash) > 0 && (h.farm != o.Farm() || !slices.Contains(h.heeded, trash[len(trash)-1])) {
		h.farm, h.heeded = o.Farm(), trash[len(trash)-1:]
		h.version++
		if !n.noHeeding {
			h.removed = slices.Concat(h.removed, trash)
		}
	}
}

// attach takes what an origin gives or, as when none answers, what it remembers.
func (n *names) attach(h *host) {
	if n.retired {
		return
	}
	m, word := n.anyOrigin(), oneOf(n.farm, tagName, n.recentName())
	if m.process == nil || n.rand.IntN(4) == 0 {
		if len(h.known) > 0 && n.take(h, h.known[len(h.known)-1-n.rand.IntN(min(3, len(h.known)))]) {
			n.counts["attaches from memory"]++
		}
		return
	}
	p := m.process
	o, caller := n.origins[p], h.caller()
	if !n.noArrival && o.Arrive(caller) != nil {
		return
	}
	n.lookUp(m, word, func(record store.Record) {
		if !n.noArrival {
			o.Leave(caller.ID, record.Seq)
		}
		if now := h.caller(); h.on && now.Run == caller.Run && now.ID == caller.ID && record.Name != "" && n.take(h, record) {
			n.counts["attaches"]++
			h.known = append(slices.Clone(h.known), record)
			h.claims[record.Name] = claim{n.now, func() bool { return m.process != p }}
		}
	})
}

func (n *names) take(h *host, record store.Record) bool {
	if slices.Contains(h.removed, record.Name) {
		return false
	}
	if n.freed[record.Name] { // The node refuses a disk whose image is gone.
		if n.promised(h, record.Name) {
			n.fail("wrong: host %s was let attach %s, which is freed", h.secret, record.Name)
		}
		return false
	}
	n.say("host %s attaches %s", h.secret, record.Name)
	h.disks, h.trail = append(slices.Clone(h.disks), record), slices.Clone(h.trail)
	h.trail[len(h.trail)-1]++
	h.version++
	return true
}

// promised reports whether a host's claim on an image must hold now. With no copy of the host and no origin's restart, it holds for good.
func (n *names) promised(h *host, image string) bool {
	claim := h.claims[image]
	return n.now-claim.at < promisedAbsence || !h.copied && !claim.lost()
}

// free checks that no disk stands on an image, other than those of hosts that have been away for the grace.
func (n *names) free(name string) {
	if n.freed[name] {
		return
	}
	n.freed[name] = true
	n.counts["images freed"]++
	if name == "old-1" && !n.retired {
		n.fail("wrong: %s is freed under the disk of an older release's host", name)
	}
	for _, h := range n.hosts {
		if !slices.ContainsFunc(h.disks, func(disk store.Record) bool { return disk.Name == name }) {
			continue
		}
		n.counts["disks lost by hosts that were away for the grace"]++
		if n.promised(h, name) {
			n.fail("wrong: %s is freed under a disk of host %s, which last claimed it at %v", name, h.secret, h.claims[name].at)
		}
	}
}

// retireHosts has the hosts stay on, and detach their disks.
func (n *names) retireHosts() {
	n.retired = true
	n.runUntil(2*grace, func() bool {
		return !slices.ContainsFunc(n.hosts, func(h *host) bool { return !h.on || h.quietUntil > n.now })
	})
	n.runFor(3 * time.Second)
	for _, h := range n.hosts {
		h.disks = nil
		h.version++
	}
}

// forgetSilentHosts is the operator's `forget` for each ID that no host has any more.
func (n *names) forgetSilentHosts(state catalog.State) {
	gone := map[string]uint64{}
	for id, row := range state.Hosts {
		if !slices.ContainsFunc(n.hosts, func(h *host) bool { return h.caller().ID == id }) {
			gone[id] = row.Version
		}
	}
	n.submit(n.machines[0], catalog.Command{ForgetHosts: gone}, func(catalog.Outcome, error) {})
}
