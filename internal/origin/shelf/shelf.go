package shelf

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/chores"
	"swarmboot/internal/origin/raftlog"
	"swarmboot/internal/platform/longlock"
	"swarmboot/internal/platform/retry"
	"swarmboot/internal/platform/vfs"
)

// noticeTimeout is how long a lookup waits for the log to take a proposal.
const noticeTimeout = time.Second

// Member is what a Shelf needs of the origin's part in the log.
type Member interface {
	Status() raftlog.Status
	// Confirm returns once a majority has shown that the catalogue is up to date.
	Confirm(context.Context) error
	Propose(context.Context, catalog.Command) (catalog.Outcome, error)
	// Estranged fails if the store is of another farm than the log.
	Estranged() error
	OtherMembers() []string
	// WithRoom lets a write spend the store's reserve.
	WithRoom(write func() error) error
	// Author is the origin, as the author of its own commands.
	Author() catalog.Author
}

// Config is what a Shelf needs.
type Config struct {
	Store   *store.Store
	FS      vfs.FS
	Dir     string
	Catalog *catalog.Catalog
	Member  Member
	Looked  func() // follows each look at the store
	Tasks   *chores.Group
	Log     *slog.Logger
}

// Shelf is the store's records and tombstones.
type Shelf struct {
	config Config

	shelving sync.Mutex // held while the catalogue takes in the store's changes
	shelved  uint64     // under shelving: the version of the store's records that it has

	burying  longlock.Mutex              // held while tombstones are written
	adopting *semaphore.Weighted         // held while the store's strays are proposed
	buried   atomic.Pointer[removalMark] // when the tombstones last agreed with the catalogue; nil has them compared anew

	lostRemovals      sync.Map       // the names that are removed in the logs which the member has set aside, or no longer has
	hasLostTombstones atomic.Bool    // some of those may still be in the store
	doubting          longlock.Mutex // held while that or its file changes
	doubtIsSaved      bool
}

// New touches neither the store nor the log.
func New(config Config) *Shelf { return &Shelf{config: config, adopting: semaphore.NewWeighted(1)} }

// CompareAnew makes the next Bury read the store's tombstones, although the catalogue has not changed.
func (s *Shelf) CompareAnew() { s.buried.Store(nil) }

// Look reviews the store's records, and tells the hosts of any change. It reads every stray again, since a publisher may have withdrawn
// its record, and another may have taken the name.
func (s *Shelf) Look() error {
	var strays []string
	for _, record := range slices.Concat(s.config.Catalog.Strays()) {
		strays = append(strays, record.Name)
	}
	defer s.TakeChanges()
	return s.config.Store.ReviewRecords(strays...)
}

// LookAtAll is Look that reads every record.
func (s *Shelf) LookAtAll() error {
	defer s.TakeChanges()
	return s.config.Store.RereadRecords()
}

// TakeChanges is Look for only what the store knows already, such as the records that this origin has written.
func (s *Shelf) TakeChanges() {
	s.shelving.Lock()
	changes := s.config.Store.RecordChanges(s.shelved)
	s.config.Catalog.ShelveChanges(changes)
	s.shelved = changes.Version
	s.shelving.Unlock()
	s.config.Looked()
}

// Notice does not leave an image that `publish --store` has just written to the next look. If the log cannot take it now, and this
// origin is alone, nothing else can get the name, and notice returns the record.
func (s *Shelf) Notice(ctx context.Context, word string) (_ store.Record, unlogged bool) {
	if _, err := s.config.Catalog.LookUp(word); !errors.Is(err, store.ErrNotFound) {
		return store.Record{}, false
	}
	record, err := s.config.Store.Image(word)
	if err != nil || record.Unfinished {
		return record, false
	}
	ctx, cancel := context.WithTimeout(ctx, noticeTimeout)
	defer cancel()
	_ = errors.Join(s.Look(), s.TakeStrays(ctx)) // the timer logs any failure
	_, err = s.config.Catalog.LookUpToBind(word)
	summary := s.config.Catalog.Summary()
	proposed, _ := s.config.Catalog.Strays()
	record.Seq = summary.Seq + uint64(len(proposed)) // at the most
	return record.Bare(), errors.Is(err, store.ErrNotFound) && len(summary.Members) == 1 && len(s.config.Member.OtherMembers()) == 0
}

// Reconcile is one round of keeping the store in line.
func (s *Shelf) Reconcile() error {
	if err := s.Look(); err != nil || s.config.Member.Estranged() != nil || !s.config.Member.Status().Awake {
		return err
	}
	catchUp := func() bool { return s.config.Member.Confirm(s.config.Tasks.Context()) == nil && s.Bury() == nil }
	return errors.Join(s.Bury(), s.TakeStrays(s.config.Tasks.Context()), s.config.Store.AnswerQuestions(catchUp))
}

// Bury marks the folder as this farm's, and writes the tombstones that it lacks. gc and the programs beside the origin go by them.
func (s *Shelf) Bury() error {
	s.burying.Lock()
	defer s.burying.Unlock()
	summary, status := s.config.Catalog.Summary(), s.config.Member.Status()
	if summary.Farm == "" || summary.Members[status.Self].Run != status.Run { // until then the log may be on no disk
		return nil
	}
	if !catalog.Marked(s.config.FS, s.config.Dir) {
		if err := s.config.Member.WithRoom(func() error { return catalog.Mark(s.config.FS, s.config.Dir, summary.Farm) }); err != nil {
			return err
		}
	}
	unburied, _, err := s.compareTombstones()
	if err != nil || len(unburied) == 0 {
		return err
	}
	return s.config.Store.WithRoom(func() error { return s.config.Store.Remove(unburied...) })
}

