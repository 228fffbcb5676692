package catalog

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
)

// Seed is what a folder with no log brings to the founding of one.
type Seed struct {
	Format  int            `json:"format,omitempty"` // that its member knows
	Witness bool           `json:"witness,omitempty"`
	Farm    FarmID         `json:"farm,omitempty"`    // that the folder has been in
	Records []store.Record `json:"records,omitempty"` // the store's, removed ones too
	Removed []string       `json:"removed,omitempty"` // its tombstones
	// Lost means that the folder has had a catalogue, which is damaged or gone.
	Lost  bool         `json:"lost,omitempty"`
	Older olderCatalog `json:"older,omitzero"`
}

// Encode gives a seed's form on the wire.
func (seed Seed) Encode() []byte {
	data, _ := json.Marshal(seed) // its times all came from JSON
	return data
}

// Found makes a log's first snapshot from its founders' seeds, by address. If previous is not nil, it is the snapshot of a lone
// origin that is getting further members, and their stores' records are only proposals.
func Found(previous []byte, encoded map[string][]byte) ([]byte, error) {
	s, members := newState(), map[string]Member{}
	var seeds []Seed
	for _, addr := range sortedKeys(encoded) {
		var seed Seed
		if err := json.Unmarshal(encoded[addr], &seed); err != nil {
			return nil, fmt.Errorf("what %s has brought cannot be read: %w", addr, err)
		}
		members[addr], seeds = Member{Witness: seed.Witness}, append(seeds, seed)
	}
	if previous != nil {
		if err := s.decode(previous); err != nil {
			return nil, err
		}
	}
	for _, seed := range seeds {
		if s.Farm.Excludes(seed.Farm) {
			return nil, fmt.Errorf("one origin's store is %w than another's (%q and %q), as when it is from before a rebuild: start the wrong one on an empty folder",
				ErrOtherFarm, s.Farm, seed.Farm)
		}
		s.Farm = cmp.Or(s.Farm, seed.Farm)
	}
	known := Format // to every founder
	for _, seed := range seeds {
		known = min(known, seed.Format)
	}
	if previous == nil {
		s.Format = known
	} else if known >= secondFormat { // The lone origin may be on a snapshot, and noteWaking will not see its earlier run.
		s.Doubted = new(s.Clock)
	}
	delete(s.Members, "")
	maps.Copy(s.Members, members)
	if previous == nil || len(s.Names) == 0 {
		s.plant(seeds)
	}
	if s.Farm == "" && len(members) > 1 && len(s.Names) > 0 {
		s.Farm = s.seededFarm()
	}
	s.loseOrigin()
	return json.Marshal(s)
}

// seededFarm is the ID of a farm that begins with these images. The same stores give the same ID, and the receipts then show
// whether such a farm has lost its log.
func (s *State) seededFarm() FarmID {
	return newFarmID(piece.Sum(fmt.Append(nil, s.liveRecords())).String())
}

// begin gives a lone origin's farm its ID before any command has, since a host has come to rely on its names. The ID is that of the
// first image, and every name counts as a change, so a copy from before this moment is of the same farm, and shows what it lacks.
func (s *State) begin() {
	records, h := s.liveRecords(), &s.History
	if s.Farm != "" || len(records) == 0 {
		return
	}
	var names []byte
	for _, record := range records {
		names = fmt.Appendln(names, record.Name, record.Digest)
	}
	s.Farm = newFarmID(piece.Sum(fmt.Appendln(nil, records[0].Name, records[0].Digest, records[0].Published.UnixNano())).String())
	h.Decided = max(h.Decided, uint64(len(s.Names)))
	h.Recent = []Decision{{ID: fmt.Sprintf("%.26s", piece.Sum(names))}}
	s.reach(h.Recent[0].ID, time.Time{})
}

