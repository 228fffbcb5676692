package dashboard

import (
	"slices"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/origin/pieceserver"
	"swarmboot/internal/platform/keys"
)

// View is the farm as one origin sees it. Counts run from that origin's start.
type View struct {
	Taken       time.Time           `json:"taken"`
	Started     time.Time           `json:"started"`
	Storms      []Storm             `json:"storms"`      // of all images, the latest first, at most maxHeadlines
	Bottlenecks []Bottleneck        `json:"bottlenecks"` // of the last minute
	Served      pieceserver.Stats   `json:"served"`      // by this origin alone
	Health      Health              `json:"health"`      // of this origin
	Origins     []Origin            `json:"origins"`
	Counts      Counts              `json:"counts"`
	Total       Sample              `json:"total"`
	Sites       []Site              `json:"sites,omitempty"` // if any host names its site
	Hosts       []Host              `json:"hosts"`           // by site, rack and address
	Images      []Image             `json:"images"`          // the newest first
	Booting     []VM                `json:"booting"`         // the longest first, at most maxListed
	Failing     []VM                `json:"failing"`         // those that are stuck or refused, have had I/O errors, or lost their node in a boot, even if they have lately ended
	Found       []VM                `json:"found,omitempty"` // those that the query looked for, the slowest boot first
	FoundHosts  []Host              `json:"found_hosts,omitempty"`
	FoundImages []Image             `json:"found_images,omitempty"`
	Named       []VM                `json:"named"`                // those that the query named, the last attached first, at most maxListed
	Disks       Disks               `json:"disks,omitzero"`       // if the query asked for them
	DiskLists   map[string]DiskList `json:"disk_lists,omitempty"` // likewise, by host
	Samples     []Sample            `json:"samples"`              // one each Period, oldest first
	LastTrouble

	wholeSince time.Time // see Watcher.wholeSince
}

// LastTrouble says when any guest last had each kind of trouble, however late the origin heard of it.
type LastTrouble struct {
	LastSlowRead time.Time `json:"last_slow_read,omitzero"`
	LastFailure  time.Time `json:"last_failure,omitzero"`
	LastPause    time.Time `json:"last_pause,omitzero"` // of a node
}

func (t *LastTrouble) add(host Incidents) {
	if host.SlowRead.After(t.LastSlowRead) {
		t.LastSlowRead = host.SlowRead
	}
	if host.Paused.After(t.LastPause) {
		t.LastPause = host.Paused
	}
	if host.Failed.After(t.LastFailure) {
		t.LastFailure = host.Failed
	}
}

// Counts sizes the farm. A host is Up, Missing or Drained. One that is Up may be Slow, Unreachable or Faulty.
type Counts struct {
	Up          int `json:"hosts_up"`
	Slow        int `json:"hosts_slow"`
	Unreachable int `json:"hosts_unreachable"`
	Faulty      int `json:"hosts_faulty"`
	Missing     int `json:"hosts_missing"`
	Drained     int `json:"hosts_drained"` // whether they run or not
	VMs         int `json:"vms"`           // attached to hosts that are up
	Booting     int `json:"booting"`
	// Waiting counts the reads in progress, and WaitingFor is the age of the oldest.
	Waiting    int           `json:"reads_waiting"`
	WaitingFor time.Duration `json:"waiting_ns"`
}

// Sample is what hosts reported over some time.
type Sample originapi.Totals

// Plus adds other, times sign.
func (s Sample) Plus(sign int64, other Sample) Sample {
	return Sample{s.FromPeers + sign*other.FromPeers, s.FromOrigins + sign*other.FromOrigins, s.Reads.Plus(sign, other.Reads),
		s.FailedWrites + sign*other.FailedWrites}
}

// State is the most pressing thing about a host.
type State string

// A host's states.
const (
	Missing     State = "missing"
	Faulty      State = "faulty"
	OtherKey    State = "other-key"   // it runs, and is not at the origin's step of a key rotation
	Unreachable State = "unreachable" // it is checked in, and other hosts cannot connect to it
	Slow        State = "slow"
	Drained     State = "drained"
	Draining    State = "draining"
	Booting     State = "booting"
	Up          State = "up"
)

// Host is one host in a View.
type Host struct {
	Addr  string `json:"addr"`
	Name  string `json:"hostname"`
	Site  string `json:"site"`
	Rack  string `json:"rack"`
	State State  `json:"state"`
	Why   string `json:"why,omitempty"` // set if and only if it is Missing, Faulty, OtherKey, Unreachable or Slow
	VMs   int    `json:"vms"`
}

// Image is a published image, with the sums of its remembered VMs.
type Image struct {
	Name         string        `json:"name"`
	Digest       piece.Name    `json:"digest"`
	Size         int64         `json:"size"`
	Published    time.Time     `json:"published"`
	Stage        catalog.Stage `json:"stage"`
	Tags         []string      `json:"tags"`
	Labels       store.Labels  `json:"labels,omitzero"`
	Origins      []string      `json:"origins"` // those that answer and hold it
	Warm         Warmth        `json:"warm"`
	LastAttached time.Time     `json:"last_attached,omitzero"`
	Tally
	Storms []Storm `json:"storms"` // the latest first, at most maxStorms
	// Release is nil until a guest has read, and once the origin may have forgotten the first boots.
	Release *Release `json:"release,omitempty"`
}

