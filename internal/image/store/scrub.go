package store

import (
	"context"
	"slices"
	"time"
)

// scrubEvery is how often a pack is read through.
const scrubEvery = 3 * 24 * time.Hour

// A Scrubber reads a store's packs in turn, so that rot is found while another origin still has a sound copy.
// It is for one goroutine.
type Scrubber struct {
	store *Store
	pace  func(ctx context.Context, bytes int) error
	tried map[Scrubbing]time.Time // stands in for receipts that could not be written
}

// A Scrubbing is a pack that is due to be read.
type Scrubbing struct {
	Bytes int64
	pack  *pack
	stamp string
}

// NewScrubber returns a Scrubber that calls pace before it reads.
func (s *Store) NewScrubber(pace func(ctx context.Context, bytes int) error) *Scrubber {
	return &Scrubber{store: s, pace: pace}
}

// Due lists the packs that have changed or have not been checked lately, the longest unchecked first.
// It also deletes the receipts of packs that are gone.
func (c *Scrubber) Due() ([]Scrubbing, error) {
	s := c.store
	receipts, err := s.listOwn(checkedDir, ownPack) // before the packs, since a pack precedes its receipt
	if err != nil {
		return nil, err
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
		if time.Since(checked[job]) >= scrubEvery {
			checked[job] = s.readReceipt(p).checked
		}
		if time.Since(checked[job]) >= scrubEvery {
			due = append(due, job)
		}
	}
	c.tried = checked
	slices.SortFunc(due, func(a, b Scrubbing) int { return checked[a].Compare(checked[b]) })
	for _, name := range receipts {
		if !present[name] {
			_ = s.fs.Remove(s.path(checkedDir, name)) // or the next call will
		}
	}
	return due, nil
}

// Scrub checks a pack's pieces and rows. It returns how many pieces it leaves with no good copy, which Missing then lists.
func (c *Scrubber) Scrub(ctx context.Context, job Scrubbing) (lost int, err error) {
	s, p := c.store, job.pack
	t := s.recent()
	if t.packs[p.number] == nil { // it was collected
		return 0, nil
	}
	var own entries
	for _, e := range t.entries {
		if e.pack == p.number {
			own = append(own, e)
		}
	}
	paced := s.inspect(t)
	paced.before = c.pace
	sound, err := paced.check(ctx, own)
	if err != nil {
		return 0, err
	}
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
	s.writeReceipt(p, []byte(job.stamp), checked)
	return lost, nil
}
