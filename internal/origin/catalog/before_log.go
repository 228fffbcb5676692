package catalog

import (
	"cmp"
	"errors"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/internal/platform/statefile"
	"swarmboot/internal/platform/vfs"
)

// This file converts what the releases from before the log stored. Each origin had a catalogue of its own, and any two could be
// merged in any order. The founding of the log does that one last time.

const (
	// markerFile had the whole catalogue in version 1. Version 2 has only the farm's ID. It shows that the folder has had a log,
	// and keeps older programs from starting on it.
	markerFile    = "catalog.json"
	markerVersion = 2
	// logFile is package raftlog's. Beside it, tombstones with no sound marker do not show that the folder is from before farms had IDs.
	logFile = "log.json"

	// OriginalFarm is every farm from before there were IDs.
	OriginalFarm FarmID = "original"
)

var olderFiles = []string{"farm.json", "hosts.json", "contacts.json", "starts.json", "released.json", "holds.json", "remembered.json", "peers.json",
	"catalog.json.damaged", "hosts.json.damaged", "holds.json.damaged", "remembered.json.damaged"}

type olderFarm struct {
	ID      FarmID `json:"id"`
	Founded bool   `json:"founded,omitempty"`
}

type olderCatalog struct {
	Farm    olderFarm              `json:"farm,omitzero"`
	Names   map[string]olderName   `json:"names,omitempty"`
	Tags    map[string][]olderMove `json:"tags,omitempty"`
	Members map[string]uint64      `json:"members,omitempty"` // odd for one that is forgotten
	Hosts   map[string]olderHost   `json:"hosts,omitempty"`
}

type olderName struct {
	Seq        uint64         `json:"seq,omitempty"`
	Records    []store.Record `json:"records,omitempty"` // one for each digest, or none once it is removed
	Unfinished bool           `json:"unfinished,omitempty"`
	Promoted   bool           `json:"promoted,omitempty"`
	Shareable  bool           `json:"shareable,omitempty"`
	Freed      bool           `json:"freed,omitempty"`
	Unreadable bool           `json:"unreadable,omitempty"` // a store has a damaged record of it; no file has this
}

type olderMove struct {
	Move
	ID    string   `json:"id"`
	After []string `json:"after,omitempty"` // the IDs of the moves that it replaced
}

type olderHost struct {
	Host
	Forgotten bool `json:"forgotten,omitempty"`
}

// ReadSeed reads a store's folder as if it had no log.
func ReadSeed(disk vfs.FS, dir string, st *store.Store) (seed Seed, err error) {
	r := olderReader{disk: disk, dir: dir}
	seed.Older = r.catalog()
	seed.Format, seed.Lost = Format, r.lost
	if seed.Older.Farm.Founded {
		seed.Farm = seed.Older.Farm.ID
	}
	var recordsErr, removedErr error
	seed.Records, recordsErr = st.Records()
	seed.Removed, removedErr = st.Removed()
	if _, noLog := disk.Stat(filepath.Join(dir, logFile)); seed.Farm == "" && len(seed.Removed) > 0 && noLog != nil {
		seed.Farm = OriginalFarm
	}
	unreadable, unreadableErr := st.UnreadableRemoved()
	for key := range unreadable {
		seed.Older.merge(olderCatalog{Names: map[string]olderName{key: {Unreadable: true}}})
	}
	return seed, errors.Join(r.err, recordsErr, removedErr, unreadableErr)
}

// Peers lists the origins that the folder's older catalogue names. A founding must wait for them, whatever --peers says.
func (seed Seed) Peers() []string {
	return slices.DeleteFunc(sortedKeys(seed.Older.Members), func(addr string) bool { return seed.Older.Members[addr]%2 == 1 })
}

// Mark records a folder's farm, and deletes what the log has replaced. Call it once the log has committed an entry of this member's.
func Mark(disk vfs.FS, dir string, farm FarmID) error {
	path := filepath.Join(dir, markerFile)
	_ = disk.Remove(path + ".partial") // one that `cp -al` caught is another store's file
	err := statefile.WriteWithMode(disk, path, markerVersion, olderCatalog{Farm: olderFarm{farm, true}}, 0o644)
	for _, file := range olderFiles {
		if err == nil {
			_ = disk.Remove(filepath.Join(dir, file)) // beside the marker it counts for nothing
		}
	}
	return err
}

