package store

import (
	"context"
	"slices"
	"time"

	"swarmboot/internal/image/piece"
)

// scrubEvery is how often a pack is read through.
const scrubEvery = 3 * 24 * time.Hour

// A Scrubber reads a store's packs in turn, so that rot is found while another origin still has a sound copy.
// It is for one goroutine.
type Scrubber struct {
	store *Store
	pace  func(ctx context.Context, bytes int) error
	tried map[Scrubbing]time.Time // stands in for check records that could not be written
}

// A Scrubbing is a pack that is due to be read.
type Scrubbing struct {
	Bytes int64
	pack  *pack
	stamp string
}

// NewScrubber returns a Scrubber that calls pace before it reads.
func (s *Store) NewScrubber(pace func(ctx context.Context, bytes int) error) *Scrubber {
	return &Scrubber{store: s, pace: pace, tried: map[Scrubbing]time.Time{}}
}

// Due lists the packs that have changed, have not been checked lately or lack their sums, the longest unchecked first.
// It also deletes the check records and sums of packs that are gone.
func (c *Scrubber) Due() ([]Scrubbing, error) {
	s := c.store
	notes := map[string][]string{}
	for _, folder := range noteDirs {
		names, err := s.listOwn(folder, ownPack()) // before the packs, since a pack precedes its notes
		if err != nil {
			return nil, err
		}
		notes[folder] = names
	}
	t, err := s.refresh()
	if err != nil {
		return nil, err
	}
	var due []Scrubbing
	present, checked := map[string]bool{}, map[Scrubbing]time.Time{}
	for _, p := range t.packs {
		present[p.name] = true
		stamp, _ := s.stamp(p.name) // Scrub meets the same error
		job := Scrubbing{p.size, p, string(stamp)}
		checked[job] = c.tried[job]
		if time.Since(checked[job]) >= scrubEvery && s.hasSums(p) {
			checked[job] = s.readCheckRecord(p).checked
		}
		if time.Since(checked[job]) >= scrubEvery {
			due = append(due, job)
		}
	}
	c.tried = checked
	slices.SortFunc(due, func(a, b Scrubbing) int { return checked[a].Compare(checked[b]) })
	for folder, names := range notes {
		s.giveUp(folder, slices.DeleteFunc(names, func(name string) bool { return present[name] }))
	}
	return due, nil
}

// Packs is how many Due has last looked through.
func (c *Scrubber) Packs() int { return len(c.tried) }

// Scrub checks a pack's pieces and rows, and writes its sums. It returns how many pieces it leaves with no good copy, which Missing then lists.
func (c *Scrubber) Scrub(ctx context.Context, job Scrubbing) (lost int, err error) {
	s, p := c.store, job.pack
	t := s.recent()
	if t.packs[p.number] == nil { // it was collected
		return 0, nil
	}
	own, err := s.entriesAt(t, p, nil)
	if err != nil {
		return 0, err
	}
	paced := s.inspect(t)
	paced.before = c.pace
	sums := make([]key, len(own))
	sound, err := paced.checkWith(ctx, own, func(i int, stored []byte) bool {
		if keyOf(piece.Sum(stored)) != own[i].key {
			return false
		}
		sums[i] = sumOf(own[i].key, checksumOf(stored))
		return true
	})
	if err != nil {
		return 0, err
	}
	s.writeSums(p.name, sums)
	var doubted []key
	for i, e := range own {
		if !sound[i] {
			doubted = append(doubted, e.key)
		}
	}
	lacks, err := s.inspect(s.recent()).lacks(ctx, doubted) // another copy counts only once it is read
	if err != nil {
		return 0, err
	}
	lost = len(slices.DeleteFunc(lacks, func(lacks bool) bool { return !lacks }))
	checked := time.Now()
	c.tried[job] = checked
	if lost > 0 { // it is due again after a restart, which may follow a change of cable
		checked = checked.Add(-scrubEvery)
	}
	s.writeCheckRecord(p, []byte(job.stamp), checked)
	return lost, nil
}
