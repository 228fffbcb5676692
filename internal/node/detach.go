package node

import (
	"cmp"
	"context"
	"slices"

	"swarmboot/internal/node/life"
	"swarmboot/internal/node/nodeapi"
)

// Detach ends a tenancy of a VM's disk, and hands in its boot's profile if an origin takes it soon.
func (n *Node) Detach(ctx context.Context, d nodeapi.Detach) (nodeapi.Detached, error) {
	if err := d.Check(); err != nil {
		return nodeapi.Detached{}, err
	}
	return withVM(ctx, n, d.VM, func(ctx context.Context, v *vm) (nodeapi.Detached, error) {
		if !n.facts(v).Concerns(d) {
			v = nil
		}
		out := nodeapi.Detached{VM: d.VM, Existed: v != nil}
		step, err := life.Detach(n.facts(v), d, nodeapi.CallerOf(ctx))
		if err != nil {
			return out, err
		}
		if step.Do != life.Nothing {
			if err := n.awaitTurn(ctx, v, step); err != nil {
				return out, err
			}
			handIn := v.boot.LastHandIn()
			out.Disk = new(n.describe(v))
			v, err = n.take(v.endingAs(outcomeOf(d, out.Disk.Clients > 0)), step)
			if err != nil {
				return out, err
			}
			switch {
			case v == nil || out.Disk.Job == 0 || d.Outcome != "":
			case d.Force && out.Disk.Clients > 0:
				v = new(*v)
				v.taken = true
				n.setVM(d.VM, v)
			default:
				n.detached.addGivenUp(out.Disk.ID)
			}
			n.detached.save()
			out.HandedIn = handIn(ctx)
			if v != nil {
				v = n.renewed(v)
			}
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

// GivenUp reports whether a job's disk was kept while the job ran, with no guest cut off. The disk may have gone since.
func (n *Node) GivenUp(_ context.Context, id string) (bool, error) {
	return slices.Contains(n.detached.saved.Get().GivenUp, id), nil
}
