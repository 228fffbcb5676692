package origin

import (
	"fmt"
	"slices"
	"time"

	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/council"
)

// showMark takes a member's receipt, which needs no signature.
func (o *Origin) showMark(mark string) {
	if receipt := o.catalog.ReceiptOf(mark); o.farm.wants(o.catalog, receipt) {
		o.farm.shown.Store(&receipt)
	}
}

// reviewLostLog names the changes in a log that has been set aside. Until the operator accepts their loss, its receipt stops the farm.
func (o *Origin) reviewLostLog(dir string) {
	lost := catalog.New(time.Now)
	if _, _, err := council.Load(o.disk, dir, lost); err != nil {
		o.log.Warn("cannot read a log that was set aside", "err", err)
		return
	}
	o.noteLostRemovals(without(lost.Removed(), o.catalog.Removed()))
	changes := lost.Beyond(o.catalog)
	o.log.Warn("this origin has set a log aside, whose changes the farm lacks: repeat those that you want, and delete the folder",
		"folder", dir, "changes", changes)
	if receipt := o.catalog.ReceiptOf(lost.Mark()); o.catalog.Lacks(receipt) {
		o.farm.shown.Store(&receipt)
		o.farm.lostLog.Store(&lostLog{receipt, fmt.Errorf("the farm lacks changes that the log in %s has: %s", dir, changes)})
	}
}

// lostLog is the last log that was set aside with no pardon.
type lostLog struct {
	receipt catalog.Receipt
	problem error
}

func (o *Origin) lostLogProblem() error {
	if lost := o.farm.lostLog.Load(); lost != nil && o.catalog.Lacks(lost.receipt) {
		return lost.problem
	}
	return nil
}

// noteLostRemovals takes the removals of a log that this member has left. They count only if the farm's log has them too.
func (o *Origin) noteLostRemovals(names []string) {
	for _, name := range names {
		o.farm.lostRemovals.Store(name, nil)
		o.farm.hasLostTombstones.Store(true)
	}
}

// dropLostTombstones comes before each save of the log. Beside the farm's log, the next run would take them for removals to propose.
func (o *Origin) dropLostTombstones() error {
	if !o.farm.hasLostTombstones.Load() || o.estranged() != nil {
		return nil
	}
	o.burying.Lock()
	defer o.burying.Unlock()
	_, unlogged, err := o.compareTombstones()
	if err == nil {
		err = o.store.Unremove(slices.DeleteFunc(unlogged, func(name string) bool { return !o.isLostRemoval(name) })...)
	}
	o.farm.hasLostTombstones.Store(err != nil)
	return err
}

// isLostRemoval reports whether a tombstone that the log lacks is from another history, in which the name may have had another image.
func (o *Origin) isLostRemoval(name string) bool {
	_, lost := o.farm.lostRemovals.Load(name)
	_, conflicting := o.catalog.Strays()
	return lost || slices.ContainsFunc(conflicting, func(r store.Record) bool { return r.Name == name })
}
