// Package originapi has the messages of the origins' control API. Package originclient makes the calls.
// Pieces for guests travel over package link instead.
package originapi

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/platform/health"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/swarm/grid"
)

// Version changes whenever two releases cannot use each other's control API.
const Version = "3"

// HeaderVersion is in every request.
const HeaderVersion = "Swarmboot-Version"

// Optional is in the query of each request of a command that can do without the origin. One whose disk hangs then fails it.
const Optional = "optional"

// Limits of the API.
const (
	MaxOrigins = 16
	MaxMessage = 4 << 20   // bytes of JSON in a request, or in one Pulse
	MaxReply   = 256 << 20 // bytes in a reply, a message between members or one Update: a full catalogue of the longest names, and its hosts
)

// The API's paths. All take POST.
const (
	PathCheckIn = "/checkin" // a Hello and then Pulses -> a Welcome and then Updates
	PathResolve = "/resolve" // Query -> Answer
	PathAwait   = "/await"   // a catalog.Ref -> false if it is not there yet, and then true
	PathGone    = "/gone"    // a digest -> whether the origin has no record of the image, and lacks some of it
	PathHandIn  = "/handin"  // Boot
	PathLearn   = "/learn"   // profile.Report -> Lesson
)

// Query asks one origin for an image.
type Query struct {
	Name string `json:"name"` // or a tag
	// By, if set, is about to start a VM on the image.
	By *catalog.Caller `json:"by,omitempty"`
	// StaleOK asks for a name as the origin last knew it, if the log cannot confirm it at once.
	StaleOK bool `json:"stale_ok,omitempty"`
	// IndexVersion is the newest version of an index page that the caller reads. 0.6.0 leaves it out, and reads version 1.
	IndexVersion int `json:"index_version,omitempty"`
}

// Answer is one origin's reply to a Query.
type Answer struct {
	Record store.Record `json:"record"`
	Plan   piece.Ref    `json:"plan"`
	// HasParts spares the hosts a wait for the root page of every other image. An origin that cannot tell in time sets it too.
	HasParts bool `json:"has_parts,omitempty"`
	// Unconfirmed means that the origin could not reach the log, and gives a name as it last knew it. 0.6.0 does so without StaleOK.
	Unconfirmed bool `json:"unconfirmed,omitempty"`
	// AlwaysAlone means that the origin's log has never had another member. It may be a snapshot from before others joined.
	AlwaysAlone bool   `json:"always_alone,omitempty"`
	Run         string `json:"run,omitempty"` // as in Identity
}

// Boot is a guest's profile on its way to an origin.
type Boot struct {
	Digest piece.Name `json:"digest"`
	ID     string     `json:"id"`
	Data   []byte     `json:"data"` // a marshalled profile.Boot
}

// Hello opens a check-in. The host is up for as long as the check-in stays open.
type Hello struct {
	Self    grid.Member    `json:"self"`
	Run     string         `json:"run"` // new for each process
	Caller  catalog.Caller `json:"caller"`
	Origins []string       `json:"calls"`           // those that it names
	Knows   []string       `json:"knows,omitempty"` // the names that it may attach with no origin
	Roster  RosterSums     `json:"roster,omitzero"` // of the roster that it has
	// Returning means that this process has been checked in here before, so the other hosts most likely have its entry as it is.
	Returning bool `json:"returning,omitempty"`
	// Identifies means that the host gives its ID to whoever opens a link to it.
	Identifies bool `json:"identifies,omitempty"`
}

// Welcome answers a Hello.
type Welcome struct {
	Version uint64          `json:"version"`           // of the host's last statement that the origin had
	Removed []string        `json:"removed,omitempty"` // among Hello.Knows
	Origins int             `json:"origins"`           // members, or 0 if it is not sure
	Clash   bool            `json:"clash,omitempty"`   // another host is checked in with this address
	Receipt catalog.Receipt `json:"receipt,omitzero"`
}

// Pulse is what a host says during a check-in. Each part is nil if it is unchanged.
type Pulse struct {
	Report    *Report            `json:"report,omitempty"`
	Statement *catalog.Statement `json:"statement,omitempty"`
	Reply     *Reply             `json:"reply,omitempty"`
}

// Update is a change to an origin's view of the farm. A check-in's first holds the whole view,
// except that an origin which has just started tells a returning host of the members once the others have returned too.
type Update struct {
	// An update with an Ask has nothing else.
	Ask *Ask `json:"ask,omitempty"`

	Members []grid.Member `json:"members,omitempty"` // new or changed
	// Kept stands for further Members: those in these buckets of the roster that the Hello summed.
	Kept BucketSet `json:"kept,omitempty"`
	Gone []string  `json:"gone,omitempty"`
	// Settled means that the origin has run long enough for every live host to have checked in.
	Settled bool `json:"settled,omitempty"`
	// Storm means that guests are booting, so placement waits on every host.
	Storm bool `json:"storm,omitempty"`
	// Placing means that hosts still lack their shares or hot sets, so filling waits on every host.
	Placing bool `json:"placing,omitempty"`
	// Revoked is the sum of the origin's revocations. A host that has another exchanges revocations with it.
	Revoked string `json:"revoked,omitempty"`
	// Images join the list of the newest, and the names in Unlisted leave it.
	Images   []store.Record `json:"images,omitempty"`
	Unlisted []string       `json:"unlisted,omitempty"`
	// Tags are those that have moved, the latest first.
	Tags []catalog.Pointer `json:"tags,omitempty"`
	// Trash, unless nil, is the catalogue's.
	Trash *[]string `json:"trash,omitempty"`
	// Receipt is set if it has changed.
	Receipt catalog.Receipt `json:"receipt,omitzero"`
	// Orders are those given lately. A host may hear of one more than once.
	Orders []WarmOrder `json:"orders,omitempty"`
	// Previews are of the images being uploaded. A host that checks in later never hears of them.
	Previews []Preview `json:"previews,omitempty"`
}

