package origin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/dashboard"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/origin/originclient"
	"swarmboot/internal/origin/raftlog"
	"swarmboot/internal/platform/health"
	"swarmboot/internal/platform/retry"
)

// askPeriod is the pause between asking the other origins how they are.
const askPeriod = 2 * time.Second

// votePeriod is the pause between looks at whether a member has got its vote.
const votePeriod = 30 * time.Millisecond

// condition is what an origin knows of its own health and the others'.
type condition struct {
	disk       health.Disk
	storeBytes atomic.Int64
	wrongKey   health.Lately
	dueKeys    atomic.Pointer[[]string] // the hosts'
	others     atomic.Pointer[memberReports]
	asking     sync.Map     // since when each member has owed an answer, by address
	works      atomic.Value // a dashboard.Service
}

// startWatching needs the watcher.
func (o *Origin) startWatching(dir string) {
	disk := &o.condition.disk
	disk.FS, disk.Dir, disk.Check, disk.Log = o.disk, dir, o.tryStore, o.log
	o.condition.others.Store(new(memberReports))
	o.condition.dueKeys.Store(new([]string))
	if !o.witness { // no host calls a witness
		o.fleet.RememberHosts()
	}
	o.tasks.Go(func() { disk.Run(o.ctx) })
	o.tasks.Go(func() { o.watcher.Run(o.ctx) })
	o.tasks.GoEvery(askPeriod, "ask the other origins", o.askOthers)
	o.tasks.GoEvery(askPeriod, "try the log", o.tryLog)
}

// tryStore measures the store, reviews its records, and reads a piece of the newest image.
func (o *Origin) tryStore() error {
	o.condition.storeBytes.Store(o.store.Size())
	err := o.store.ReviewRecords()
	if newest, exists := o.store.Newest(); err == nil && exists {
		_, err = o.replica.Read(newest.Digest)
		if err != nil {
			if _, gone := o.store.Image(newest.Name); errors.Is(gone, store.ErrRemoved) {
				return nil
			}
		}
	}
	if err != nil {
		return fmt.Errorf("the store cannot be read: %w", err)
	}
	return nil
}

// othersReach reports whether a member has its vote in a farm that would take it from a silent one.
func (o *Origin) othersReach(addr string) bool {
	voters := slices.DeleteFunc(o.farm.Status().Seats, func(seat raftlog.Seat) bool { return !seat.Voter })
	return len(voters) > 2 && slices.Contains(voters, raftlog.Seat{Addr: addr, Voter: true})
}

func cutFrom(origin string) error {
	return fmt.Errorf("it cannot reach origin %s, so it could not copy or repair an image from there", origin)
}

// checkFellows fails unless it reaches every other origin, and every member that is up has its vote or soon gets it.
func (o *Origin) checkFellows(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, majorityTimeout)
	defer cancel()
	_, err := originclient.AtOnce(o.otherOrigins(), func(addr string) (originapi.Identity, error) {
		who, err := o.peers.control(addr).Identify(ctx)
		if err != nil {
			err = cutFrom(addr)
		}
		return who, err
	})
	for err == nil {
		voteless := o.farm.Status().Voteless
		if len(voteless) == 0 {
			break
		} else if !retry.Sleep(ctx, votePeriod) {
			return fmt.Errorf("%s has no vote: see `swarmboot farm`", voteless[0])
		}
	}
	return err
}

// Images lists the images that are not removed, oldest first.
func (o *Origin) Images() []catalog.Listing {
	if o.witness {
		return nil
	}
	return o.correct(o.catalog.Listings())
}

// Health describes this origin's disk, and who is turned away.
func (o *Origin) Health() dashboard.Health {
	free, problem := o.condition.disk.State()
	status := o.farm.Status()
	h := dashboard.Health{Key: o.peers.ring.Trust(), FreeBytes: free, StoreBytes: o.condition.storeBytes.Load()}
	for _, err := range []error{problem, o.replica.ReadProblem(), o.condition.wrongKey.Err(), o.estranged(),
		status.Problem, cmp.Or(o.restoreProblem(), o.catalog.CheckHistory()), o.lostLogProblem(), o.replica.StrandedProblem(),
		o.peers.ring.Problem(), o.keyBook.problem(), o.farm.alone.outdated.Err(), o.backupProblem()} {
		if err != nil && !slices.Contains(h.Problems, err.Error()) {
			h.Problems = append(h.Problems, err.Error())
		}
	}
	heard := o.condition.others.Load()
	h.Problems = append(h.Problems, heard.problems...)
	h.Self, h.IsWitness = status.Self, o.witness
	h.Works, _ = o.condition.works.Load().(dashboard.Service)
	if h.Works == dashboard.Changes && status.Problem != nil { // which is newer than the last try
		h.Works = ""
	}
	for _, witness := range heard.witnesses {
		witness.Up = witness.Up && !o.overdue(witness.Addr)
		h.Witnesses = append(h.Witnesses, witness)
	}
	h.DueKeys = o.dueKeys()
	o.replica.Describe(&h)
	return h
}

// View describes the farm as this origin sees it.
func (o *Origin) View(query originapi.WatchQuery) dashboard.View { return o.watcher.View(query) }

// Ready fails if the disk is unusable, if tags are refused, or if every host that calls has another farm's key.
func (o *Origin) Ready() error {
	_, problem := o.condition.disk.State()
	problem = errors.Join(problem, o.tryRead(touchesNothing))
	if err := o.condition.wrongKey.Err(); err != nil && o.fleet.CheckIns() == 0 {
		return errors.Join(problem, err)
	}
	return problem
}

func touchesNothing([]byte) bool { return false }

// tryRead reads the log as a lookup does. If touches is nil, a majority must confirm.
func (o *Origin) tryRead(touches func([]byte) bool) error {
	shown := o.farm.shown.Load()
	ctx, cancel := context.WithTimeout(o.ctx, electionTimeout)
	defer cancel()
	return errors.Join(o.estranged(), cmp.Or(o.farm.Read(ctx, touches), o.checkHistory(shown)))
}

// tryLog finds out whether tags and changes work, and writes nothing.
func (o *Origin) tryLog() error {
	var works dashboard.Service
	switch {
	case o.tryRead(touchesNothing) != nil:
		works = dashboard.Stale
	case errors.Is(o.farm.Status().Problem, raftlog.ErrNoMajority) || o.tryRead(nil) != nil:
		works = dashboard.Tags
	case o.farm.Status().Problem == nil: // any other problem may stop changes or not, and is shown itself
		works = dashboard.Changes
	}
	o.condition.works.Store(works)
	return nil
}
