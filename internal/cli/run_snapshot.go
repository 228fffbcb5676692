package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"swarmboot/internal/job"
	"swarmboot/internal/node/hypervisor"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/snapshot"
)

func isSnapshot(disk nodeapi.Disk) bool {
	_, found := disk.Part(snapshot.DescriptionPart)
	return found
}

// isStaleMemory reports whether a part is a snapshot's, which no longer belongs with the VM's disk.
func isStaleMemory(disk nodeapi.Disk, part string) bool {
	return disk.Written && isSnapshot(disk) && snapshot.IsOwnPart(part)
}

// withoutStaleMemory keeps such parts' paths from a script, which might resume from them.
func withoutStaleMemory(disk nodeapi.Disk) nodeapi.Disk {
	disk.Parts = slices.Clone(disk.Parts)
	for i, part := range disk.Parts {
		if isStaleMemory(disk, part.Name) {
			disk.Parts[i].Path = ""
		}
	}
	return disk
}

// resumeIfSnapshot has the job's QEMU resume. Once the job has run, resumed says whether one did.
func (c *runCommand) resumeIfSnapshot(e *env, j *job.Job) (resumed func() bool) {
	if c.Boot || !isSnapshot(j.Disk) {
		return func() bool { return false }
	}
	resume := &snapshot.Resume{Name: j.Disk.Image, Parts: j.Disk.Share, Disks: snapshotDisks(j), CheckUnwritten: unwrittenCheck(e, j), Log: e.log}
	j.Escort = c.forSocketOwner(e, resume.Escort())
	return func() bool {
		if qemu, _ := hypervisor.FindQEMU(j.Command.Args); !resume.SawQEMU() && qemu < 0 && len(j.Command.PartNames()) == 0 {
			e.log.Info("the image is a snapshot, but the command started no QEMU that could be resumed: a script must find QEMU on the PATH", "image", j.Disk.Image)
		}
		return resume.Resumed()
	}
}

// forSocketOwner lets a command become the user who may open its disk, before it runs QEMU.
func (f *diskFlags) forSocketOwner(e *env, escort *snapshot.Escort) *snapshot.Escort {
	if owner, err := lookupOwner(e.ctx, f.SocketOwner); err == nil && owner != nil { // the attach has judged it
		escort.Owner = owner.UID
	}
	return escort
}

func snapshotDisks(j *job.Job) (disks []snapshot.Disk) {
	for _, d := range j.Disk.All() {
		content := fmt.Sprintf("the disk %s on the image %s", d.Name, d.Digest)
		if d.Image == "" {
			content = "the blank disk " + d.Name
		}
		disks = append(disks, snapshot.Disk{Name: d.Name, Content: content, Sockets: []string{d.Socket, d.VhostUser}, File: j.Form("file", d.Name)})
	}
	return disks
}

// diskNow asks the node for the job's disk.
func diskNow(ctx context.Context, e *env, j *job.Job) (*nodeapi.Disk, error) {
	disk, err := overRestart(ctx, e, time.Time{}, func() (*nodeapi.Disk, error) { return j.Node.Disk(ctx, j.Disk.VM) })
	switch {
	case err != nil:
		return nil, err
	case disk == nil || disk.ID != j.Disk.ID:
		return nil, errors.New("the disk has been taken from the job")
	case disk.Refused != "":
		return nil, errors.New(disk.Refused)
	}
	return disk, nil
}

func unwrittenCheck(e *env, j *job.Job) func(context.Context) error {
	return func(ctx context.Context) error {
		disk, err := diskNow(ctx, e, j)
		if err == nil && disk.Written {
			return snapshot.ErrWritten
		}
		return err
	}
}