// Report is a host's account of itself.
type Report struct {
	Hostname     string       `json:"hostname,omitempty"`
	Drain        grid.Drain   `json:"drain,omitempty"`
	Mbit         int          `json:"mbit,omitempty"` // as in grid.Member
	Stock        grid.Stock   `json:"stock,omitempty"`
	Started      time.Time    `json:"started"`    // the node's start
	FromPeers    int64        `json:"from_peers"` // bytes since the node started
	FromOrigins  int64        `json:"from_origins"`
	Sent         int64        `json:"sent"`
	Reads        Reads        `json:"reads"`
	Suspects     []string     `json:"suspects,omitempty"`
	Unreachable  []string     `json:"unreachable,omitempty"` // those of them to which it cannot connect
	VMs          []VM         `json:"vms,omitempty"`         // kept ones too
	FailedWrites int64        `json:"failed_writes,omitempty"`
	Problem      string       `json:"problem,omitempty"` // with its disk
	Pause        health.Pause `json:"pause,omitzero"`    // the node's last
	Awaited      []string     `json:"awaited,omitempty"` // those asked for the piece that a slow read has longest waited for
	Key          keys.Trust   `json:"key,omitzero"`      // of the key in use
	// KeyStanding is also of the key in use, and Revoked is the sum of the revocations that the host has.
	KeyStanding keys.Standing `json:"key_standing,omitzero"`
	Revoked     string        `json:"revoked,omitempty"`
	Version     string        `json:"version,omitempty"`
	FreeBytes   int64         `json:"free_bytes,omitempty"` // on its data folder's disk
	Share       float64       `json:"share,omitempty"`      // of its row's slots
	Ephemeral   bool          `json:"ephemeral,omitempty"`
	// Busy means that its guests are booting, or waiting for pieces.
	Busy bool `json:"busy,omitempty"`
	// Detached has the last figures of detached VMs, the oldest first. Follow leaves out those that an origin has heard.
	Detached []VM `json:"detached,omitempty"`
	// Awaiting has the VMs that wait for an image to be published, with only their Name, that Image, and the wait's start as Attached.
	Awaiting []VM `json:"awaiting,omitempty"`
	// Images is by name, for those that the host has placed and still holds, or is warming. One that has failed does not fit its cache.
	Images map[string]WarmState `json:"images,omitempty"`
	// Warmed is by the IDs of the latest orders.
	Warmed map[string]WarmOutcome `json:"warmed,omitempty"`
	// SlowRead and Failed are the times of the latest slow read, and failed read or write. They and all its other times are on the
	// host's clock, and so is Dated, which Follow sets.
	SlowRead time.Time `json:"slow_read,omitzero"`
	Failed   time.Time `json:"failed,omitzero"`
	Dated    time.Time `json:"dated,omitzero"`
	// Told is what the host had last sent to this origin before the present check-in.
	Told *Totals `json:"told,omitempty"`
	// ToldDetached is just after the end of the last VM that this origin had heard of by then, and that Detached leaves out.
	ToldDetached time.Time `json:"told_detached,omitzero"`
}

// Age is how long before the report one of its times was, or 0 if that is not set.
func (r Report) Age(of time.Time) time.Duration {
	if r.Dated.IsZero() || of.IsZero() {
		return 0
	}
	return max(0, r.Dated.Sub(of))
}

// Totals are counts of what a host has received and served.
type Totals struct {
	FromPeers    int64 `json:"from_peers"`
	FromOrigins  int64 `json:"from_origins"`
	Reads        Reads `json:"reads"`
	FailedWrites int64 `json:"failed_writes"`
}

// Totals returns the counts since the node's start.
func (r Report) Totals() Totals { return Totals{r.FromPeers, r.FromOrigins, r.Reads, r.FailedWrites} }

