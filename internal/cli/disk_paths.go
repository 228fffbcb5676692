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
		switch file := diskfile.PathOf(*present); {
		case file == "":
		case flag == "--socket":
			return "", wrongValue{fmt.Errorf("--socket: VM %s has the file %s, whose server the disk would then refuse: unmount that file first", vm, file)}
		case f.anyFile:
			resolved = string(file)
		case string(file) != resolved && !present.ReadOnly:
			return "", wrongValue{fmt.Errorf("--file: VM %s has the file %s, which is its disk's only writer: use that file, or unmount it first", vm, file)}
		}
	}
	if err := diskfile.Path(resolved).Check(names, present, fits); err != nil {
		return "", wrongValue{fmt.Errorf("%s: %w", flag, err)}
	}
	return diskfile.Path(resolved), nil
}

func (f *diskFlags) checkFile(e *env, vm string) (diskfile.Path, error) {
	return f.checkPath(e, vm, "--file", f.File, func(string) error {
		owner, err := lookupOwner(e.ctx, f.SocketOwner)
		if err != nil {
			return fmt.Errorf("--socket-owner: %w", err)
		}
		f.fileOwner = *cmp.Or(owner, &nodeapi.Owner{UID: -1, GID: -1})
		return diskfile.CheckFUSE(f.fileOwner.UID, f.fileOwner.GID)
	})
}

func fitsSocket(path string) error {
	if nodeapi.CheckSocketPath(path) != nil {
		return fmt.Errorf("%s is too long for a socket's address: choose a shorter path", path)
	}
	return nil
}

// mounts describes the files at a path that checkFile has returned.
func (f *diskFlags) mounts(path diskfile.Path, disk nodeapi.Disk) diskfile.Mounts {
	return diskfile.Mounts{Data: f.Data, Disk: disk, Path: path, Owner: f.fileOwner}
}

func removeFiles(ctx context.Context, e *env, disk *nodeapi.Disk) {
	if err := diskfile.RemoveFiles(ctx, disk); err != nil {
		e.log.Warn("leaving the disk's file to its server", "err", err)
	}
}