// Marked reports whether Mark has been called on a folder.
func Marked(disk vfs.FS, dir string) bool {
	_, err := statefile.Read[olderCatalog](disk, filepath.Join(dir, markerFile), markerVersion)
	return err == nil
}

type olderReader struct {
	disk vfs.FS
	dir  string
	lost bool  // a file is damaged, or has been
	err  error // a file may be sound, and cannot be read
}

func readOlder[T any](r *olderReader, file string, versions ...int) (value T, found bool) {
	path := filepath.Join(r.dir, file)
	value, err := statefile.Read[T](r.disk, path, append([]int{1}, versions...)...)
	if _, noLog := r.disk.Stat(filepath.Join(r.dir, logFile)); vfs.Rotten(err) && noLog == nil { // the log has replaced this file
		err = statefile.ErrDamaged
	}
	r.lost = r.lost || errors.Is(err, statefile.ErrDamaged) || statefile.CheckIntact(r.disk, path) != nil
	if err != nil && !errors.Is(err, statefile.ErrDamaged) && !errors.Is(err, fs.ErrNotExist) {
		r.err = errors.Join(r.err, err)
	}
	return value, err == nil
}

func (r *olderReader) catalog() olderCatalog {
	c, found := readOlder[olderCatalog](r, markerFile, markerVersion)
	if Marked(r.disk, r.dir) {
		r.lost = true
		return c
	}
	c.Hosts, _ = readOlder[map[string]olderHost](r, "hosts.json")
	c.merge(r.firstRelease())
	spare, _ := statefile.Read[olderFarm](r.disk, filepath.Join(r.dir, "farm.json"), 1) // it was written only after the catalogue
	r.lost = r.lost || !found && spare.Founded
	c.Farm = cmp.Or(c.Farm, spare)
	if c.Farm.ID == "" && len(c.Names)+len(c.Tags)+len(c.Members)+len(c.Hosts) > 0 {
		c.Farm = olderFarm{OriginalFarm, true}
	}
	contacts, _ := statefile.Read[map[string]struct{}](r.disk, filepath.Join(r.dir, "contacts.json"), 1) // --peers should have them too
	for addr := range contacts {
		c.merge(olderCatalog{Members: map[string]uint64{addr: 0}})
	}
	return c
}

// firstRelease makes a host, with its address for an ID, of each that held or remembered an image.
func (r *olderReader) firstRelease() olderCatalog {
	c := olderCatalog{Hosts: map[string]olderHost{}, Members: map[string]uint64{}}
	for _, file := range []string{"remembered.json", "holds.json"} {
		hosts, _ := readOlder[map[piece.Name][]string](r, file)
		for digest, addresses := range hosts {
			for _, addr := range addresses {
				host := c.Hosts[addr]
				host.Addr = addr
				if file == "holds.json" {
					host.Uses = SortedDigests(host.Uses, []piece.Name{digest})
				}
				c.Hosts[addr] = host
			}
		}
	}
	peers, _ := statefile.Read[map[string]bool](r.disk, filepath.Join(r.dir, "peers.json"), 1) // --peers has them too
	for addr, answered := range peers {
		if answered {
			c.Members[addr] = 0
		}
	}
	return c
}

