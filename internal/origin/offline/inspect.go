package offline

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/raftlog"
	"swarmboot/internal/platform/vfs"
)

// Findings is what a store lacks of all that a farm would need, if it were restored from that store alone.
type Findings struct {
	// Damaged images lack pieces, or have a record that neither the store nor its log can supply.
	Damaged []store.Damage
	// Unrecorded images are whole, and lack only the record that their Damage has.
	Unrecorded []store.Damage
	Excused
	// Arriving has the records of the Excused images, which another origin may have.
	Arriving []store.Record
	// Files is what is wrong with the log and the revocations, which only another member or a backup can replace.
	Files error
	// Log says which farm's log the folder has, and how much of it.
	Log catalog.Summary
}

// Excused is what a store lacks through no fault of its own.
type Excused struct {
	// Unfinished names the early images whose upload has not ended.
	Unfinished []string `json:"unfinished,omitempty"`
	// Stranded lists the hosts that have a disk on an image which neither the log nor the store has.
	Stranded []string `json:"stranded,omitempty"`
}

// Inspect reads the folder from its device. It is the one check of `verify` and `backup`. An origin may be at work in the folder.
func (f Folder) Inspect(ctx context.Context, st *store.Store) (Findings, error) {
	f.uncacheRecords()
	before, err := f.owed(st)
	if err != nil {
		return Findings{}, err
	}
	_, keysErr := f.revocations()
	found := Findings{Arriving: before.unfinished, Files: errors.Join(before.logErr, f.checkSpareLog(), keysErr), Log: before.log}
	for _, record := range found.Arriving {
		found.Unfinished = append(found.Unfinished, record.Name)
	}
	found.Damaged, err = st.Verify(ctx, before.removed...)
	if err != nil {
		return Findings{}, err
	}
	for _, record := range before.unrecorded {
		if err := found.addUnrecorded(ctx, st, record); err != nil {
			return Findings{}, err
		}
	}
	for i, damage := range found.Damaged {
		if name := before.trash[damage.Record.Digest]; damage.Removed && name != "" {
			found.Damaged[i].Name = name
		}
	}
	if len(found.Damaged) == 0 {
		return found, nil
	}
	after, err := f.owed(st) // a gc may have freed an image meanwhile
	found.Damaged = slices.DeleteFunc(found.Damaged, func(damage store.Damage) bool {
		if hosts := after.nameless[damage.Record.Digest]; len(hosts) > 0 && isAbsent(st, damage.Record.Digest) {
			found.Stranded, found.Arriving = append(found.Stranded, hosts...), append(found.Arriving, damage.Record)
			return true
		}
		return damage.Record.Name != "" && !after.live[damage.Name] && !slices.Contains(after.removed, damage.Record.Digest)
	})
	return found, err
}

// isAbsent reports whether a store has no copy of a piece, not even a damaged one.
func isAbsent(st *store.Store, name piece.Name) bool {
	_, err := st.Read(name)
	return errors.Is(err, store.ErrNotFound) && !errors.Is(err, store.ErrDamaged)
}

// addUnrecorded reads a live image that only the log describes.
func (found *Findings) addUnrecorded(ctx context.Context, st *store.Store, record store.Record) error {
	pieces, err := st.Damaged(ctx, record)
	if err != nil {
		return err
	}
	damage := store.Damage{Name: record.Name, Record: record, Pieces: pieces, Reason: "the catalogue lists it, and the store has no record of it"}
	if _, err := st.Image(record.Name); err != nil && !errors.Is(err, store.ErrNotFound) {
		damage.Reason = err.Error()
	}
	// If a VM stands on it, the store has taken it for a removed image, which it knows only by its digest.
	found.Damaged = slices.DeleteFunc(found.Damaged, func(d store.Damage) bool { return d.Name == record.Name || d.Name == record.Digest.String() })
	if len(pieces) > 0 {
		found.Damaged = append(found.Damaged, damage)
	} else {
		found.Unrecorded = append(found.Unrecorded, damage)
	}
	return nil
}

// debts is what a store must hold at one moment.
type debts struct {
	live       map[string]bool         // by name, proposals included
	unrecorded []store.Record          // those of them that have no sound record
	removed    []piece.Name            // the digests that a disk may stand on
	trash      map[piece.Name]string   // the names of removed images that have no record
	nameless   map[piece.Name][]string // the hosts that use each digest which the log does not keep
	unfinished []store.Record
	log        catalog.Summary
	logErr     error
}

// owed also goes by the entries that the log may yet commit, as a restored farm would.
func (f Folder) owed(st *store.Store) (debts, error) {
	s, logErr := f.read()
	records, err := st.Records()
	d := debts{live: map[string]bool{}, trash: map[piece.Name]string{}}
	if logErr != nil {
		d.logErr = explainLog(s, logErr)
		for _, record := range records { // any may be in use
			d.removed = append(d.removed, record.Digest)
		}
		return d, err
	} else if catalog.IsWitness(f.FS, f.Dir) { // It has only the log, and would not start on a folder with images.
		return d, err
	}
	s.Shelve(records)
	_, committed := s.Live()
	d.log = s.Summary()
	s.settle()
	held, unheld := s.Live()
	proposed, conflicting := s.Strays()
	for _, record := range slices.Concat(held, unheld, proposed, conflicting) {
		d.live[record.Name] = true
	}
	spared, unheldSpared := s.Spared()
	d.removed, d.nameless = s.Uses(), s.Nameless()
	for _, record := range slices.Concat(unheld, unheldSpared) {
		switch {
		case s.MayBeUploading(record.Name):
			d.removed = slices.DeleteFunc(d.removed, func(digest piece.Name) bool { return digest == record.Digest })
			if d.live[record.Name] {
				d.unfinished = append(d.unfinished, s.WithProvenance(record))
			}
		case !d.live[record.Name]:
			spared, d.trash[record.Digest] = append(spared, record), record.Name
		case f.isCopy || slices.Contains(committed, record): // in a store, a record would propose a name that the log may yet drop
			d.unrecorded = append(d.unrecorded, s.WithProvenance(record))
		}
	}
	for _, record := range spared {
		d.removed = append(d.removed, record.Digest)
	}
	return d, err
}

func (f Folder) checkSpareLog() error {
	if err := raftlog.CheckSpare(f.FS, f.Dir); err != nil {
		return fmt.Errorf("the second copy of the store's catalogue needs `swarmboot images --check`, or a start of its origin: %w", err)
	}
	return nil
}

func explainLog(s saved, err error) error {
	if errors.Is(err, catalog.ErrHistoryLost) && !s.hasLog {
		err = fmt.Errorf("it has lost its log, and so its tags: %w", err)
	}
	return fmt.Errorf("the store's catalogue needs `swarmboot images --check` while its origin still runs, or another origin's, or a backup: %w", err)
}

// uncacheRecords makes the catalogue's files and the images' records be read as the next boot would read them.
func (f Folder) uncacheRecords() {
	for _, pattern := range []string{"*.json", "log-copy/*.json", "images/*.json"} {
		files, _ := fs.Glob(os.DirFS(f.Dir), pattern) // the pattern is well formed
		for _, file := range files {
			vfs.Uncache(filepath.Join(f.Dir, file))
		}
	}
}