// removalMark changes whenever the catalogue's removed names may have.
type removalMark struct {
	catalog.Point
	removals uint64
}

// compareTombstones lists the removed names that only the catalogue has, and those that only the store has. Names are never dropped,
// so there may be very many, and once the two agree it reads neither until the catalogue changes.
func (s *Shelf) compareTombstones() (unburied, unlogged []string, err error) {
	mark := removalMark{s.config.Catalog.Receipt().Point, s.config.Catalog.Summary().Removals}
	if agreed := s.buried.Load(); agreed != nil && *agreed == mark {
		return nil, nil, nil
	}
	tombstones, err := s.config.Store.Removed()
	removed := s.config.Catalog.Removed()
	unburied, unlogged = without(removed, tombstones), without(tombstones, removed)
	if err == nil && len(unburied)+len(unlogged) == 0 {
		s.buried.Store(&mark)
	}
	return unburied, unlogged, err
}

func without(names, sorted []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { _, found := slices.BinarySearch(sorted, name); return found })
}

// TakeStrays proposes what the store has and the log lacks. A record is from `publish --store`, or from a history that the log has
// lost, and so is a tombstone.
func (s *Shelf) TakeStrays(ctx context.Context) error {
	if err := s.adopting.Acquire(ctx, 1); err != nil {
		return nil // whoever holds it is doing the same
	}
	defer s.adopting.Release(1)
	_, unlogged, err := s.compareTombstones()
	proposed, conflicting := s.config.Catalog.Strays()
	if err != nil || len(unlogged)+len(proposed)+len(conflicting) == 0 && !s.hasLostTombstones.Load() || s.config.Member.Confirm(ctx) != nil {
		return err
	}
	toPropose := slices.DeleteFunc(slices.Clone(unlogged), s.isLostRemoval)
	err = s.dropLostTombstones()
	for _, name := range toPropose {
		_ = s.Adopt(ctx, catalog.Command{Remove: &catalog.Removal{Names: []string{name}, Unreadable: []string{name}}}) // a tag keeps it
	}
	proposed, conflicting = s.config.Catalog.Strays()
	for _, record := range slices.Concat(proposed, conflicting) {
		switch {
		case record.Unfinished: // a commit that failed before there was a log, whose writes are private
			err = errors.Join(err, s.config.Store.Drop(ctx, record.Name), s.Look())
		case slices.Contains(conflicting, record):
			err = errors.Join(err, s.setAside(ctx, record))
		case !slices.Contains(unlogged, record.Name):
			err = errors.Join(err, s.Adopt(ctx, s.proposal(record, record)))
		}
	}
	return err
}

// proposal binds a record for an image that the store holds, perhaps under another name.
func (s *Shelf) proposal(held, record store.Record) catalog.Command {
	return catalog.Command{Bind: &catalog.Binding{Record: record, Proposal: true, Anew: s.config.Catalog.MayHaveServed(held), Dated: time.Now().UTC()}}
}

// Adopt proposes a command of this origin's own, unless the catalogue would refuse it.
func (s *Shelf) Adopt(ctx context.Context, command catalog.Command) error {
	command.ID, command.Began = rand.Text(), s.config.Catalog.Summary().Decided
	command.By = s.config.Member.Author()
	outcome := s.config.Catalog.Try(command)[0]
	if outcome.Refusal != nil {
		return outcome.Err()
	}
	outcome, err := s.config.Member.Propose(ctx, command)
	return cmp.Or(err, outcome.Err())
}

// setAside keeps an image whose name means something else under a name of its own. It waits for a publisher that still runs,
// since that withdraws its record before it reports the refusal.
func (s *Shelf) setAside(ctx context.Context, record store.Record) error {
	if awaited, err := s.config.Store.IsKept(record.Digest); err != nil || awaited {
		return err
	} else if err := s.Look(); err != nil || !s.config.Catalog.HoldsDigest(record.Name, record.Digest) {
		return err
	}
	aside := catalog.Aside(record)
	_, err := s.config.Catalog.Image(aside.Name)
	if errors.Is(err, store.ErrNotFound) {
		err = s.Adopt(ctx, s.proposal(record, aside))
	}
	if err != nil && !errors.Is(err, store.ErrRemoved) {
		return err
	}
	s.config.Log.Warn("the store has an image whose name means something else in the farm, so it gets another", "was", record.Name, "is", aside.Name)
	return errors.Join(s.config.Store.Drop(ctx, record.Name), s.Look()) // package ingest writes the new record
}

// Claim takes in what `publish --store` has made of some words, and keeps it waiting until release.
// A disk that cannot be locked cannot be published into either.
func (s *Shelf) Claim(ctx context.Context, words []string) (release func(), _ error) {
	release, err := s.config.Store.ShareNames(ctx)
	if err != nil {
		release = func() {}
	}
	for _, word := range words {
		if _, unlogged := s.Notice(ctx, word); unlogged {
			release()
			return nil, retry.Later(fmt.Errorf("%s has been published into the store, and the log has yet to take it", word))
		}
	}
	return release, nil
}
