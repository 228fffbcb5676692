package node

import (
	"cmp"
	"context"

	"swarmboot/internal/node/life"
	"swarmboot/internal/node/nodeapi"
)

// Detach ends a tenancy of a VM's disk, and hands in its boot's profile if an origin takes it soon.
func (n *Node) Detach(ctx context.Context, d nodeapi.Detach) (nodeapi.Detached, error) {
	if err := d.Check(); err != nil {
		return nodeapi.Detached{}, err
	}
	return withVM(ctx, n, d.VM, func(ctx context.Context, v *vm) (nodeapi.Detached, error) {
		if !v.facts().Concerns(d) {
			v = nil
		}
		out := nodeapi.Detached{VM: d.VM, Existed: v != nil}
		step, err := life.Detach(v.facts(), d, nodeapi.CallerOf(ctx))
		if err != nil {
			return out, err
		}
		if step.Do != life.Nothing {
			if err := n.awaitTurn(ctx, v, step); err != nil {
				return out, err
			}
			handIn := v.boot.lastHandIn()
			out.Disk = new(n.describe(v))
			v, err = n.take(v.endingAs(outcomeOf(d, out.Disk.Clients > 0)), step)
			if err != nil {
				return out, err
			}
			if v != nil && d.Force && out.Disk.Job != 0 && out.Disk.Clients > 0 {
				v = new(*v)
				v.taken = true
				n.setVM(d.VM, v)
			}
			n.detached.save()
			out.HandedIn = handIn(ctx)
			n.log.Info("detached", "vm", d.VM, "kept", v != nil, "profile_handed_in", out.HandedIn)
		}
		if v != nil && v.record.Kept {
			out.Kept = new(n.describe(v))
		}
		if d.Keep {
			return out, cmp.Or(v.usable(), v.sockets.renew())
		}
		return out, nil
	})
}