// VM is one guest's disk in a Report.
type VM struct {
	Name        string        `json:"name"`
	Image       string        `json:"image"`
	Tag         string        `json:"tag,omitempty"` // by which it was attached
	Digest      piece.Name    `json:"digest"`
	Refused     bool          `json:"refused,omitempty"`
	Attached    time.Time     `json:"attached"`
	Resumed     time.Time     `json:"resumed,omitzero"` // when it last ceased to be kept
	Kept        bool          `json:"kept,omitempty"`
	Booting     bool          `json:"booting,omitempty"`
	Boot        time.Duration `json:"boot_ns"`
	Reads       int64         `json:"reads"`
	SlowReads   int64         `json:"slow_reads"`
	FailedReads int64         `json:"failed_reads"`
	ReadP50     time.Duration `json:"read_p50_ns"`
	ReadP99     time.Duration `json:"read_p99_ns"`
	ReadMax     time.Duration `json:"read_max_ns"`
	WaitPeer    time.Duration `json:"wait_peer_ns"`
	WaitOrigin  time.Duration `json:"wait_origin_ns"`
	WaitDisk    time.Duration `json:"wait_disk_ns"`
	// UnansweredReads are those whose client left first, and UnansweredFor is the longest of their waits.
	// Reads, SlowReads and ReadMax include them, and also the reads in progress that are already slow.
	UnansweredReads int64         `json:"unanswered_reads,omitempty"`
	UnansweredFor   time.Duration `json:"unanswered_ns,omitempty"`
	// WaitNode is the longest for which its node was paused or down.
	WaitNode time.Duration `json:"wait_node_ns,omitempty"`
	// WaitPaused is the time for which its node was paused while it had a read in progress. The first three waits leave that out.
	WaitPaused time.Duration `json:"wait_paused_ns,omitempty"`
	// WaitAttach runs from Attached, when its job asked for the disk, until the disk was ready.
	WaitAttach time.Duration `json:"wait_attach_ns,omitempty"`
	// Spent covers only the boot, whereas the waits above go on after it. 0.6.0 leaves it out.
	Spent Spent `json:"spent,omitzero"`
	// Waiting counts the reads in progress, and WaitingFor is the age of the oldest.
	Waiting      int           `json:"waiting,omitempty"`
	WaitingFor   time.Duration `json:"waiting_ns,omitempty"`
	FailedWrites int64         `json:"failed_writes,omitempty"`
	Failure      string        `json:"failure,omitempty"`  // why the last read or write failed
	Copy         bool          `json:"copy,omitempty"`     // the whole disk was read in order, which is no boot
	Outcome      Outcome       `json:"outcome,omitempty"`  // only in Report.Detached
	Withdrawn    time.Time     `json:"withdrawn,omitzero"` // likewise
	Disks        []NamedDisk   `json:"disks,omitempty"`    // after the first
}

// NamedDisk is a further disk of a VM. A blank one has no image.
type NamedDisk struct {
	Name  string `json:"name"`
	Image string `json:"image,omitempty"`
	Tag   string `json:"tag,omitempty"`
}

// Since is when the disk's latest guest got it.
func (vm VM) Since() time.Time {
	if vm.Resumed.IsZero() {
		return vm.Attached
	}
	return vm.Resumed
}

// Outcome is how a VM came to lose its disk. It is "" after a plain detach.
type Outcome string

// The outcomes.
const (
	JobPassed   Outcome = "passed"
	JobFailed   Outcome = "failed"
	JobVanished Outcome = "vanished" // without detaching
	Forced      Outcome = "forced"
)

// Abrupt reports whether the guest is known not to have finished well.
func (o Outcome) Abrupt() bool { return o != "" && o != JobPassed }

// State says in a few words what the disk is doing.
func (vm VM) State() string {
	switch {
	case vm.Refused:
		return "refused"
	case vm.Kept:
		return "kept"
	case vm.Failed():
		return "I/O errors"
	case vm.Stuck():
		return "stuck"
	case vm.Booting:
		return "booting"
	case vm.Boot > 0:
		return "booted in " + vm.Boot.Round(100*time.Millisecond).String()
	case vm.Copy:
		return "copied"
	default:
		return "attached"
	}
}

// Failed reports whether any of the guest's reads or writes has failed.
func (vm VM) Failed() bool { return vm.FailedReads+vm.FailedWrites > 0 }

// Stuck reports whether a read in progress is already slow.
func (vm VM) Stuck() bool { return vm.WaitingFor > SlowRead }

// GaveUp reports whether the guest left a slow read behind that was never answered.
func (vm VM) GaveUp() bool { return vm.UnansweredFor > SlowRead }

// Matches reports whether the disk has this image or tag. Any disk matches "".
func (vm VM) Matches(image string) bool {
	return image == "" || image == vm.Image || image == vm.Tag ||
		slices.ContainsFunc(vm.Disks, func(d NamedDisk) bool { return image == d.Image || image == d.Tag })
}

// Images says what the VM's disks stand on.
func (vm VM) Images() string {
	words := []string{vm.Image}
	for _, d := range vm.Disks {
		words = append(words, d.Name+"="+cmp.Or(d.Image, "blank"))
	}
	return strings.Join(words, " ")
}

// Age says how long ago the disk was made, if that is known.
func (vm VM) Age() string {
	if vm.Attached.IsZero() {
		return "-"
	}
	return time.Since(vm.Attached).Round(time.Second).String()
}

// Seconds reports whether an answer has the same image as another, or is from a second address of the same process.
func (a Answer) Seconds(other Answer) bool {
	return a.AlwaysAlone && (a.Record.SameImage(other.Record) || a.Run != "" && a.Run == other.Run)
}
