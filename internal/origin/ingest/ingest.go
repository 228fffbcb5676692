package ingest

import (
	"context"
	"iter"
	"log/slog"
	"runtime"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/profile"
	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/chores"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/origin/originclient"
	"swarmboot/internal/origin/precedence"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/platform/vfs"
)

// Member is what Uploads need of the origin's part in the log.
type Member interface {
	// Confirm returns once a majority has shown that the catalogue is up to date.
	Confirm(context.Context) error
	// Estranged fails if the store is of another farm than the log.
	Estranged() error
	// Pending returns the entries that this member has, and has yet to apply.
	Pending() [][]byte
	// Self is this origin's address, as the others know it.
	Self() string
	OtherOrigins() []string
}

// Replica is what Uploads need of package replica.
type Replica interface {
	Shelve(store.Record) error
	Fetch(context.Context, *originclient.Client, store.Record) error
	Complete(_ context.Context, _ store.Record, recorded bool, list func(context.Context, store.Record) ([]piece.Ref, error)) error
}

// Shelf is what Uploads need of package shelf.
type Shelf interface {
	Claim(_ context.Context, words []string) (release func(), _ error)
	Adopt(context.Context, catalog.Command) error
}

// Roster is what Uploads tell the hosts.
type Roster interface {
	Preview(originapi.Preview)
	Warm(originapi.WarmOrder) originapi.WarmProgress
	HasOrder(id string) bool
}

// Config is what Uploads need.
type Config struct {
	Store   *store.Store
	FS      vfs.FS
	Dir     string
	Library *profile.Library
	Catalog *catalog.Catalog
	Member  Member
	Replica Replica
	Shelf   Shelf
	Roster  Roster
	Others  iter.Seq2[string, *originclient.Client] // the other origins, by address
	Keys    *keys.Ring                              // for relaying to them
	Guests  *precedence.Guests
	Tasks   *chores.Group
	Log     *slog.Logger
}

// Uploads are the publishes that an origin takes part in, from the first lease until the image is safe and its tags have moved.
type Uploads struct {
	config Config
	ctx    context.Context // ends when the origin stops

	leases    leaseTable
	finding   *semaphore.Weighted // leaves half of the cores to guests
	verifiers originapi.Verifiers // of all uploads
	crowdedAt atomic.Int64        // see crowdedTime; in Unix nanoseconds

	unread     sync.Map // the store.Record, by name, of each image that was recorded before it was reread
	unreadFile unreadFile
	reread     sync.Map // the names of the bootable images that Finish has read
	incomplete sync.Map // by name, how often Finish has found that such an image lacks pieces
	warmings   sync.Map // by the name of each image whose tags wait for warm hosts, an *atomic.Bool that a command's order sets
}

// New recalls which images the origin has yet to read, so the log must be open.
func New(config Config) *Uploads {
	u := &Uploads{
		config:     config,
		ctx:        config.Tasks.Context(),
		leases:     leaseTable{releases: semaphore.NewWeighted(MaxLeases), commits: semaphore.NewWeighted(maxCommits), sendingCommits: semaphore.NewWeighted(MaxLeases)},
		finding:    semaphore.NewWeighted(int64(runtime.GOMAXPROCS(0)+1) / 2),
		verifiers:  originapi.NewVerifiers(),
		unreadFile: unreadFile{recalled: make(chan struct{})},
	}
	u.recallUnread()
	return u
}

// Start begins to finish the publishes that have broken off, to read the images that are unread, and to sample the releases.
func (u *Uploads) Start() {
	u.config.Tasks.Go(u.finishPublishes)
	u.config.Tasks.Go(u.keepReadingUnread)
	u.config.Tasks.Go(u.keepSamples)
}
