package node

import (
	"context"
	"slices"
	"strings"

	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/platform/process"
)

// GroupPrefix lets the members of a local group use the images and tags whose names start with Prefix, which may be empty.
type GroupPrefix struct {
	GID    int
	Prefix string
}

// teamsAPI keeps each caller who is no operator to the prefixes of its groups. A caller in none of them gets no image,
// so leaving a group gains nothing. The other calls act only on the caller's own disks.
type teamsAPI struct {
	nodeapi.Node
	nodeapi.Sharer
	groups []GroupPrefix
}

// covers returns a function that says whether a name is the caller's. A blank disk's image, "", is everyone's.
func (t teamsAPI) covers(ctx context.Context) func(name string) bool {
	if nodeapi.CallerOf(ctx).Operator() {
		return func(string) bool { return true }
	}
	groups, _ := process.PeerGroups(nodeapi.ConnOf(ctx)) // it then has none
	return func(name string) bool {
		return name == "" || slices.ContainsFunc(t.groups, func(g GroupPrefix) bool {
			return slices.Contains(groups, g.GID) && strings.HasPrefix(name, g.Prefix)
		})
	}
}

func (t teamsAPI) check(ctx context.Context, images ...string) error {
	covers := t.covers(ctx)
	for _, image := range images {
		if !covers(image) {
			return nodeapi.Forbidden.Errorf("no group of user %d may use %.200s on this host: see the node's --group-prefix", nodeapi.CallerOf(ctx).UID, image)
		}
	}
	return nil
}

// hides returns a function that says whether a disk is neither the caller's nor wholly of the caller's images.
func (t teamsAPI) hides(ctx context.Context) func(nodeapi.Disk) bool {
	covers, user := t.covers(ctx), nodeapi.CallerOf(ctx).UID
	return func(disk nodeapi.Disk) bool {
		return (disk.User == nil || *disk.User != user) && slices.ContainsFunc(disk.All(), func(d nodeapi.NamedDisk) bool { return !covers(d.Image) })
	}
}

func (t teamsAPI) Attach(ctx context.Context, a nodeapi.Attach) (nodeapi.Disk, error) {
	images := []string{a.Image}
	for _, disk := range a.Disks {
		images = append(images, disk.Image)
	}
	if err := t.check(ctx, images...); err != nil {
		return nodeapi.Disk{}, err
	}
	return t.Node.Attach(ctx, a)
}

func (t teamsAPI) Warm(ctx context.Context, w nodeapi.Warm) (nodeapi.Warmed, error) {
	if err := t.check(ctx, w.Image); err != nil {
		return nodeapi.Warmed{}, err
	}
	return t.Node.Warm(ctx, w)
}

func (t teamsAPI) Disks(ctx context.Context) ([]nodeapi.Disk, error) {
	disks, err := t.Node.Disks(ctx)
	return slices.DeleteFunc(disks, t.hides(ctx)), err
}

func (t teamsAPI) Disk(ctx context.Context, vm string) (*nodeapi.Disk, error) {
	disk, err := t.Node.Disk(ctx, vm)
	if disk != nil && t.hides(ctx)(*disk) {
		return nil, err
	}
	return disk, err
}

func (t teamsAPI) Status(ctx context.Context) (nodeapi.Status, error) {
	status, err := t.Node.Status(ctx)
	covers := t.covers(ctx)
	foreign := func(name string) bool { return !covers(name) }
	status.VMs = slices.DeleteFunc(status.VMs, t.hides(ctx))
	status.Warming, status.Placing = slices.DeleteFunc(status.Warming, foreign), slices.DeleteFunc(status.Placing, foreign)
	if !nodeapi.CallerOf(ctx).Operator() {
		status.Waiting = status.Waiting[:0] // a piece's hash is enough to fetch it
	}
	return status, err
}
