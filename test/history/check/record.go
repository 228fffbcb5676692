// Package check judges a record of a farm's run against docs/promises.md. It does no I/O, and
// imports nothing of Swarmboot.
package check

import "time"

// Span is a stretch of time, counted from the start of the run on one clock. The event that it
// describes happened somewhere inside it.
type Span struct{ Start, End time.Duration }

func (s Span) overlaps(other Span) bool { return s.Start <= other.End && other.Start <= s.End }
func (s Span) took() time.Duration      { return s.End - s.Start }

// Record is all that was seen from outside a farm. Machines go by name.
type Record struct {
	Needs          []Need
	Hosts, Origins []string
	Witnesses      []string
	Faults         []Fault
	Burdens        []Fault // full disks and busy loops, under which a machine does not count as failed
	Wipes          []Fault // each from an origin's getting an empty disk until it first answers
	Disks          []*Disk
	Jobs           []*Job
	Builds         []*Build
	Accounts       []*Account
	Published      map[string]Files // of the images with parts, by name
	Copies         []Copy
	Pieces         []uint64 // the keys of the pieces of images whose publish or commit succeeded, in the order that they became known
	Private        []uint64 // keys that guests' writes would have, if they were pieces
	Abandoned      []uint64 // the keys of pieces with guests' writes that a failed commit made
	Lives          []*Life
	Commands       []Command
	Revoked        []Command // those whose key had been revoked before they began, which are not among Commands
	Stores         []Store
	Repairs        []Repair
	Restore        *Restore
	Usage          map[string][]Usage // of machines that never restarted, at even intervals
	Rested         map[string]int64   // the memory, once the load had ended, of those that kept compiling plans for a huge image
	RestedFiles    map[string]int     // all the descriptors, once the load had ended, of those whose Usage leaves out open packs
}

// Fault lasts from just before the damage until the machines serve again.
type Fault struct {
	Span
	Kind     string
	Machines []string
}

// FullDisk is the kind of burden under which a machine may refuse new data.
const FullDisk = "full disk"

// DamagedDisk is the kind of fault under which gc may refuse to work, until verify has run.
const DamagedDisk = "damaged disk"

// Disk is one VM's history.
type Disk struct {
	Host, VM string
	Image    string
	Attached Span
	Sectors  int
	Limit    int64 // of its overlay, in bytes; 0 is none
	Greedy   bool  // it asks for more at once than the deadline is promised for
	Early    bool  // it read only while its image's upload was unfinished, and so with no deadline
	Ops      []Op  // a write's number is its index here
}

// OpKind is a request's type.
type OpKind uint8

// The requests.
const (
	Read OpKind = iota
	Write
	Zero
	Flush
	Connect // recorded only if the guest gave up
)

func (k OpKind) String() string { return [...]string{"read", "write", "zero", "flush", "connect"}[k] }

// Op is a request and its answer, in sectors of 512 bytes.
type Op struct {
	Span
	Kind         OpKind
	First, Count int
	FUA          bool          // a write that must be durable once acknowledged
	Kept         bool          // it was sent to the disk while that was kept
	BesideFile   bool          // it was sent to a socket while the disk was mounted as a file
	Committed    bool          // it was a read of an image made from the kept disk
	Connection   int           // which of the guest's connections took it
	Full         bool          // the error was ENOSPC
	Virtio       bool          // it went by vhost-user-blk, whose errors give no cause
	Error        string        // "" if it was acknowledged
	Broken       bool          // the error was the connection's end, so the request may have taken effect
	Dialled      time.Duration // when the guest began to make that connection
	Got          []Run         // what a read returned
}

// Run is a stretch of sectors with the same kind of content.
type Run struct {
	Count int
	Content
}

// Content is what a sector's bytes equal. Only Image and Zeros can both be true; with no field set, it is garbage.
type Content struct {
	Image   bool // the published image at this place
	Zeros   bool
	Foreign bool // some other guest's write
	Written bool // what this guest's write number Write put at this place
	Write   int
}

// Life is one process of a host, as a peer saw it.
type Life struct {
	Span
	Host    string
	Lying   bool     // it was built to send wrong bytes
	Tainted bool     // its cache was damaged, emptied or replaced just before it started
	Crowded bool     // its cache may have evicted pieces, and it kept no journal that would say which
	Evicted []uint64 // the pieces of the files that it deleted from a full cache
	Adverts []uint64
	Answers []Answer

	PowerLost bool // it ended so. Then its cache was searched for Record.Pieces[:Searched]
	Searched  int
	Survivors []uint64 // the pieces found whole
}

// Answer is a host's reply to a request for what it holds.
type Answer struct {
	Key        uint64
	Advertised bool // in this life, before the request
	Refused    bool
	Stalled    bool // it was refused just after the process had given up on a slow read of its cache, and was asked for again at once
	Again      bool // this answers that request
	Wrong      bool // the bytes do not hash to the name
	Private    bool // the bytes hold a guest's write
}

// Store is what one origin had on its disk, after it lost power, caught up or was repaired.
type Store struct {
	Span
	Origin string
	Whole  map[string]string // the digests of the images with every piece sound, by name
	// Replaceable means that `images --check` had just passed. Only then is Spared filled in.
	Replaceable bool
	Spared      []string // the removed images with every piece sound
}

// Repair is what a verify, which ran within its span, left undone.
type Repair struct {
	Span
	Neglected []string // the images that still lacked a piece which the other origin had both before and after
}

// Usage is one sample of a process.
type Usage struct {
	RSS         int64
	Descriptors int
}
