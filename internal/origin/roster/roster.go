package roster

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/platform/retry"
	"swarmboot/internal/swarm/grid"
)

const (
	// MaxHosts bounds the roster, Down hosts included.
	MaxHosts = 1 << 16
	// coalesce is the least time between updates.
	coalesce = 50 * time.Millisecond
	// memberPause is the least time between updates that have only members, for each host that gets them. So a farm of
	// any size costs an origin at most 10,000 such messages a second, and one of up to 500 hosts waits only for coalesce.
	memberPause = 100 * time.Microsecond
	// gatheringLull is how long the roster waits for the next host to return. It outlasts a host's longest pause between tries.
	gatheringLull = 1200 * time.Millisecond
	// linger is how long a Down host keeps its place.
	linger = 5 * time.Minute
	// settle is how long after the start every live host has checked in: enough for one to
	// give up on a silent connection and on a dial, and to try again.
	settle = 15 * time.Second
)

// Host is a member and its latest report.
type Host struct {
	grid.Member
	Since    time.Time        `json:"since"`           // when it last came up or, if it is Down, was last heard
	Reported time.Time        `json:"reported"`        // zero before its first report
	Report   originapi.Report `json:"report"`          // shared: do not change it
	Clash    bool             `json:"clash,omitempty"` // several hosts have its address; for the origin to fill in
}

type entry struct {
	Host
	checkIns   int         // open now; after a restart the old one may outlast the new one's start
	reportedOn uint64      // the check-in that brought Report
	heard      time.Time   // the latest on any check-in that has ended
	busy       bool        // it is up, and says that its guests are
	placing    bool        // it is up, and says that an image is pending
	expiry     *time.Timer // runs while the host is Down
	// weightChanges keeps a faulty host from having its row deal its shares over and over.
	weightChanges *rate.Limiter
}

// Roster lists the hosts and feeds its changes to them.
type Roster struct {
	mu          sync.Mutex
	hosts       map[string]*entry
	buckets     buckets
	gatherUntil time.Time // zero once it has gathered
	expected    int       // the most hosts that a returning one has known to be up
	gatherer    *time.Timer
	settled     bool
	images      []store.Record // the newest
	tags        []catalog.Pointer
	trash       []string
	receipt     catalog.Receipt
	revoked     string  // the sum of the origin's revocations
	orders      []order // the latest asked last
	storm       hold    // of all placement, while guests are busy
	placing     hold    // of filling, while shares are being placed
	closed      bool
	settler     *time.Timer
	feed        feed
}

// New returns an empty roster.
func New() *Roster {
	r := &Roster{hosts: map[string]*entry{}, feed: newFeed(newNews()), gatherUntil: time.Now().Add(gatheringLull)}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.buckets.sums = originapi.SumRoster(nil)
	r.gatherer = time.AfterFunc(gatheringLull, func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		if left := time.Until(r.gatherUntil); left > 0 && !r.closed {
			r.gatherer.Reset(left)
		} else {
			r.endGathering()
		}
	})
	r.settler = time.AfterFunc(settle, func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.endGathering()
		r.settled = true
		r.schedule()
	})
	return r
}

func (r *Roster) gathering() bool { return !r.gatherUntil.IsZero() }

// Close stops the roster's timers.
func (r *Roster) Close() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.closed = true
	stop(r.gatherer)
	stop(r.settler)
	stop(r.feed.timer)
	stop(r.storm.timer)
	stop(r.placing.timer)
	for _, e := range r.hosts {
		stop(e.expiry)
	}
}

func stop(timer *time.Timer) {
	if timer != nil {
		timer.Stop()
	}
}

// Join marks a host up. Each success needs one Leave.
func (r *Roster) Join(hello originapi.Hello) error {
	member := hello.Self
	member.Down = false
	r.mu.Lock()
	defer r.mu.Unlock()
	e := r.hosts[member.Addr]
	if e == nil {
		if len(r.hosts) >= MaxHosts {
			return retry.Later(fmt.Errorf("the roster is full at %d hosts", MaxHosts))
		}
		e = &entry{weightChanges: rate.NewLimiter(rate.Every(time.Minute), 8)}
		r.hosts[member.Addr] = e
	}
	e.checkIns++
	stop(e.expiry)
	if e.Member == member {
		return nil
	}
	returns := hello.Returning && r.gathering() && e.Addr == ""
	e.Member, e.Since = member, time.Now()
	if returns {
		r.relist(member.Addr)
		r.gatherUntil, r.expected = time.Now().Add(gatheringLull), max(r.expected, hello.Roster.Up)
	} else {
		r.announce(member.Addr)
	}
	if r.expected > 0 && len(r.hosts) >= r.expected {
		r.endGathering()
	}
	return nil
}

