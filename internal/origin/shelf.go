package origin

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"net/http"
	"slices"
	"sync"
	"time"

	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
)

// This file keeps the store's records and tombstones in line with the catalogue.

// noticeTimeout is how long a lookup waits for the log to take a proposal.
const noticeTimeout = time.Second

// look lists the store, and tells the hosts of any change.
func (o *Origin) look() error {
	o.looking.Lock()
	records, err := o.store.Records()
	if err == nil {
		o.catalog.Shelve(records)
	}
	o.looking.Unlock()
	o.announce()
	return err
}

// notice does not leave an image that `publish --store` has just written to the next look. If the log cannot take it now, and this
// origin is alone, nothing else can get the name, and notice returns the record.
func (o *Origin) notice(ctx context.Context, word string) (_ store.Record, unlogged bool) {
	if _, err := o.catalog.LookUp(word); !errors.Is(err, store.ErrNotFound) {
		return store.Record{}, false
	}
	record, err := o.store.Image(word)
	if err != nil || record.Unfinished {
		return record, false
	}
	ctx, cancel := context.WithTimeout(ctx, noticeTimeout)
	defer cancel()
	_ = errors.Join(o.look(), o.takeStrays(ctx)) // the timer logs any failure
	_, err = o.catalog.LookUpToBind(word)
	summary := o.catalog.Summary()
	proposed, _ := o.catalog.Strays()
	record.Seq = summary.Seq + uint64(len(proposed)) // at the most
	return record.Bare(), errors.Is(err, store.ErrNotFound) && len(summary.Members) == 1 && len(o.otherMembers()) == 0
}

// reconcile is one round of keeping the store in line.
func (o *Origin) reconcile() error {
	if err := o.look(); err != nil || o.estranged() != nil || !o.farm.Status().Awake {
		return err
	}
	catchUp := func() bool { return o.confirm(o.ctx) == nil && o.bury() == nil }
	return errors.Join(o.bury(), o.takeStrays(o.ctx), o.store.AnswerQuestions(catchUp))
}

// bury marks the folder as this farm's, and writes the tombstones that it lacks. gc and the programs beside the origin go by them.
func (o *Origin) bury() error {
	o.burying.Lock()
	defer o.burying.Unlock()
	summary := o.catalog.Summary()
	if summary.Farm == "" || summary.Members[o.farm.Status().Self].Run != o.farm.run { // until then the log may be on no disk
		return nil
	}
	if !catalog.Marked(o.disk, o.dir) {
		if err := o.withRoom(func() error { return catalog.Mark(o.disk, o.dir, summary.Farm) }); err != nil {
			return err
		}
	}
	unburied, _, err := o.compareTombstones()
	if err != nil || len(unburied) == 0 {
		return err
	}
	return o.store.WithRoom(func() error { return o.store.Remove(unburied...) })
}

// removalMark changes whenever the catalogue's removed names may have.
type removalMark struct {
	catalog.Point
	removals uint64
}

// compareTombstones lists the removed names that only the catalogue has, and those that only the store has. Names are never dropped,
// so there may be very many, and once the two agree it reads neither until the catalogue changes.
func (o *Origin) compareTombstones() (unburied, unlogged []string, err error) {
	mark := removalMark{o.catalog.Receipt().Point, o.catalog.Summary().Removals}
	if agreed := o.buried.Load(); agreed != nil && *agreed == mark {
		return nil, nil, nil
	}
	tombstones, err := o.store.Removed()
	removed := o.catalog.Removed()
	unburied, unlogged = without(removed, tombstones), without(tombstones, removed)
	if err == nil && len(unburied)+len(unlogged) == 0 {
		o.buried.Store(&mark)
	}
	return unburied, unlogged, err
}

func without(names, sorted []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { _, found := slices.BinarySearch(sorted, name); return found })
}