// IsNewTo reports whether a farm has begun, and neither this catalogue nor a copy of it has been part of that.
func (c *Catalog) IsNewTo(farm FarmID) bool {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.state.Farm == "" && farm != "" && farm != c.state.seededFarm()
}

// plant fills an empty state with what some seeds have.
func (s *State) plant(seeds []Seed) {
	var older olderCatalog
	meanings, removed, lost, sound := map[string][]store.Record{}, map[string]bool{}, false, false
	for _, seed := range seeds {
		older.merge(seed.Older)
		for _, name := range seed.Removed {
			removed[name] = true
		}
		lost, sound = lost || seed.Lost, sound || !seed.Lost && seed.Farm != ""
	}
	older.addMeanings(meanings, removed)
	for _, seed := range seeds {
		for _, record := range seed.Records {
			if older.shares(record) || removed[record.Name] {
				meanings[record.Name] = addMeaning(meanings[record.Name], record)
			}
		}
	}
	s.Tags = older.tags()
	var live []store.Record
	for _, key := range sortedKeys(meanings) {
		switch records := meanings[key]; {
		case removed[key]:
		case len(records) == 1 && s.Tags[key].Image() == "":
			live = append(live, records[0])
		default: // the word has had two meanings, so it keeps neither, and each image gets a name of its own
			for _, record := range records {
				live = append(live, Aside(record))
			}
			removed[key] = true
			delete(meanings, key)
		}
	}
	s.number(live, older, lost)
	for _, key := range sortedKeys(removed) {
		// With no Seq, every host may have attached the image, and every restart came after it.
		name := Name{Record: store.Record{Name: key}, Freed: len(meanings[key]) == 0 && !older.mayBeHeld(key) || older.Names[key].Freed}
		if records := meanings[key]; len(records) == 1 {
			name.Record = records[0].Bare()
			name.Record.Seq, name.Record.Unranked = 0, false
		}
		s.discard(name)
	}
	s.settleTags()
	s.Hosts = older.hosts(s.Seq)
	if changes := older.changes(); changes > 0 { // so that receipts show a restore from an earlier catalogue
		s.History.Decided += changes
		s.History.Last.Number = s.History.Decided
	}
	if lost && !sound {
		s.History.Lost = &Receipt{}
	}
}

func addMeaning(records []store.Record, record store.Record) []store.Record {
	if slices.ContainsFunc(records, func(r store.Record) bool { return r.Digest == record.Digest }) {
		return records
	}
	record.Unfinished = false
	return append(records, record)
}

// number binds some records. Those that a catalogue had ranked keep their Seq, since tags' moves refer to it.
// If the catalogue is lost, their numbers may be from several histories.
func (s *State) number(records []store.Record, older olderCatalog, lost bool) {
	s.Seq = max(s.Seq, older.newest())
	for _, record := range slices.SortedFunc(slices.Values(records), store.OldestFirst) { // the unranked come last
		var former *uint64
		if row, known := older.Names[record.Name]; known && row.Seq < record.Seq { // origins took it while they were apart
			former = new(row.Seq)
		} else if record.Unranked || lost {
			former = new(record.Seq)
		}
		if record.Unranked {
			record.Seq, record.Unranked = s.Seq+1, false
		}
		s.setProvenance(record.Name, record.Provenance)
		s.setName(record.Name, Name{Record: record.Bare(), FormerSeq: former})
		s.Seq = max(s.Seq, record.Seq)
	}
}

// settleTags deletes the tags that cannot stand, and makes releases of the commits that have had a tag.
func (s *State) settleTags() {
	for tag, moves := range s.Tags {
		_, isName := s.Names[tag]
		if _, err := s.image(moves.Image()); moves.Image() != "" && (err != nil || isName) {
			s.Tags[tag] = moves.with(Move{Newest: s.Seq})
		}
		for _, move := range moves {
			if name, known := s.Names[move.Image]; known {
				name.Record.Commit = false
				s.setName(move.Image, name)
			}
		}
	}
}
