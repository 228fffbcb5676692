package fleet

import (
	"context"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/chores"
	"swarmboot/internal/origin/dashboard"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/origin/roster"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/platform/vfs"
)

// ReturnTime is how long after the start the hosts that were trying to check in have done so.
const ReturnTime = 1500 * time.Millisecond

// Member is what a Fleet needs of the origin's part in the log.
type Member interface {
	// Confirm returns once a majority has shown that the catalogue is up to date.
	Confirm(context.Context) error
	Propose(context.Context, catalog.Command) (catalog.Outcome, error)
	// Report returns once the log has all that hosts have said here.
	Report(context.Context) error
	// Receipt is what hosts keep of the farm, and Show takes one back.
	Receipt() catalog.Receipt
	Show(catalog.Receipt)
	// WithRoom lets a write spend the store's reserve.
	WithRoom(write func() error) error
}

// Config is what a Fleet needs.
type Config struct {
	FS       vfs.FS
	SharedFS vfs.FS // for the files that commands beside the origin read too
	Dir      string
	Catalog  *catalog.Catalog
	Roster   *roster.Roster
	Watcher  *dashboard.Watcher
	Member   Member
	Resolve  func(*http.Request, originapi.Query) (originapi.Answer, error)
	// AwaitHosts returns once ReturnTime has passed since the origin's start.
	AwaitHosts func(context.Context)
	Keys       *keys.Ring // for calling a host
	Tasks      *chores.Group
	Log        *slog.Logger

	MajorityTimeout time.Duration // outlasts an election
}

// Fleet is the hosts, as one origin knows them.
type Fleet struct {
	config Config
	ctx    context.Context // ends when the origin stops

	visits    visits
	callers   callers
	askingHot singleflight.Group // lets callers who want the same hot set share one round of asking the hosts
	leavers   sync.Map           // the IDs of the hosts lately told to leave, by what the operator called them, since the catalogue has no host names
}

// New gives the catalogue the hosts that the last run had answered, so the log must be open.
func New(config Config) *Fleet {
	f := &Fleet{config: config, ctx: config.Tasks.Context()}
	f.visits.open, f.visits.named, f.visits.cloned = map[*visit]bool{}, map[string][]*visit{}, map[string]bool{}
	f.recallCallers()
	return f
}

// Start begins the upkeep of the hosts. A witness has none.
func (f *Fleet) Start() {
	f.config.Tasks.GoEvery(chores.LookPeriod, "save the hosts that the log lacks", f.pruneCallers)
	f.config.Tasks.Go(f.forgetLapsedHosts)
}

// Hosts returns the roster, with each host's latest report.
func (f *Fleet) Hosts() []roster.Host {
	hosts := f.config.Roster.Hosts()
	for i := range hosts {
		hosts[i].Clash = severalHosts(f.visits.of(hosts[i].Addr))
	}
	return hosts
}
