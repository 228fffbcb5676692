package diskfile

import (
	"context"
	"errors"
	"os"
	"slices"
	"time"

	"swarmboot/internal/node/clients"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/platform/retry"
)

// nodeClient implements Node through the node's API.
type nodeClient struct {
	Data, VM string
	Files    []File

	missingSince, lastMissed time.Time // of the data folder
}

func (c *nodeClient) node() nodeapi.Client { return nodeapi.Client{Data: c.Data} }

// patience is how long a guest waits for its node.
func (c *nodeClient) patience() time.Duration {
	return time.Duration(c.Files[0].DelaySeconds) * time.Second
}

// Fate implements Node.
func (c *nodeClient) Fate(ctx context.Context) Fate {
	disk, err := c.node().Disk(ctx, c.VM)
	switch {
	case err != nil:
		return c.fateWithoutNode()
	case disk != nil && disk.Refused != "":
		return Refused
	case disk == nil || disk.Socket != c.Files[0].Socket:
		return Gone
	}
	return Away
}

// fateWithoutNode takes a missing data folder for deleted only once a guest would have stopped waiting. Its volume may be unmounted.
func (c *nodeClient) fateWithoutNode() Fate {
	if _, err := os.Stat(c.Data); !errors.Is(err, os.ErrNotExist) {
		return Away
	}
	if time.Since(c.lastMissed) > time.Minute { // it has been back
		c.missingSince = time.Now()
	}
	c.lastMissed = time.Now()
	if time.Since(c.missingSince) > c.patience() {
		return Gone
	}
	return Away
}

// NoteRefusal implements Node. A node that stays away for longer counts that as trouble by itself.
func (c *nodeClient) NoteRefusal(ctx context.Context, cause error) {
	failure := nodeapi.FileFailure{VM: c.VM, Socket: c.Files[0].Socket, Message: cause.Error()}
	c.patiently(ctx, func(ctx context.Context) error { _, err := c.node().FileFailed(ctx, failure); return err })
}

// Lease implements Node.
func (c *nodeClient) Lease(ctx context.Context, l nodeapi.Lease) (<-chan struct{}, error) {
	l.VM = c.VM
	return c.node().Lease(ctx, l)
}

// Release implements Node.
func (c *nodeClient) Release(ctx context.Context, l nodeapi.Lease) error {
	l.VM = c.VM
	_, err := c.node().Release(ctx, l)
	return unlessUnknown(err)
}

// Resign implements Node. It soon gives up, since an opener cannot be killed meanwhile.
func (c *nodeClient) Resign(ctx context.Context, socket string) error {
	ctx, cancel := context.WithTimeout(ctx, 3*clients.PartingTime)
	defer cancel()
	_, err := c.node().Resign(ctx, nodeapi.Resign{VM: c.VM, Socket: socket})
	return unlessUnknown(err)
}

// TooOld implements Node. It waits for the node only on a guest's behalf, since the server asks again for itself.
// That wait has no limit, since a guest can outlast its requests' errors.
func (c *nodeClient) TooOld(ctx context.Context, since uint64) bool {
	for {
		tooOld, err := c.node().TooOld(ctx, nodeapi.TooOld{VM: c.VM, Socket: c.Files[0].Socket, Since: since})
		if since == 0 || !errors.Is(err, nodeapi.NodeDown) || !retry.Sleep(ctx, redialEvery) {
			return err == nil && tooOld
		}
	}
}

func unlessUnknown(err error) error {
	if errors.Is(err, nodeapi.UnknownCall) {
		return nil
	}
	return err
}

// Whole implements Node.
func (c *nodeClient) Whole(ctx context.Context) bool {
	var disk *nodeapi.Disk
	c.patiently(ctx, func(ctx context.Context) (err error) { disk, err = c.node().Disk(ctx, c.VM); return err })
	return disk != nil && disk.Socket == c.Files[0].Socket && !slices.ContainsFunc(disk.Trouble, func(t nodeapi.Trouble) bool {
		return t.Kind == nodeapi.FailedWrites || t.Kind == nodeapi.Unknown
	})
}

// patiently repeats a call while the node is down, for as long as a guest would wait.
func (c *nodeClient) patiently(ctx context.Context, call func(context.Context) error) {
	ctx, cancel := context.WithTimeout(ctx, c.patience())
	defer cancel()
	for again := true; again; {
		again = errors.Is(call(ctx), nodeapi.NodeDown) && retry.Sleep(ctx, redialEvery)
	}
}