// Leave ends a check-in, on which the host was last heard at some time. A host with none left is Down, and is dropped five minutes later.
func (r *Roster) Leave(addr string, heard time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	e := r.hosts[addr]
	e.checkIns--
	if heard.After(e.heard) {
		e.heard = heard
	}
	if e.checkIns > 0 || r.closed {
		return
	}
	e.Down, e.Since = true, e.heard
	r.setWork(e, false, false)
	e.expiry = time.AfterFunc(linger, func() { r.drop(addr, linger) })
	r.announce(addr)
}

// Forget drops a host now if it is Down, and reports whether it did.
func (r *Roster) Forget(addr string) bool { return r.drop(addr, 0) }

func (r *Roster) drop(addr string, downFor time.Duration) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	e := r.hosts[addr]
	if e == nil || !e.Down || time.Since(e.Since) < downFor {
		return false
	}
	stop(e.expiry)
	delete(r.hosts, addr)
	r.announce(addr)
	return true
}

// Up reports whether a host is checked in.
func (r *Roster) Up(addr string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.hosts[addr] != nil && !r.hosts[addr].Down
}

// SetReport keeps the latest report of a host that has joined and not left. checkIn is higher for a check-in that began later.
func (r *Roster) SetReport(addr string, checkIn uint64, report originapi.Report) {
	r.mu.Lock()
	defer r.mu.Unlock()
	e := r.hosts[addr]
	// A check-in that the host has given up may still deliver old reports, as after a pause of the origin.
	// Their dates cannot show that, since the host's clock may have been set back.
	if checkIn < e.reportedOn && report.Started.Equal(e.Report.Started) {
		return
	}
	e.Report, e.Reported, e.reportedOn = report, time.Now(), checkIn
	r.setWork(e, report.Busy, slices.Contains(slices.Collect(maps.Values(report.Images)), originapi.WarmPending))
	if (e.Mbit != report.Mbit || e.Stock != report.Stock) && e.weightChanges.Allow() { // otherwise a later report brings it again
		e.Mbit, e.Stock = report.Mbit, report.Stock
		r.announce(addr)
	}
	if e.Drain != report.Drain {
		e.Drain = report.Drain
		r.announce(addr)
	}
}

// SetImages tells the hosts of the newest images, of the catalogue's trash, and of the farm's latest receipt.
func (r *Roster) SetImages(images []store.Record, tags []catalog.Pointer, trash []string, receipt catalog.Receipt) {
	r.mu.Lock()
	defer r.mu.Unlock()
	moved := catalog.MovedSince(r.tags, tags)
	if receipt == r.receipt && len(moved) == 0 && slices.EqualFunc(r.images, images, store.Record.SameImage) && slices.Equal(r.trash, trash) {
		return
	}
	for _, image := range slices.Concat(r.images, images) {
		if !slices.Contains(r.images, image) || !slices.Contains(images, image) {
			r.feed.images[image.Name] = true
		}
	}
	r.tags, r.feed.tags = tags, append(moved, r.feed.tags...)
	r.feed.newTrash = r.feed.newTrash || !slices.Equal(r.trash, trash)
	r.feed.newReceipt = r.feed.newReceipt || receipt != r.receipt
	r.images, r.trash, r.receipt = images, append([]string{}, trash...), receipt
	r.schedule()
}

// Hosts returns every host, sorted by address.
func (r *Roster) Hosts() []Host {
	r.mu.Lock()
	hosts := make([]Host, 0, len(r.hosts))
	for _, e := range r.hosts {
		hosts = append(hosts, e.Host)
	}
	r.mu.Unlock()
	slices.SortFunc(hosts, func(a, b Host) int { return strings.Compare(a.Addr, b.Addr) })
	return hosts
}
