package disks

import (
	"cmp"
	"context"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
	"swarmboot/internal/node/boot"
	"swarmboot/internal/node/clients"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/node/slots"
	"swarmboot/internal/origin/originclient"
	"swarmboot/internal/platform/retry"
)

// Changes compares a disk with its image, in time proportional to the guest's writes. It refuses a writable disk that has a client,
// and one that may lack a write, unless the caller allows that.
func (t *Table) Changes(caller context.Context, c nodeapi.Compare) (nodeapi.Changes, error) {
	if v := t.vmNamed(c.VM); c.Revision == "" && v != nil && v.writable() {
		_ = v.clients.AwaitNone(caller) // outside the claim, since the client may be another commit, which needs the claim to finish
	}
	return withVM(caller, t, c.VM, func(ctx context.Context, v *vm) (out nodeapi.Changes, err error) {
		if v == nil {
			return out, nodeapi.NoDisk.Errorf("there is no VM %s", c.VM)
		}
		if c.ID != "" && c.ID != v.record.ID && !v.unread {
			return out, nodeapi.NoDisk.Errorf("the disk of VM %s has been replaced or resumed", c.VM)
		}
		if err := cmp.Or(nodeapi.CallerOf(ctx).May(c.VM, v.record.User), v.usable()); err != nil {
			return out, err
		}
		slot, err := nodeapi.FindDisk(v.record.Names(), c.Disk)
		if err != nil {
			return out, err
		}
		if c.Revision != "" {
			v.boot.Commit.End()
			if damage := v.boot.Meter.Damage(); damage != nil {
				return out, nodeapi.Damaged.Errorf("the disk of VM %s cannot be read whole: %w", c.VM, damage)
			}
			if c.Revision != v.disk.Revision() {
				return out, errChangedMeanwhile(c.VM)
			}
			return nodeapi.Changes{Disk: t.describe(v), Revision: c.Revision}, nil
		}
		if v.writable() {
			if err := v.clients.CheckNone(); err != nil {
				return out, retry.Later(nodeapi.InUse.Errorf("the disk of VM %s is in use: %w; shut the VM down first", c.VM, err))
			} else if v.record.Job == nil && v.clients.InDoubt() {
				return out, retry.Later(nodeapi.InUse.Errorf("the disk of VM %s may be in use by a process from before the node's restart, which the node cannot check; "+
					"make sure that its guest has ended, and run `detach --keep` first", c.VM))
			}
		}
		described := t.describe(v)
		if !v.record.Ledgered {
			described.Trouble = append(described.Trouble, beforeLedgers)
		}
		if v.ledger.Unserved() {
			described.Trouble = append(described.Trouble, unservedFile)
		}
		if err := nodeapi.CheckWhole(described.Trouble); err != nil && !c.AllowIncomplete {
			return out, err
		}
		v.boot.Meter.ForgetDamage() // the guest may have overwritten the damaged range since
		v.clients.NoteUse()
		v.clients.ExpectCopier(nodeapi.CallerOf(ctx).Process)
		t.followSeal() // if that fails, the commit's connection is refused
		disk := v.record.All()[slot]
		found := comparison{ctx: caller, clients: v.clients, images: t.boots.Images, vm: c.VM, disk: slots.NewDisk(v.disk, slot, disk.Size), revision: v.disk.Revision(), reads: v.boot.Commit}
		found.image.Digest, found.image.Size = disk.Digest, disk.ImageSize
		found.blank = disk.Blank()
		written, err := found.disk.Changed(0, disk.Size)
		return nodeapi.Changes{Disk: described, Revision: found.revision, Written: &written, Kept: found.kept, Data: found.data}, err
	})
}

func (v *vm) writable() bool { return !v.record.Kept && !v.record.ReadOnly }

func errChangedMeanwhile(vm string) error {
	return retry.Later(nodeapi.InUse.Errorf("the disk of VM %s was changed or reopened while it was being read", vm))
}

// comparison lists a disk's changes as slowly as its reader takes them. It therefore holds no claim on the VM,
// and instead fails if the disk is written meanwhile.
type comparison struct {
	ctx          context.Context
	images       *boot.Images
	image        originclient.Image
	vm, revision string
	disk         slots.Disk
	blank        bool
	clients      *clients.Set
	reads        *boot.CommitReads
}

func (c comparison) kept(visit func(index.Reusable) error) error {
	if c.blank {
		return nil
	}
	defer c.clients.Visit()()
	use := c.images.Use(c.image, boot.Never)
	defer use.Release()
	return retry.Later(use.Index.Unchanged(c.ctx, func(r index.Range) (bool, error) {
		if r.End()%piece.BlockSize != 0 && r.End() < c.disk.Size() {
			return true, nil // only an image's last piece may end inside a block, and this disk is longer
		}
		return c.disk.Changed(r.Offset, r.Length)
	}, visit))
}

// data visits the blocks outside the kept parts that may not be zeros.
func (c comparison) data(visit func(index.Range) error) error {
	defer c.reads.Extend()
	defer c.clients.Visit()()
	var at int64
	if err := c.kept(func(part index.Reusable) error {
		from := at
		at = part.End()
		return c.dataWithin(from, part.Offset, visit)
	}); err != nil {
		return err
	}
	err := c.dataWithin(at, c.disk.Size(), visit)
	if c.disk.Revision() != c.revision {
		return errChangedMeanwhile(c.vm)
	}
	return retry.Later(err)
}

func (c comparison) dataWithin(at, end int64, visit func(index.Range) error) error {
	var run index.Range // not yet visited
	var failed error
	err := c.disk.Extents(c.ctx, at, end-at, func(length int64, zero bool) bool {
		from, to := at/piece.BlockSize*piece.BlockSize, min((at+length+piece.BlockSize-1)/piece.BlockSize*piece.BlockSize, c.disk.Size())
		switch {
		case zero:
		case run.Length > 0 && from <= run.End():
			run.Length = to - run.Offset
		default:
			if run.Length > 0 {
				failed = visit(run)
			}
			run = index.Range{Offset: from, Length: to - from}
		}
		at += length
		return failed == nil
	})
	if failed != nil || err != nil || run.Length == 0 {
		return cmp.Or(failed, err)
	}
	return visit(run)
}
