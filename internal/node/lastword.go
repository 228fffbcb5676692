package node

import (
	"context"
	"time"
)

// unreportedFor is how long a change to the list of disks may take to reach the origins by the periodic reports.
const unreportedFor = 2 * time.Second

// untilLastWord returns the context of the node's check-ins, which outlasts the node's own.
// A host that is emptied and then stopped at once would otherwise stay listed with its last disks, and `forget` would refuse it.
func (n *Node) untilLastWord() context.Context {
	ctx, hangUp := context.WithCancel(context.Background())
	n.tasks.Go(func() {
		defer hangUp()
		<-n.ctx.Done()
		limited, cancel := context.WithTimeout(ctx, n.config.LastWord)
		defer cancel()
		unfinished := n.disks.AwaitCommands(limited) // no new one can begin
		// If no origin can be reached, the host stays in the farm, so that gc still spares the images that it may attach from memory.
		if n.config.Ephemeral > 0 && len(unfinished)+len(n.disks.Names()) == 0 && len(n.origins.CheckedIn()) > 0 {
			n.leaveUntilRestart(ctx)
			return
		}
		if time.Since(n.disks.LastChange()) < unreportedFor && len(n.origins.CheckedIn()) > 0 {
			n.origins.ReportNow()
			<-limited.Done() // origins do not acknowledge reports
		}
	})
	return ctx
}
