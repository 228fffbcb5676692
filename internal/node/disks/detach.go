package disks

import (
	"cmp"
	"context"
	"slices"

	"swarmboot/internal/node/life"
	"swarmboot/internal/node/nodeapi"
)

// Detach ends a tenancy of a VM's disk, and hands in its boot's profile if an origin takes it soon.
func (t *Table) Detach(ctx context.Context, d nodeapi.Detach) (nodeapi.Detached, error) {
	if err := d.Check(); err != nil {
		return nodeapi.Detached{}, err
	}
	return withVM(ctx, t, d.VM, func(ctx context.Context, v *vm) (nodeapi.Detached, error) {
		if !t.facts(v).Concerns(d) {
			v = nil
		}
		out := nodeapi.Detached{VM: d.VM, Existed: v != nil}
		step, err := life.Detach(t.facts(v), d, nodeapi.CallerOf(ctx))
		if err != nil {
			return out, err
		}
		if step.Do != life.Nothing {
			if d.Release { // a restart may have cut off the job's own commit, which will not come back
				v.clients.Excuse(nodeapi.CallerOf(ctx).Process)
			}
			if err := t.awaitTurn(ctx, v, step); err != nil {
				return out, err
			}
			handIn := v.boot.LastHandIn()
			v.noteLostSocket()
			out.Disk = new(t.describe(v))
			fromJob := out.Disk.Job != 0 && d.Outcome == ""
			taken := fromJob && d.Force && out.Disk.Clients > 0
			if taken && step.Do == life.Change { // noted first, so that the disk is never kept without it
				t.noteTrouble(v, nodeapi.Trouble{Kind: nodeapi.Lost, Message: "the disk was taken from the job's guest, and kept"})
			}
			v, err = t.take(v.endingAs(outcomeOf(d, out.Disk.Clients > 0)), step)
			if err != nil {
				return out, err
			}
			if v != nil && fromJob && !taken {
				t.detached.addGivenUp(out.Disk.ID)
			}
			t.detached.save()
			out.HandedIn = handIn(ctx)
			if v != nil {
				v = t.renewed(v)
			}
			t.log.Info("detached", "vm", d.VM, "kept", v != nil, "profile_handed_in", out.HandedIn)
		}
		if v != nil && v.record.Kept {
			out.Kept = new(t.describe(v))
		}
		if d.Keep {
			return out, cmp.Or(v.usable(), v.sockets.renew())
		}
		return out, nil
	})
}

// GivenUp reports whether the disk of that tenancy was kept while its job ran, without cutting off a guest.
// Such a job has not lost its disk, even if the disk has been deleted since.
func (t *Table) GivenUp(_ context.Context, id string) (bool, error) {
	return slices.Contains(t.detached.saved.Get().GivenUp, id), nil
}
