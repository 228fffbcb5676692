// Package farm is the origins' control API: its messages, and the client that nodes,
// publishers and other origins use. Pieces for guests travel over package link instead.
package farm

import (
	"time"

	"swarmboot/internal/grid"
	"swarmboot/internal/piece"
	"swarmboot/internal/store"
)

// Version changes whenever two releases cannot use each other's control API.
const Version = "1"

// Headers of every request.
const (
	HeaderVersion = "Swarmboot-Version"
	// HeaderOrigins lists the other origins that the caller knows, so that origins find each other.
	HeaderOrigins = "Swarmboot-Origins"
	// HeaderTombstones is the most removed names that the caller has seen an origin count.
	// The count never falls, so an origin with fewer has an old disk.
	HeaderTombstones = "Swarmboot-Tombstones"
)

// Limits of the API.
const (
	MaxOrigins = 16
	MaxMessage = 4 << 20  // bytes of JSON in a request, or in one Pulse
	maxReply   = 64 << 20 // bytes of JSON in a reply, or in one Update
)

// The API's paths. All take POST.
const (
	PathCheckIn = "/checkin" // a Hello and then Pulses -> Updates
	PathResolve = "/resolve" // Query -> Answer
	PathHandIn  = "/handin"  // Boot
)

// Image is a published image and its prefetch plan.
type Image struct {
	store.Record
	Plan piece.Ref `json:"plan"` // zero if there is none

	ticket uint64 // see Client.Release
}

// Query asks one origin for an image.
type Query struct {
	Name string `json:"name"`
	// Holder, if set, is about to start a VM on the image.
	Holder *Holder `json:"holder,omitempty"`
}

// Holder names a host, and a moment in the life of its process.
type Holder struct {
	Host   string `json:"host"`
	Run    string `json:"run"`    // new for each process
	Ticket uint64 `json:"ticket"` // how many queries this run has begun
}

// Answer is one origin's reply to a Query.
type Answer struct {
	Record store.Record `json:"record"`
	Plan   piece.Ref    `json:"plan"`
	// Unconfirmed means that the origin has yet to compare notes with its peers.
	Unconfirmed bool `json:"unconfirmed,omitempty"`
}

// Boot is a guest's profile on its way to an origin.
type Boot struct {
	Digest piece.Name `json:"digest"`
	ID     string     `json:"id"`
	Data   []byte     `json:"data"` // a marshalled profile.Boot
}

// Hello opens a check-in. The host is up for as long as the check-in stays open.
type Hello struct {
	Self grid.Member `json:"self"`
	Run  string      `json:"run"` // as in Holder
}

// Pulse is what a host says during a check-in.
type Pulse struct {
	Report Report `json:"report"`
	// Holds are the images that the host's VMs stand on, or are about to.
	Holds []piece.Name `json:"holds,omitempty"`
	// Remembered are the images that the host would attach if no origin answered.
	Remembered []piece.Name `json:"remembered,omitempty"`
	// Holds covers every Query up to Ticket, unless Resolving: one was unanswered.
	Ticket    uint64 `json:"ticket"`
	Resolving bool   `json:"resolving,omitempty"`
}

// Update is a change to an origin's view of the farm. A check-in's first holds the whole view.
type Update struct {
	Members []grid.Member `json:"members,omitempty"` // new or changed
	Gone    []string      `json:"gone,omitempty"`
	// Settled means that the origin has run long enough for every live host to have checked in.
	Settled bool     `json:"settled,omitempty"`
	Catalog *Catalog `json:"catalog,omitempty"` // nil if unchanged
	Removed []string `json:"removed,omitempty"` // images' names
}

// Catalog is what hosts hear of an origin's store.
type Catalog struct {
	Images     []store.Record `json:"images"`     // the newest ones
	Tombstones int            `json:"tombstones"` // how many names are removed
}

// Report is a host's account of itself.
type Report struct {
	Started     time.Time `json:"started"`    // the node's start
	FromPeers   int64     `json:"from_peers"` // bytes since the node started
	FromOrigins int64     `json:"from_origins"`
	Sent        int64     `json:"sent"`
	Reads       Reads     `json:"reads"`
	Suspects    []string  `json:"suspects,omitempty"`
	// VMs must list every disk on the host, kept ones included: gc spares only what they stand on.
	VMs []VM `json:"vms,omitempty"`
	// Detached has the last figures of the VMs detached lately.
	Detached []VM `json:"detached,omitempty"`
}

// VM is one guest's disk in a Report.
type VM struct {
	Name        string        `json:"name"`
	Image       string        `json:"image"`
	Digest      piece.Name    `json:"digest"`
	Attached    time.Time     `json:"attached"`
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
}
