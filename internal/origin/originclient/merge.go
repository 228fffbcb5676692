package originclient

import (
	"maps"
	"slices"
	"strings"
	"sync"

	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/swarm/grid"
)

// view is what one connected origin has said.
type view struct {
	members map[string]grid.Member
	settled bool
	storm   bool
	placing bool
	images  map[string]store.Record
}

// merger makes one roster and one list of images from the connected origins' views.
type merger struct {
	follower Follower

	mu      sync.Mutex
	views   map[string]*view      // by origin
	roster  []grid.Member         // sorted by address
	sums    *originapi.RosterSums // of the roster; nil until they are needed again
	storm   bool                  // any origin says that one is on
	placing bool                  // likewise
	told    bool                  // OnRoster has been called
	images  []store.Record        // nil until an origin has spoken
}

func newMerger(f Follower) *merger {
	m := &merger{follower: f, views: map[string]*view{}}
	for _, member := range f.Known {
		m.set(member)
	}
	m.set(f.Self)
	return m
}

// summed returns a copy of the roster, and its checksums.
func (m *merger) summed() ([]grid.Member, originapi.RosterSums) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.sums == nil {
		m.sums = new(originapi.SumRoster(m.roster))
	}
	return slices.Clone(m.roster), *m.sums
}

func (m *merger) apply(origin string, u originapi.Update) {
	m.mu.Lock()
	defer m.mu.Unlock()
	v := m.views[origin]
	if v == nil {
		v = &view{members: map[string]grid.Member{}, images: map[string]store.Record{}}
		m.views[origin] = v
	}
	v.storm, v.placing = u.Storm, u.Placing
	m.mergeHolds()
	touched := slices.Clone(u.Gone)
	for _, addr := range u.Gone {
		delete(v.members, addr)
	}
	for _, member := range u.Members {
		v.members[member.Addr] = member
		touched = append(touched, member.Addr)
	}
	if u.Settled && !v.settled {
		v.settled = true
		touched = append(touched, m.addresses()...)
	}
	slices.Sort(touched) // so that a first roster is appended, and not inserted
	m.reconsider(touched)
	for _, name := range u.Unlisted {
		delete(v.images, name)
	}
	for _, image := range u.Images {
		v.images[image.Name] = image
	}
	if len(u.Images)+len(u.Unlisted) > 0 || m.images == nil {
		m.mergeImages()
	}
}

// lose drops the view of an origin that is no longer connected.
func (m *merger) lose(origin string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.views[origin] != nil {
		delete(m.views, origin)
		m.mergeHolds()
		m.reconsider(m.addresses())
	}
}

func (m *merger) addresses() []string {
	addresses := make([]string, len(m.roster))
	for i, member := range m.roster {
		addresses[i] = member.Addr
	}
	return addresses
}

// reconsider works out some hosts' entries again. A host is up if any origin says so. One that no
// origin lists stays as it was, until an origin has had the time to hear from every live host.
func (m *merger) reconsider(addresses []string) {
	var views []*view
	for _, origin := range slices.Sorted(maps.Keys(m.views)) {
		views = append(views, m.views[origin])
	}
	settled := slices.ContainsFunc(views, func(v *view) bool { return v.settled })
	changed := !m.told
	for _, addr := range addresses {
		var best grid.Member
		for _, v := range views {
			if member, listed := v.members[addr]; listed && (best.Addr == "" || best.Down && !member.Down) {
				best = member
			}
		}
		self := m.follower.Self
		if best.Addr == self.Addr {
			best = self.AsListed(best)
		}
		if best.Addr != "" {
			changed = m.set(best) || changed
		} else if i, found := m.find(addr); found && settled && addr != self.Addr {
			m.roster, changed = slices.Delete(m.roster, i, i+1), true
		}
	}
	if changed {
		m.sums = nil
	}
	if changed && m.follower.OnRoster != nil {
		m.told = true
		m.follower.OnRoster(slices.Clone(m.roster))
	}
}

func (m *merger) find(addr string) (int, bool) {
	return slices.BinarySearchFunc(m.roster, addr, func(member grid.Member, addr string) int {
		return strings.Compare(member.Addr, addr)
	})
}

func (m *merger) set(member grid.Member) (changed bool) {
	i, found := m.find(member.Addr)
	if !found {
		m.roster = slices.Insert(m.roster, i, member)
		return true
	}
	changed, m.roster[i] = m.roster[i] != member, member
	return changed
}

func (m *merger) mergeImages() {
	byName := map[string]store.Record{}
	for _, v := range m.views {
		for _, image := range v.images {
			if other, listed := byName[image.Name]; listed && !other.Commit {
				image.Commit = false // one origin has yet to hear of its tag
			}
			byName[image.Name] = image
		}
	}
	images := slices.SortedFunc(maps.Values(byName), store.OldestFirst)
	same := m.images != nil && slices.EqualFunc(images, m.images, store.Record.SameImage)
	m.images = append([]store.Record{}, images...)
	if !same && m.follower.OnImages != nil {
		m.follower.OnImages(slices.Clone(images))
	}
}

func (m *merger) mergeHolds() {
	storm, placing := false, false
	for _, v := range m.views {
		storm, placing = storm || v.storm, placing || v.placing
	}
	if storm != m.storm && m.follower.OnStorm != nil {
		m.storm = storm
		m.follower.OnStorm(storm)
	}
	if placing != m.placing && m.follower.OnPlacing != nil {
		m.placing = placing
		m.follower.OnPlacing(placing)
	}
}
