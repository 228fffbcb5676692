package store

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io/fs"
	"slices"
	"syscall"
	"time"

	"github.com/zeebo/xxh3"

	"swarmboot/internal/platform/longlock"
	"swarmboot/internal/platform/vfs"
)

// limits are the sizes at which the bookkeeping changes its ways. Tests lower them.
type limits struct {
	saveRows     int // are worth a file; fewer are read from their packs at a start, in 30 ms
	spillRows    int // are sorted at once, when many packs are read
	residentRows int // of saved runs are also kept in memory, at 64 bytes each
	guardedRows  int // go under one guard, which takes 64 bytes for each, and reads every index that stays
	leastLeaves  int // in an image make its sections worth remembering
	leaves       int // a section has at least these, and twice as many on average
}

var standardLimits = limits{saveRows: 1 << 17, spillRows: 1 << 19, residentRows: 1_500_000, guardedRows: 2 << 20, leastLeaves: 4, leaves: 16}

const (
	stampsFile = "stamps1"
	// mostMerged runs are merged at once, since each entry is compared with the first of every run.
	mostMerged = 16
	// tidyPause follows a failure, which may have come at the end of a long write.
	tidyPause = time.Minute
)

// tidying is what Tidy remembers.
type tidying struct {
	mu      longlock.Mutex
	failed  time.Time
	runs    []*run // of the table that the folder was last brought in line with
	stamped uint64 // Store.confirmations at that time
	stamps  uint64 // a hash of the last that were written

	// Of the last table in which no merge was due.
	version uint64
	merged  []*run
}

// Tidy saves and merges the runs of a kept store's piece table, and chooses those that stay in memory. It is to be called every second or so.
// Nothing depends on it but time and memory, so it is no error that the disk is full or read-only.
func (s *Store) Tidy(ctx context.Context) error {
	s.tidying.mu.Lock()
	defer s.tidying.mu.Unlock()
	if !s.keeps {
		return nil
	}
	var err error
	for more := time.Since(s.tidying.failed) > tidyPause; more && err == nil; {
		more, err = s.mergeRuns(ctx)
		if errors.Is(err, errRunDamaged) && s.table.Load().hasDamagedRun() {
			_, err = s.refresh()
		}
		if err != nil {
			s.tidying.failed = time.Now()
		}
	}
	if t := s.table.Load(); !slices.Equal(t.runs, s.tidying.runs) || s.confirmations.Load() != s.tidying.stamped {
		closeRuns(s.tidying.runs, t)
		s.clearRuns()
		s.writeStamps(t)
		s.chooseResident(ctx, t)
		s.tidying.runs = t.runs
	}
	if vfs.NoRoom(err) || errors.Is(err, syscall.EROFS) || errors.Is(err, fs.ErrPermission) {
		return nil
	}
	return err
}

// dueRuns returns the runs to merge next: the unsaved ones once they are worth a file, and the smallest saved ones
// as far as one is not far larger than those below it. A run that is half dead is rewritten too.
func (t *table) dueRuns() []*run {
	var due, saved []*run
	live, unsavedRows := map[*run]int{}, 0
	for _, r := range t.runs {
		live[r] = r.liveRows(t)
		if r.saved != nil {
			saved = append(saved, r)
		} else {
			due, unsavedRows = append(due, r), unsavedRows+live[r]
		}
	}
	if unsavedRows < t.store.limits.saveRows {
		due, unsavedRows = nil, 0
	}
	slices.SortFunc(saved, func(a, b *run) int { return cmp.Compare(live[a], live[b]) })
	count, below := 0, unsavedRows
	for i, r := range saved {
		if live[r] < runGrowth*below || live[r] <= r.rows/2 {
			count = i + 1
		}
		below += live[r]
	}
	return append(due, saved[:min(count, mostMerged)]...)
}

// mergeRuns makes one merge, if any is due.
func (s *Store) mergeRuns(ctx context.Context) (merged bool, _ error) {
	if s.table.Load().hasDamagedRun() {
		return true, errRunDamaged
	} else if s.table.Load().version == s.tidying.version && slices.Equal(s.table.Load().runs, s.tidying.merged) {
		return false, nil
	}
	s.refreshing.Lock()
	t := s.table.Load()
	due := t.dueRuns()
	for _, r := range due {
		r.merging = true
	}
	s.refreshing.Unlock()
	if len(due) == 0 {
		s.tidying.version, s.tidying.merged = t.version, t.runs
		return false, nil
	}
	r, err := s.saveRun(ctx, due, packsOf(due, t))
	if err == nil && r.rows <= s.limits.residentRows { // before it takes the place of runs that are in memory
		err = r.load(ctx)
	}

	s.refreshing.Lock()
	defer s.refreshing.Unlock()
	t = new(*s.table.Load())
	others := slices.DeleteFunc(slices.Clone(t.runs), func(r *run) bool { return r.merging })
	for _, old := range due {
		old.merging = false
	}
	if err != nil {
		return false, err
	}
	// The packs of a run that has been found damaged meanwhile are in another by now.
	if !slices.ContainsFunc(due, func(old *run) bool { return old.damaged.Load() }) {
		t.runs = append([]*run{r}, others...)
		s.table.Store(t)
	}
	closeRuns(append(due, r), t)
	return true, nil
}

