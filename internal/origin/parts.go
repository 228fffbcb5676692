package origin

import (
	"context"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/announce"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/dashboard"
	"swarmboot/internal/origin/fleet"
	"swarmboot/internal/origin/ingest"
	"swarmboot/internal/origin/pieceserver"
	"swarmboot/internal/origin/precedence"
	"swarmboot/internal/origin/raftlog"
	"swarmboot/internal/origin/replica"
	"swarmboot/internal/origin/shelf"
	"swarmboot/internal/swarm/grid"
)

// This file joins the origin's parts. None of them knows Origin.

// assemble follows the opening of the store and the log.
func (o *Origin) assemble(config Config) {
	o.pieceServer = pieceserver.New(pieceserver.Config{
		Read: func(name piece.Name) ([]byte, error) {
			defer o.guests.TimeRead()()
			return o.replica.Read(name)
		},
		Pull: func(ctx context.Context, name piece.Name, urgency piece.Urgency) []byte {
			return o.uploads.Pull(ctx, name, urgency)
		},
		Promote: func(name piece.Name) { o.uploads.PromotePulls(name) },
		TryRead: o.store.TryRead, Direct: timedStore{o.store, o}, Site: config.Site, Log: o.log,
	})
	o.guests, o.watcher = precedence.New(o.pieceServer), dashboard.New(o)
	o.announcer = announce.New(announce.Config{
		Catalog: o.catalog, Library: o.library, Roster: o.roster, Receipt: o.receipt, CheckRestored: o.checkRestored, Tasks: o.tasks,
	})
	o.fleet = fleet.New(fleet.Config{
		FS: o.disk, SharedFS: sharedFiles{o.disk}, Dir: o.dir, Catalog: o.catalog, Roster: o.roster, Watcher: o.watcher, Member: asMember{o},
		Resolve: o.resolve, AwaitHosts: o.awaitHosts, Keys: o.peers.ring, Tasks: o.tasks, Log: o.log, MajorityTimeout: majorityTimeout,
	})
	o.replica = replica.New(o.replicaConfig(config.ScrubPause))
	o.uploads = ingest.New(o.ingestConfig())
}

func (o *Origin) shelfConfig() shelf.Config {
	return shelf.Config{
		Store: o.store, FS: o.disk, Dir: o.dir, Catalog: o.catalog, Member: asMember{o},
		Looked: func() { o.announcer.Announce() }, Tasks: o.tasks, Log: o.log,
	}
}

func (o *Origin) replicaConfig(scrubPause time.Duration) replica.Config {
	return replica.Config{
		Store: o.store, Library: o.library, Catalog: o.catalog, Member: asMember{o}, Others: o.others, Guests: o.guests,
		Hosts: o.hostsUp, Keys: o.peers.ring,
		Recording: func(record store.Record) func() { return o.uploads.NoteRecording(record) },
		Recorded:  o.shelf.TakeChanges, Tasks: o.tasks, Log: o.log, ScrubPause: scrubPause,
	}
}

func (o *Origin) ingestConfig() ingest.Config {
	return ingest.Config{
		Store: o.store, FS: sharedFiles{o.disk}, Dir: o.dir, Library: o.library, Catalog: o.catalog,
		Member: asMember{o}, Replica: o.replica, Shelf: o.shelf, Roster: o.roster, Others: o.others, Keys: o.peers.ring,
		Guests: o.guests, Tasks: o.tasks, Log: o.log,
	}
}

func (o *Origin) hostsUp() (up []grid.Member) {
	for _, host := range o.roster.Hosts() {
		if !host.Down {
			up = append(up, host.Member)
		}
	}
	return up
}

// timedStore shows the reads that bypass the page cache to package precedence.
type timedStore struct {
	*store.Store
	o *Origin
}

func (s timedStore) ReadDirect(name piece.Name, buf []byte) ([]byte, bool) {
	defer s.o.guests.TimeRead()()
	return s.Store.ReadDirect(name, buf)
}

// asMember is the origin's part in the log. Each package's Member names the methods that it may use.
type asMember struct{ o *Origin }

func (m asMember) Status() raftlog.Status            { return m.o.farm.Status() }
func (m asMember) Self() string                      { return m.o.farm.Status().Self }
func (m asMember) Pending() [][]byte                 { return m.o.farm.Pending() }
func (m asMember) Confirm(ctx context.Context) error { return m.o.confirm(ctx) }
func (m asMember) Report(ctx context.Context) error  { return m.o.report(ctx) }
func (m asMember) Estranged() error                  { return m.o.estranged() }
func (m asMember) Receipt() catalog.Receipt          { return m.o.receipt() }
func (m asMember) Show(receipt catalog.Receipt)      { m.o.show(receipt) }
func (m asMember) WithRoom(write func() error) error { return m.o.withRoom(write) }
func (m asMember) OtherMembers() []string            { return m.o.otherMembers() }
func (m asMember) OtherOrigins() []string            { return m.o.otherOrigins() }

func (m asMember) Propose(ctx context.Context, command catalog.Command) (catalog.Outcome, error) {
	return m.o.propose(ctx, command)
}

func (m asMember) Author() catalog.Author {
	return catalog.Author{Key: m.o.peers.ring.Standing().Name, Addr: m.o.addr}
}
