package node

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"swarmboot/internal/disk/overlay"
	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/platform/retry"
)

// commitPatience is how long after its last read a commit that never ended still counts as the reader.
const commitPatience = 5 * time.Second

// commitReads tells a commit's reads from a guest's. They are scattered, and neither read-ahead nor a profile should follow them.
type commitReads struct{ until atomic.Pointer[time.Time] }

func (c *commitReads) extend() { c.until.Store(new(time.Now().Add(commitPatience))) }
func (c *commitReads) end()    { c.until.Store(nil) }

func (c *commitReads) reading() bool {
	until := c.until.Load()
	if until == nil {
		return false
	}
	if time.Now().After(*until) {
		c.until.CompareAndSwap(until, nil)
		return false
	}
	c.extend()
	return true
}

// Changes compares a disk with its image, in time that follows the guest's writes. Nobody may be able to write to it.
func (n *Node) Changes(ctx context.Context, c nodeapi.Compare) (nodeapi.Changes, error) {
	if v := n.vmNamed(c.VM); c.Revision == "" && v != nil && v.writable() {
		_ = v.clients.AwaitNone(ctx) // before the claim, since the client may be another commit, which needs that to finish
	}
	return withVM(ctx, n, c.VM, func(ctx context.Context, v *vm) (out nodeapi.Changes, err error) {
		if v == nil {
			return out, nodeapi.NoDisk.Errorf("there is no VM %s", c.VM)
		}
		if err := cmp.Or(nodeapi.CallerOf(ctx).May(c.VM, v.record.User), v.usable()); err != nil {
			return out, err
		}
		if c.Revision != "" {
			v.boot.commit.end()
			if damage := v.boot.reads.damage.Load(); damage != nil {
				return out, nodeapi.Damaged.Errorf("the disk of VM %s cannot be read whole: %w", c.VM, *damage)
			}
			if c.Revision != v.disk.Revision() {
				return out, retry.Later(nodeapi.InUse.Errorf("the disk of VM %s was changed or reopened while it was being read", c.VM))
			}
			return nodeapi.Changes{Disk: n.describe(v), Revision: c.Revision}, nil
		}
		if v.writable() {
			if err := v.clients.CheckNone(); err != nil {
				return out, retry.Later(nodeapi.InUse.Errorf("the disk of VM %s is in use: %w; shut the VM down first", c.VM, err))
			}
		}
		v.boot.reads.damage.Store(nil) // the guest may have written over it since
		out = nodeapi.Changes{Disk: n.describe(v), Revision: v.disk.Revision()}
		out.Kept, err = n.keptParts(ctx, v)
		if err != nil {
			return out, retry.Later(err)
		}
		out.Data, err = dataBetween(ctx, v.disk, out.Kept)
		v.boot.commit.extend()
		return out, err
	})
}

func (v *vm) writable() bool { return !v.record.Kept && !v.record.ReadOnly }

func (n *Node) keptParts(ctx context.Context, v *vm) ([]index.Part, error) {
	var image originapi.Image
	image.Digest, image.Size = v.record.Digest, v.record.ImageSize
	use := n.images.use(image, never)
	defer use.release()
	return use.index.Unchanged(ctx, func(r index.Range) (bool, error) {
		if r.End()%piece.BlockSize != 0 && r.End() < v.disk.Size() {
			return true, nil // only an image's last piece may end inside a block, and this disk is longer
		}
		return v.disk.Changed(r.Offset, r.Length)
	})
}

// dataBetween returns the blocks outside the kept parts that may not be zeros.
func dataBetween(ctx context.Context, disk *overlay.Disk, kept []index.Part) (data []index.Range, err error) {
	var at int64
	add := func(length int64, zero bool) bool {
		from, to := at/piece.BlockSize*piece.BlockSize, min((at+length+piece.BlockSize-1)/piece.BlockSize*piece.BlockSize, disk.Size())
		switch last := len(data) - 1; {
		case zero:
		case last >= 0 && from <= data[last].End():
			data[last].Length = to - data[last].Offset
		default:
			data = append(data, index.Range{Offset: from, Length: to - from})
		}
		at += length
		return true
	}
	for _, part := range kept {
		if err := disk.Extents(ctx, at, part.Offset-at, add); err != nil {
			return nil, err
		}
		at = part.End()
	}
	err = disk.Extents(ctx, at, disk.Size()-at, add)
	return data, err
}