// closeRuns closes the files of those runs that the newest table lacks, so that their room comes back. An older table then asks the newest's.
func closeRuns(runs []*run, newest *table) {
	for _, r := range runs {
		if r.saved != nil && !slices.Contains(newest.runs, r) {
			r.saved.file.Close() // read only
			r.memory.Store(nil)
		}
	}
}

// load brings a saved run into memory.
func (r *run) load(ctx context.Context) error {
	memory := new([parts]entries)
	for part := range parts {
		memory[part] = make(entries, 0, r.rows)
		err := merge(ctx, []*run{r}, part, func(e *entry) error {
			memory[part] = append(memory[part], *e)
			return nil
		})
		if err != nil {
			return err
		}
	}
	r.memory.Store(memory)
	return nil
}

// chooseResident keeps the smallest saved runs in memory, which spares the most reads.
func (s *Store) chooseResident(ctx context.Context, t *table) {
	rows := 0
	for _, r := range slices.SortedFunc(slices.Values(t.runs), func(a, b *run) int { return cmp.Compare(a.rows, b.rows) }) {
		if r.saved == nil {
			continue
		}
		rows += r.rows
		if rows > s.limits.residentRows {
			r.memory.Store(nil)
		} else if r.memory.Load() == nil {
			_ = r.load(ctx) // a damaged run is replaced next time
		}
	}
}

// clearRuns deletes the files that the table does not use. A process that has one open can still read it.
func (s *Store) clearRuns() {
	names, _ := s.listOwn(tableDir, ownRunOrPartial()) // they only take room
	if len(names) == 0 {
		return
	}
	s.refreshing.Lock() // a refresh may have been writing some
	t := s.table.Load()
	s.refreshing.Unlock()
	s.giveUp(tableDir, slices.DeleteFunc(names, func(name string) bool {
		return slices.ContainsFunc(t.runs, func(r *run) bool { return r.saved != nil && r.saved.name == name })
	}))
}

// stampOf says that a pack's table had this layout when its file had last changed at this time.
func stampOf(name string, l layout, modified time.Time) uint64 {
	return xxh3.Hash(binary.BigEndian.AppendUint64(l.appendTo([]byte(name)), uint64(modified.UnixNano())))
}

// confirm notes that a pack's table has been read, and is as the table has it.
func (s *Store) confirm(p *pack, modified time.Time) {
	p.stamp.Store(stampOf(p.name, p.layout, modified))
	s.confirmations.Add(1)
}

// unconfirm follows a reading of a pack's table that differs from the last. Either may be wrong, so the next start reads it again.
func (s *Store) unconfirm(p *pack) {
	p.stamp.Store(0)
	s.confirmations.Add(1)
}

// writeStamps spares the next start from reading the tables of the saved runs' packs. A damaged stamp is no pack's, so there is no checksum.
func (s *Store) writeStamps(t *table) {
	s.tidying.stamped = s.confirmations.Load()
	var data []byte
	for _, r := range t.runs {
		if r.saved != nil {
			for _, p := range r.packsIn(t) {
				data = binary.BigEndian.AppendUint64(data, p.stamp.Load())
			}
		}
	}
	if sum := xxh3.Hash(data); len(data) > 0 && sum != s.tidying.stamps && s.hasRoomToSpare(int64(len(data))) {
		s.writeNote(tableDir, stampsFile, data)
		s.tidying.stamps = sum
	}
}

func (s *Store) readStamps() map[uint64]bool {
	data, _ := vfs.ReadFile(s.fs, s.path(tableDir, stampsFile)) // without them, the packs are read
	stamps := make(map[uint64]bool, len(data)/8)
	for ; len(data) >= 8; data = data[8:] {
		stamps[binary.BigEndian.Uint64(data)] = true
	}
	return stamps
}

// hasRoomToSpare reports whether a derived file would leave gc and the publishes most of the free room.
func (s *Store) hasRoomToSpare(bytes int64) bool {
	free, _, err := s.fs.Space(s.dir)
	return err == nil && !s.squeezed.Load() && free > 2*bytes+2*reserveFile
}
