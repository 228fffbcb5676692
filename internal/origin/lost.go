package origin

import (
	"fmt"
	"time"

	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/raftlog"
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
	if _, _, err := raftlog.Load(o.disk, dir, lost); err != nil {
		o.log.Warn("cannot read a log that was set aside", "err", err)
		return
	}
	o.shelf.NoteLostLog(lost)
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
