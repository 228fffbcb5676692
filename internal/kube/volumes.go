package kube

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/platform/retry"
)

// volumes makes and ends a host's volumes.
type volumes struct {
	node    nodeapi.Client
	records records
	shares  *shares
	grants  Grants
	log     *slog.Logger
	busy    sync.Map // the keys of the volumes that are being changed
}

// claim lets one call at a time change a volume. The kubelet repeats a call that is refused.
func (vs *volumes) claim(key string) (release func(), _ error) {
	if _, taken := vs.busy.LoadOrStore(key, nil); taken {
		return nil, status.Error(codes.Aborted, "another call for this volume is in progress")
	}
	return func() { vs.busy.Delete(key) }, nil
}

// publish gives a pod its volume. If it fails, it ends what it began, since the kubelet may never call again.
func (vs *volumes) publish(ctx context.Context, p pod, v volume) error {
	a, err := parseAttributes(v.Attributes, v.ReadOnly)
	if err != nil {
		return status.Error(codes.InvalidArgument, err.Error())
	}
	release, err := vs.claim(keyOf(v.Target))
	if err != nil {
		return err
	}
	defer release()
	known, err := vs.records.load(keyOf(v.Target))
	if err != nil {
		return err
	}
	if known != nil {
		if known.ID != v.ID || known.ReadOnly != v.ReadOnly || !maps.Equal(known.Attributes, v.Attributes) {
			return status.Error(codes.AlreadyExists, "the target has another volume")
		}
		return vs.restore(ctx, p, *known, a)
	}
	v.VM, v.PodFolder = vmName(p, v.Target), p.folder
	if err := vs.records.save(v); err != nil {
		return err
	}
	err = vs.create(ctx, p, v, a)
	if err != nil {
		if err := vs.end(context.WithoutCancel(ctx), v); err != nil {
			vs.log.Warn("a volume that failed is left for the sweep", "vm", v.VM, "err", err)
		}
	}
	return err
}

// restore completes a volume after a restart of the kubelet, the driver or the host. The disk may have been written, so it stays in any case.
func (vs *volumes) restore(ctx context.Context, p pod, v volume, a nodeapi.Attach) error {
	if complete, err := isComplete(v.Target); complete || err != nil {
		return err
	}
	disk, err := vs.node.Disk(ctx, v.VM)
	switch {
	case err != nil:
		return err
	case disk == nil:
		return vs.create(ctx, p, v, a)
	case disk.Refused != "":
		return status.Errorf(codes.Unavailable, "the node does not serve the disk of VM %s: %s", v.VM, disk.Refused)
	case disk.Kept:
		return status.Errorf(codes.FailedPrecondition, "the disk of VM %s was kept for inspection: make a new pod", v.VM)
	}
	return vs.mount(ctx, v, *disk)
}

// create is the one place where a pod is given a disk.
func (vs *volumes) create(ctx context.Context, p pod, v volume, a nodeapi.Attach) error {
	if err := vs.grants.check(p.namespace, a.Image); err != nil {
		return status.Error(codes.PermissionDenied, err.Error())
	}
	a.VM, a.Asked = v.VM, time.Now()
	disk, err := vs.node.Attach(ctx, a)
	if err != nil {
		return err
	}
	if err := vs.mount(ctx, v, disk); err != nil {
		return err
	}
	vs.log.Info("published", "namespace", p.namespace, "pod", p.name, "vm", v.VM, "image", disk.Image, "took", time.Since(a.Asked))
	return nil
}

func (vs *volumes) mount(ctx context.Context, v volume, disk nodeapi.Disk) error {
	if !isOurs(disk) {
		return status.Errorf(codes.FailedPrecondition, "the VM %s belongs to another user of the host: detach it, or make a new pod", v.VM)
	}
	shared, err := vs.shares.hold(ctx, keyOf(v.Target), disk)
	if err != nil {
		return err
	}
	return mountVolume(v.Target, disk, shared)
}

// unpublish ends the volume at a target, if there is one and it is the one that the caller means.
func (vs *volumes) unpublish(ctx context.Context, key string, meant func(volume) bool) error {
	release, err := vs.claim(key)
	if err != nil {
		return err
	}
	defer release()
	v, err := vs.records.load(key)
	if v == nil || !meant(*v) {
		return err
	}
	return vs.end(ctx, *v)
}

// end deletes a volume's disk, unless an operator has kept it. The pod's containers have ended, so a client that the node still counts is no guest.
func (vs *volumes) end(ctx context.Context, v volume) error {
	removal := removeTarget(v.Target)
	vs.shares.release(keyOf(v.Target))
	detached, err := vs.node.Detach(ctx, nodeapi.Detach{VM: v.VM, Force: true})
	if err := errors.Join(err, removal); err != nil {
		return err
	}
	if detached.Existed {
		vs.log.Info("unpublished", "vm", v.VM, "kept", detached.Kept != nil)
	}
	return vs.records.remove(v)
}

// sweepEvery bounds how long the disk of a pod that has gone takes room, if the kubelet never asked to end it.
const sweepEvery = 10 * time.Second

// sweep ends the volumes that the kubelet has forgotten, until ctx ends.
func (vs *volumes) sweep(ctx context.Context) {
	for again := true; again; again = retry.Sleep(ctx, sweepEvery) {
		keys, err := vs.records.keys()
		for _, key := range keys {
			if v, _ := vs.records.load(key); v != nil && isForgotten(*v) { // the kubelet's own calls report a damaged record
				err = errors.Join(err, vs.unpublish(ctx, key, isForgotten))
			}
		}
		if err != nil && ctx.Err() == nil {
			vs.log.Warn("ending the volumes of pods that have gone", "err", err)
		}
	}
}

// isForgotten holds only on evidence. The volume's own folder is none, since the kubelet removes that after a call that failed, and then tries again.
func isForgotten(v volume) bool {
	_, err := os.Lstat(v.PodFolder)
	return errors.Is(err, fs.ErrNotExist)
}
