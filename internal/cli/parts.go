package cli

import (
	"cmp"
	"fmt"
	"strings"

	"swarmboot/internal/diskfile"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/snapshot"
)

// share describes the files of a disk's image, for those who may open the disk.
func (f *diskFlags) share(e *env, disk nodeapi.Disk) (diskfile.Share, error) {
	owner, err := lookupOwner(e.ctx, f.SocketOwner)
	return diskfile.Share{Data: f.Data, Disk: disk, Owner: *cmp.Or(owner, &nodeapi.Owner{UID: -1, GID: -1})}, err
}

// startParts gives the parts of an attached disk their paths. A guest may need only the disk, so a failure is a warning.
func (f *diskFlags) startParts(e *env, disk nodeapi.Disk) nodeapi.Disk {
	if len(disk.Parts) == 0 {
		return disk
	}
	share, err := f.share(e, disk)
	var folder string
	if err == nil {
		folder, err = share.Start()
	}
	if err != nil {
		e.log.Warn("the image's parts have no files", "vm", disk.VM, "err", err)
		return disk
	}
	return withoutStaleMemory(disk.WithShare(folder))
}

// holdParts gives the parts of a job's disk their paths, until release. It fails only a command that names a part.
func (c *runCommand) holdParts(e *env, disk nodeapi.Disk) (_ nodeapi.Disk, release func(), _ error) {
	named := c.Command.parsed().PartNames()
	if err := checkPartNames(disk, named); err != nil || len(disk.Parts) == 0 {
		return disk, func() {}, err
	}
	share, err := c.share(e, disk)
	var folder string
	if err == nil {
		folder, release, err = share.Hold(e.ctx)
	}
	if err == nil {
		return withoutStaleMemory(disk.WithShare(folder)), release, nil
	} else if len(named) == 0 {
		e.log.Warn("the image's parts have no files", "vm", disk.VM, "err", err)
		err = nil
	}
	return disk.WithShare(""), func() {}, err
}

func checkPartNames(disk nodeapi.Disk, named []string) error {
	var names []string
	for _, part := range disk.Parts {
		names = append(names, part.Name)
	}
	for _, name := range named {
		if _, found := disk.Part(name); !found {
			return wrongValue{fmt.Errorf("image %s has no part named %q; its parts are: %s", disk.Image, name, cmp.Or(strings.Join(names, ", "), "none"))}
		} else if isStaleMemory(disk, name) {
			return fmt.Errorf("the part %s is withheld: %w", name, snapshot.ErrWritten)
		}
	}
	return nil
}
