package cli

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"swarmboot/internal/diskfile"
	"swarmboot/internal/node/nodeapi"
)

// checkPath comes before --fresh has deleted anything. A path may lead to the VM's present disk.
func (f *diskFlags) checkPath(e *env, vm, flag string, typed verbatim, fits func(path string) error) (diskfile.Path, error) {
	if typed == "" {
		return "", nil
	}
	resolved, err := diskfile.Resolve(string(typed))
	if err != nil {
		return "", wrongValue{fmt.Errorf("%s: %w", flag, err)}
	}
	present, err := overRestart(e.ctx, e, time.Time{}, func() (*nodeapi.Disk, error) { return f.node().Disk(e.ctx, vm) })
	if err != nil {
		return "", err
	}
	names := []string{""}
	for _, disk := range f.Disk {
		names = append(names, disk.Name)
	}
	if present != nil && !f.Fresh {
		names = append(names, present.Names()...)
		if file, _ := diskfile.FileOf(diskfile.SocketsOf(present)...); file != "" && flag == "--socket" { // Check meets the error too
			return "", wrongValue{fmt.Errorf("--socket: VM %s has the file %s, whose server the disk would then refuse: unmount that file first", vm, file)}
		}
	}
	if err := diskfile.Path(resolved).Check(names, present, fits); err != nil {
		return "", wrongValue{fmt.Errorf("%s: %w", flag, err)}
	}
	return diskfile.Path(resolved), nil
}

func (f *diskFlags) checkFile(e *env, vm string) (diskfile.Path, error) {
	return f.checkPath(e, vm, "--file", f.File, func(string) error {
		owner, err := f.fileOwner(e.ctx)
		if err != nil {
			return err
		}
		return diskfile.CheckFUSE(owner.UID, owner.GID)
	})
}

// fileOwner has -1 for each ID that --socket-owner does not give.
func (f *diskFlags) fileOwner(ctx context.Context) (*nodeapi.Owner, error) {
	owner, err := lookupOwner(ctx, f.SocketOwner)
	if err != nil {
		return nil, fmt.Errorf("--socket-owner: %w", err)
	}
	return cmp.Or(owner, &nodeapi.Owner{UID: -1, GID: -1}), nil
}

func fitsSocket(path string) error {
	if nodeapi.CheckSocketPath(path) != nil {
		return fmt.Errorf("%s is too long for a socket's address: choose a shorter path", path)
	}
	return nil
}

// serveFiles gives a VM's disks as files, as the flags ask.
func (f *diskFlags) serveFiles(ctx context.Context, path diskfile.Path, disk nodeapi.Disk) (stop func(), _ error) {
	owner, err := f.fileOwner(ctx)
	if err != nil {
		return nil, err
	}
	return diskfile.Mounts{Data: f.Data, Owner: *owner, EndsWithCaller: f.forJob}.Start(ctx, path, disk)
}

func removeFiles(ctx context.Context, e *env, disk *nodeapi.Disk) {
	if err := diskfile.RemoveFiles(ctx, disk); err != nil {
		e.log.Warn("leaving the disk's file to its server", "err", err)
	}
}