// Troubled lists the hosts that are faulty, have another key, are unreachable, are slow or are missing, in that order, so that a dead rack buries nothing.
func (v View) Troubled() (hosts []Host) {
	for _, state := range []State{Faulty, OtherKey, Unreachable, Slow, Missing} {
		for _, h := range v.Hosts {
			if h.State == state {
				hosts = append(hosts, h)
			}
		}
	}
	return hosts
}

// Health is what an origin says of itself.
type Health struct {
	Problems   []string      `json:"problems,omitempty"`
	Key        keys.Trust    `json:"key,omitzero"`
	DueKeys    []string      `json:"due_keys,omitempty"` // its own, its hosts', its callers' and the witnesses' that will soon expire
	FreeBytes  int64         `json:"free_bytes"`
	StoreBytes int64         `json:"store_bytes"`
	Images     []string      `json:"images,omitempty"`  // that it holds
	AllBut     *AllBut       `json:"all_but,omitempty"` // in its place, only between members
	Lacking    int           `json:"lacking"`           // images that it has yet to copy
	CopyLag    time.Duration `json:"copy_lag_ns"`       // the age of the oldest of those

	Unfinished int       `json:"unfinished,omitempty"` // those of the lacking images whose upload has not ended
	Self       string    `json:"self,omitempty"`       // its address among the members
	Works      Service   `json:"works,omitempty"`
	IsWitness  bool      `json:"is_witness,omitempty"` // so it knows nothing of hosts and images
	Witnesses  []Witness `json:"witnesses,omitempty"`

	UncheckedBytes int64 `json:"unchecked_bytes"` // of the store, that the scrub is due to read
	MendedPieces   int64 `json:"mended_pieces"`   // that the scrub has repaired since the origin started
}

// Origin is one origin in a View.
type Origin struct {
	Addr    string `json:"addr"`
	Up      bool   `json:"up"` // if not, only Problems and MayBeWitness may be set
	HostsUp int    `json:"hosts_up"`
	// MayBeWitness marks a peer that does not answer, in a farm that has no log yet to say what it is.
	MayBeWitness bool `json:"may_be_witness,omitempty"`
	// Slow means that in the last minute the origins have held up boots on most hosts. Hosts do not say by which.
	Slow bool `json:"slow,omitempty"`
	pieceserver.Stats
	Health
}

// Origin describes the one that gave the view.
func (v View) Origin(addr string) Origin {
	return Origin{Addr: addr, Up: true, HostsUp: v.Counts.Up, Stats: v.Served, Health: v.Health}
}

// Farm is the fullest of the origins' views, and what each origin says of itself.
type Farm struct {
	View
	SeenFrom string `json:"seen_from"`
}

// Merge takes the view with the most hosts up, and of those the one that goes back furthest.
// Every origin hears the same reports, so views are never summed.
func Merge(addrs []string, views map[string]View) (f Farm) {
	origins := make([]Origin, len(addrs))
	for i, addr := range addrs {
		v, up := views[addr]
		if !up {
			origins[i].Addr = addr
			continue
		}
		origins[i] = v.Origin(addr)
		if f.SeenFrom == "" || v.Counts.Up > f.Counts.Up || v.Counts.Up == f.Counts.Up && v.Started.Before(f.Started) {
			f.View, f.SeenFrom = v, addr
		}
	}
	for _, addr := range addrs {
		f.takeFresherDisks(views[addr])
		f.Failing = withUnheard(f.Failing, views[addr].Failing, func(vm VM) bool { return vm.Failed() })
		f.Named = withUnheard(f.Named, views[addr].Named, func(VM) bool { return true })
	}
	f.Named = latestFirst(f.Named)
	f.setOrigins(origins)
	return f
}

// OnlyImage leaves out the other images, and their storms. It reports whether any has that name or tag.
func (f *Farm) OnlyImage(name string) bool {
	f.Images = slices.DeleteFunc(f.Images, func(image Image) bool { return image.Name != name && !slices.Contains(image.Tags, name) })
	f.Storms = []Storm{}
	for _, image := range f.Images {
		f.Storms = append(f.Storms, slices.DeleteFunc(slices.Clone(image.Storms), func(s Storm) bool { return s.Time == 0 })...) // 0.6.0 gives no time
	}
	return len(f.Images) > 0
}

// withUnheard adds those of another origin's VMs that are wanted, and that their hosts will not report again.
func withUnheard(own, others []VM, wanted func(VM) bool) []VM {
	all := slices.Clone(own)
	for _, vm := range others {
		listed := slices.ContainsFunc(own, func(known VM) bool { return keyOf(known.VM) == keyOf(vm.VM) })
		if !listed && (vm.Ended || vm.HostMissing) && wanted(vm) {
			all = append(all, vm)
		}
	}
	return all
}

// latestFirst orders VMs by their attaches, and keeps at most maxListed.
func latestFirst(vms []VM) []VM {
	slices.SortStableFunc(vms, func(a, b VM) int { return b.Since().Compare(a.Since()) })
	return vms[:min(len(vms), maxListed)]
}