// takeStrays proposes what the store has and the log lacks. A record is from `publish --store`, or from a history that the log has
// lost, and so is a tombstone.
func (o *Origin) takeStrays(ctx context.Context) error {
	if err := o.adopting.Acquire(ctx, 1); err != nil {
		return nil // whoever holds it is doing the same
	}
	defer o.adopting.Release(1)
	_, unlogged, err := o.compareTombstones()
	proposed, conflicting := o.catalog.Strays()
	if err != nil || len(unlogged)+len(proposed)+len(conflicting) == 0 && !o.farm.hasLostTombstones.Load() || o.confirm(ctx) != nil {
		return err
	}
	toPropose := slices.DeleteFunc(slices.Clone(unlogged), o.isLostRemoval)
	err = o.dropLostTombstones()
	for _, name := range toPropose {
		_ = o.adopt(ctx, catalog.Command{Remove: &catalog.Removal{Names: []string{name}, Unreadable: []string{name}}}) // a tag keeps it
	}
	proposed, conflicting = o.catalog.Strays()
	for _, record := range slices.Concat(proposed, conflicting) {
		switch {
		case record.Unfinished: // a commit that failed before there was a log, whose writes are private
			err = errors.Join(err, o.store.Drop(ctx, record.Name), o.look())
		case slices.Contains(conflicting, record):
			err = errors.Join(err, o.setAside(ctx, record))
		case !slices.Contains(unlogged, record.Name):
			err = errors.Join(err, o.adopt(ctx, o.proposal(record, record)))
		}
	}
	return err
}

// proposal binds a record for an image that the store holds, perhaps under another name.
func (o *Origin) proposal(held, record store.Record) catalog.Command {
	return catalog.Command{Bind: &catalog.Binding{Record: record, Proposal: true, Anew: o.catalog.MayHaveServed(held), Dated: time.Now().UTC()}}
}

// adopt proposes a command of this origin's own, unless the catalogue would refuse it.
func (o *Origin) adopt(ctx context.Context, command catalog.Command) error {
	command.ID, command.Began = rand.Text(), o.catalog.Summary().Decided
	command.By = catalog.Author{Key: o.peers.ring.Standing().Name, Addr: o.addr}
	outcome := o.catalog.Try(command)[0]
	if outcome.Refusal != nil {
		return outcome.Err()
	}
	outcome, err := o.propose(ctx, command)
	return cmp.Or(err, outcome.Err())
}

// setAside keeps an image whose name means something else under a name of its own. It waits for a publisher that still runs,
// since that withdraws its record before it reports the refusal.
func (o *Origin) setAside(ctx context.Context, record store.Record) error {
	if awaited, err := o.store.IsKept(record.Digest); err != nil || awaited {
		return err
	} else if err := o.look(); err != nil || !o.catalog.HoldsDigest(record.Name, record.Digest) {
		return err
	}
	aside := catalog.Aside(record)
	_, err := o.catalog.Image(aside.Name)
	if errors.Is(err, store.ErrNotFound) {
		err = o.adopt(ctx, o.proposal(record, aside))
	}
	if err != nil && !errors.Is(err, store.ErrRemoved) {
		return err
	}
	o.log.Warn("the store has an image whose name means something else in the farm, so it gets another", "was", record.Name, "is", aside.Name)
	return errors.Join(o.store.Drop(ctx, record.Name), o.look()) // finishPublishes writes the new record
}

// offerImage follows the binding of a name.
func (o *Origin) offerImage(r *http.Request, ref catalog.Ref) (none struct{}, _ error) {
	if err := callerOf(r.Context()).MayAdd(ref.Name); err != nil {
		return none, refused("%w", err)
	}
	record, err := o.catalog.Image(ref.Name)
	if errors.Is(err, store.ErrNotFound) && o.confirm(r.Context()) == nil { // the entry is on its way here
		record, err = o.catalog.Image(ref.Name)
	}
	if err := cmp.Or(err, ref.Check(record)); err != nil {
		return none, err
	}
	if !record.Commit && o.enter() { // a release's plan is compiled while the store checks that it has every piece
		go func() {
			defer o.tasks.Done()
			_, _ = o.library.Plan(o.ctx, record) // whoever needs it hears of any failure
		}()
	}
	return none, o.shelve(record)
}

// shelve records that the store holds an image whole, and offers it to the hosts.
// It returns only once gc has the room to free it again, for the disk may fill at any moment.
func (o *Origin) shelve(record store.Record) error {
	var reserving sync.WaitGroup
	defer reserving.Wait()
	reserving.Go(func() { _ = o.keepRoom() }) // the timer logs any failure
	o.noteIfUnread(record)
	reserving.Go(func() { _ = o.saveUnread() }) // likewise
	if err := o.store.WithSpareRoom(func() error { return o.store.Restore(o.catalog.WithProvenance(record)) }); err != nil {
		return err
	}
	o.census.sawWhole(record.Digest)
	return o.look()
}
