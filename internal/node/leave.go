package node

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/platform/retry"
)

// leaveTimeout is how long a host waits for the farm to confirm that it has left. It outlasts an election.
const leaveTimeout = 5 * time.Second

// leave takes a drained host with no guests out of the farm.
func (n *Node) leave(ctx context.Context) (out nodeapi.Drained, _ error) {
	ctx, cancel := context.WithTimeout(ctx, leaveTimeout)
	defer cancel()
	if err := n.drain.lockWriting(ctx); err != nil { // the lock keeps an undo from running meanwhile
		return out, retry.Later(errDrainUnwritten)
	}
	defer n.drain.writing.Unlock()
	disks := n.disks.Names()
	switch unsaved := n.drain.whyUnsaved(); {
	case !n.drain.on.Load():
		return out, errors.New("the host was put back into service meanwhile")
	case unsaved != nil:
		return out, retry.Later(fmt.Errorf("the host is drained, but cannot leave: %w", unsaved))
	case len(disks) > 0:
		return out, fmt.Errorf("the host is drained, but cannot leave while it keeps the disks of %s: delete each with `swarmboot detach VM --discard`",
			strings.Join(disks, ", "))
	}
	return originapi.Departure(), n.origins.Leave(ctx, catalog.WhileDrained)
}

// leaveUntilRestart takes an ephemeral host that stops with no disk out of the farm, which then need not wait out its silence.
func (n *Node) leaveUntilRestart(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, leaveTimeout)
	defer cancel()
	if err := n.origins.Leave(ctx, catalog.UntilRestart); err != nil {
		n.log.Warn("the farm will forget this host only after its silence", "err", err)
	}
}