func (c *olderCatalog) merge(other olderCatalog) {
	mergeRows(&c.Members, other.Members, func(a, b uint64) uint64 { return max(a, b) })
	mergeRows(&c.Tags, other.Tags, func(a, b []olderMove) []olderMove { return slices.Concat(a, b) })
	mergeRows(&c.Names, other.Names, func(a, b olderName) olderName {
		name := olderName{Seq: max(a.Seq, b.Seq), Unfinished: a.Unfinished && b.Unfinished, Promoted: a.Promoted || b.Promoted,
			Shareable: a.Shareable || b.Shareable, Freed: a.Freed || b.Freed, Unreadable: a.Unreadable || b.Unreadable}
		if len(a.Records) > 0 && len(b.Records) > 0 {
			name.Records = slices.SortedFunc(slices.Values(slices.Concat(a.Records, b.Records)), store.OldestFirst)
		}
		return name
	})
	mergeRows(&c.Hosts, other.Hosts, func(a, b olderHost) olderHost {
		if b.Version > a.Version || b.Version == a.Version && b.Forgotten {
			a, b = b, a
		}
		a.Forked = a.Forked || b.Forked || !a.continues(b.Statement)
		if a.Forked || a.Version == 0 { // origins kept 0.1.0's holds apart
			a.Uses = SortedDigests(a.Uses, b.Uses)
		}
		return a
	})
}

func mergeRows[T any](rows *map[string]T, others map[string]T, join func(a, b T) T) {
	for key, other := range others {
		if *rows == nil {
			*rows = map[string]T{}
		}
		if row, known := (*rows)[key]; known {
			other = join(row, other)
		}
		(*rows)[key] = other
	}
}

// addMeanings leaves out the commits that may have failed, since they hold a guest's private writes.
func (c *olderCatalog) addMeanings(meanings map[string][]store.Record, removed map[string]bool) {
	for key, name := range c.Names {
		if len(name.Records) == 0 {
			removed[key] = true
		}
		for _, record := range name.Records {
			if !name.Unfinished && (!record.Commit || name.Shareable || name.Promoted) {
				record.Commit = record.Commit && !name.Promoted
				meanings[key] = addMeaning(meanings[key], record)
			}
		}
	}
}

// shares reports whether a store's record is of an image that hosts could attach.
func (c *olderCatalog) shares(record store.Record) bool {
	if name, known := c.Names[record.Name]; known {
		return !name.Unfinished
	}
	return !record.Unfinished
}

// mayBeHeld reports whether a removed image with no sound record may still have its data in a store.
func (c *olderCatalog) mayBeHeld(name string) bool { return c.Names[name].Unreadable }

// changes counts the publishes, removals and moves that led to the catalogue.
func (c *olderCatalog) changes() (count uint64) {
	for _, name := range c.Names {
		if len(name.Records) == 0 {
			count += 2
		} else if !name.Unfinished {
			count++
		}
	}
	for _, tag := range c.tags() {
		count += uint64(tag.last().Number)
	}
	return count
}

func (c *olderCatalog) newest() (seq uint64) {
	for _, name := range c.Names {
		seq = max(seq, name.Seq)
	}
	for _, moves := range c.Tags {
		for _, move := range moves {
			seq = max(seq, move.Newest)
		}
	}
	return seq
}

// tags deletes a tag that origins moved to different images while they were apart, since no clock says which move was later.
func (c *olderCatalog) tags() map[string]Tag {
	tags := map[string]Tag{}
	for key, moves := range c.Tags {
		slices.SortFunc(moves, func(a, b olderMove) int { return cmp.Or(cmp.Compare(a.Number, b.Number), cmp.Compare(a.ID, b.ID)) })
		moves = slices.CompactFunc(slices.Clone(moves), func(a, b olderMove) bool { return a.ID == b.ID })
		standing := map[string]string{}
		var tag Tag
		for _, move := range moves {
			if move.Number > moves[len(moves)-1].Number-keptMoves {
				maps.DeleteFunc(standing, func(id, _ string) bool { return slices.Contains(move.After, id) })
				standing[move.ID], tag = move.Image, append(tag, move.Move)
			}
		}
		if slices.ContainsFunc(slices.Collect(maps.Values(standing)), func(image string) bool { return image != tag.Image() }) {
			tag = tag.with(Move{Newest: c.newest()})
		}
		tags[key] = tag
	}
	return tags
}

// hosts takes it that each host may have attached every image so far.
func (c *olderCatalog) hosts(newest uint64) map[string]Host {
	hosts := map[string]Host{}
	for id, host := range c.Hosts {
		if !host.Forgotten {
			host.Horizon, host.Removals = newest, 0 // the older field of that name counted something else
			hosts[id] = host.Host
		}
	}
	return hosts
}
