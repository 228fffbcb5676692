// Package catalog is what a farm knows of its images, tags, origins and hosts, and the rules that
// keep a name to one meaning and an image under its VMs. See docs/formats/catalog.md.
//
// Every origin keeps a Replica. Facts only grow, so replicas can exchange them in any order. Every host
// keeps a Ledger. The package opens no connection and starts no goroutine, so a simulation can run it.
package catalog

import (
	"bytes"
	"cmp"
	"slices"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
)

// Facts is a catalogue, or some rows of one.
type Facts struct {
	Farm    Farm              `json:"farm,omitzero"`
	Names   map[string]Name   `json:"names,omitempty"`
	Tags    map[string]Tag    `json:"tags,omitempty"`
	Members map[string]Member `json:"members,omitempty"` // by address
	Hosts   map[string]Host   `json:"hosts,omitempty"`   // by ID
}

// Name is what an image's name stands for.
type Name struct {
	Seq uint64 `json:"seq,omitempty"` // the lowest of any record that it has had
	// Records has one record, or one for each digest if the name is disputed, or none once it is removed.
	Records []store.Record `json:"records,omitempty"`
	// Notice is odd while an origin may be removing the name.
	Notice uint64 `json:"notice,omitempty"`
	// Unfinished marks a commit that has yet to succeed. No host may attach it.
	Unfinished bool `json:"unfinished,omitempty"`
	// Promoted marks a commit that a tag has made a release.
	Promoted bool `json:"promoted,omitempty"`
	// Shareable marks a commit that may be given a record: some store has had one, or it is a contributor's file and no guest's disk.
	// The third release's commits fail by getting no record, and are never Unfinished.
	Shareable bool `json:"shareable,omitempty"`
	// Freed marks a removed name on which a gc found no claim, so its data may be gone from any store. It does not speak for a
	// known host, to which an origin on a backup may have given the image since.
	Freed bool `json:"freed,omitempty"`
}

func bound(record store.Record) Name { return Name{Seq: record.Seq, Records: []store.Record{record}} }

// with returns the fact that the name has a record.
func (n Name) with(record store.Record) Name {
	n.Records = []store.Record{record}
	return n
}

func (n Name) removed() bool { return len(n.Records) == 0 }
func (n Name) noticed() bool { return n.Notice%2 == 1 }

// doubtful reports whether a name may be that of a commit which failed under the third release.
func (n Name) doubtful() bool {
	return len(n.Records) == 1 && n.Records[0].Commit && !n.Unfinished && !n.Shareable
}

// rank is the name's place in the order of publishing.
func (n Name) rank() uint64 {
	seq := n.Seq
	for _, record := range n.Records {
		seq = max(seq, record.Seq)
	}
	return seq
}

// record returns the name's record with a digest, if it has one.
func (n Name) record(digest piece.Name) (store.Record, bool) {
	if i := slices.IndexFunc(n.Records, func(r store.Record) bool { return r.Digest == digest }); i >= 0 {
		return n.Records[i], true
	}
	return store.Record{}, false
}

func (n Name) join(other Name) Name {
	joined := Name{Seq: min(n.Seq, other.Seq), Freed: n.Freed || other.Freed}
	if n.removed() || other.removed() {
		return joined
	}
	joined.Notice, joined.Unfinished, joined.Promoted = max(n.Notice, other.Notice), n.Unfinished && other.Unfinished, n.Promoted || other.Promoted
	joined.Shareable = n.Shareable || other.Shareable
	all := slices.Concat(n.Records, other.Records)
	joined.Records = slices.SortedFunc(slices.Values(all), func(a, b store.Record) int {
		return cmp.Or(compareDigests(a.Digest, b.Digest), store.OldestFirst(a, b), compareDigests(a.Parent, b.Parent))
	})
	joined.Records = slices.CompactFunc(joined.Records, func(a, b store.Record) bool { return a.Digest == b.Digest })
	for i, record := range joined.Records { // an origin that knows no commits passes one on as a release
		joined.Records[i].Commit = !joined.Promoted && slices.ContainsFunc(all, func(r store.Record) bool { return r.Digest == record.Digest && r.Commit })
	}
	return joined
}

func compareDigests(a, b piece.Name) int { return bytes.Compare(a[:], b[:]) }

// Member is an origin. Each word of the operator's adds one: it is odd while the origin is forgotten.
type Member uint64

func (m Member) forgotten() bool          { return m%2 == 1 }
func (m Member) join(other Member) Member { return max(m, other) }

// Statement is a host's account of its images. Only the host makes one.
type Statement struct {
	Version uint64       `json:"version"`
	Addr    string       `json:"addr"`
	Uses    []piece.Name `json:"uses,omitempty"` // what its VMs stand on, or are about to
	// Released are removed names that nothing on the host stands on, or ever will again.
	Released []string `json:"released,omitempty"`
	Drained  bool     `json:"drained,omitempty"` // so that an origin which has never met the host does not miss it
	Hearsay
	Trail Trail `json:"trail,omitempty"`
}

// Host is a data folder that has called an origin.
type Host struct {
	Statement
	// Horizon bounds the Seq of the images that the host can have attached. An origin saves it before it answers.
	Horizon   uint64 `json:"horizon,omitempty"`
	Forgotten bool   `json:"forgotten,omitempty"` // until its next statement
	// Forked means that two copies of a folder have spoken under this ID. Neither may again, so it releases nothing.
	Forked bool `json:"forked,omitempty"`
}

func (h Host) join(other Host) Host {
	if other.Version > h.Version || other.Version == h.Version && (other.Forgotten || !h.Forgotten && len(other.Released) > len(h.Released)) { // see heardAs
		h, other = other, h
	}
	h.Horizon = max(h.Horizon, other.Horizon)
	h.Forked = h.Forked || other.Forked || !h.continues(other.Statement)
	if h.Forgotten {
		return h
	}
	if h.Forked {
		h.Addr, h.Hearsay, h.Released, h.Trail = max(h.Addr, other.Addr), h.Hearsay.join(other.Hearsay), nil, nil
	}
	if h.Forked || h.Version == 0 { // origins kept the first release's holds apart
		h.Uses = slices.Compact(slices.SortedFunc(slices.Values(slices.Concat(h.Uses, other.Uses)), compareDigests))
	}
	return h
}

// admits reports whether a statement is from the folder that this ID stands for, and not from a copy.
func (h Host) admits(s Statement) bool { return !h.Forked && s.continues(h.Statement) }

// covers reports whether gc would spare an image for the host, until the host releases it.
func (h Host) covers(seq uint64) bool { return h.Addr != "" && !h.Forgotten && h.Horizon >= seq }
