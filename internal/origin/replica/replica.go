package replica

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/profile"
	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/chores"
	"swarmboot/internal/origin/originclient"
	"swarmboot/internal/origin/precedence"
	"swarmboot/internal/origin/raftlog"
	"swarmboot/internal/platform/health"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/platform/longlock"
	"swarmboot/internal/platform/retry"
	"swarmboot/internal/platform/vfs"
	"swarmboot/internal/swarm/grid"
)

// Member is what a Replica needs of the origin's part in the log.
type Member interface {
	Status() raftlog.Status
	// Confirm returns once a majority has shown that the catalogue is up to date.
	Confirm(context.Context) error
	// Estranged fails if the store is of another farm than the log.
	Estranged() error
}

// Config is what a Replica needs.
type Config struct {
	Store   *store.Store
	Library *profile.Library
	Catalog *catalog.Catalog
	Member  Member
	Others  iter.Seq2[string, *originclient.Client] // the other origins, by address
	Hosts   func() []grid.Member
	Keys    *keys.Ring // for asking the hosts
	Guests  *precedence.Guests
	// Recording comes before an image's record is written, and save runs beside that write.
	Recording func(store.Record) (save func())
	// Recorded follows it, and has the catalogue take the record in.
	Recorded func()
	Tasks    *chores.Group
	Log      *slog.Logger

	ScrubPause time.Duration // 0 = defaultScrubPause
}

// Replica is one origin's copy of the farm's images.
type Replica struct {
	config Config
	ctx    context.Context // ends when the origin stops
	run    string          // tells its cursors from those of an earlier run

	census        census
	scrubbed      scrubState
	salvaging     salvaging
	lackingSpared atomic.Int64    // removed images that gc spares, and that it has yet to copy
	unreadable    health.Lately   // a piece
	damaged       chan piece.Name // pieces for the copier to fetch again

	reserving longlock.Mutex      // held while the store's reserve is topped up
	fetching  *semaphore.Weighted // held while an image is copied, so that none is copied twice
	proving   *semaphore.Weighted // held while the whole store is read
	measuring *semaphore.Weighted // held while an image's usage is worked out
}

// New starts nothing.
func New(config Config) *Replica {
	return &Replica{
		config:   config,
		ctx:      config.Tasks.Context(),
		run:      rand.Text(),
		census:   census{longestPause: cmp.Or(config.ScrubPause, defaultScrubPause), begun: make(chan struct{}), counts: map[piece.Name]count{}},
		damaged:  make(chan piece.Name, 1024),
		fetching: semaphore.NewWeighted(1), proving: semaphore.NewWeighted(1), measuring: semaphore.NewWeighted(1),
	}
}

// Start begins the copier, the census and the scrub, and keeps the store's reserve topped up and its piece table saved.
func (r *Replica) Start() {
	r.config.Tasks.GoEvery(chores.LookPeriod, "keep room for gc", r.KeepRoom)
	r.config.Tasks.GoEvery(chores.LookPeriod, "save the store's piece table", func() error { return r.config.Store.Tidy(r.ctx) })
	r.config.Tasks.Go(r.copyFromPeers)
	r.config.Tasks.Go(r.keepCensus)
	r.config.Tasks.Go(func() { r.scrubStore(r.census.longestPause) })
}

const descriptorPause = 50 * time.Millisecond

// Read returns a verified piece, and has the copier mend one that is damaged.
func (r *Replica) Read(name piece.Name) ([]byte, error) {
	if stored, ok := r.config.Library.Read(name); ok {
		return stored, nil
	}
	if stored, ok := r.config.Store.ReadIncoming(name); ok {
		return stored, nil
	}
	stored, err := r.config.Store.Read(name)
	for vfs.OutOfDescriptors(err) && retry.Sleep(r.ctx, descriptorPause) { // a host takes a refusal to mean that the piece is not here
		stored, err = r.config.Store.Read(name)
	}
	if err != nil && !errors.Is(err, store.ErrNotFound) {
		r.unreadable.Note(fmt.Errorf("a piece could not be read, so run `swarmboot verify`: %w", err))
	}
	if errors.Is(err, store.ErrDamaged) {
		select {
		case r.damaged <- name:
		default:
		}
	}
	return stored, err
}

// ReadProblem fails if a piece could not be read lately.
func (r *Replica) ReadProblem() error { return r.unreadable.Err() }

// Shelve records that the store holds an image whole, and offers it to the hosts.
// It returns only once gc has the room to free it again, for the disk may fill at any moment.
func (r *Replica) Shelve(record store.Record) error {
	var reserving sync.WaitGroup
	defer reserving.Wait()
	reserving.Go(func() { _ = r.KeepRoom() }) // the timer logs any failure
	reserving.Go(r.config.Recording(record))
	if err := r.config.Store.WithSpareRoom(func() error { return r.config.Store.Restore(r.config.Catalog.WithProvenance(record)) }); err != nil {
		return err
	}
	r.census.sawWhole(record.Digest)
	r.config.Recorded()
	return nil
}
