package diskfile

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"slices"
	"time"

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
	case !slices.Contains(SocketsOf(disk), c.Files[0].Socket):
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

// Seek implements Node.
func (c *nodeClient) Seek(ctx context.Context, socket string, from int64, hole bool) (int64, error) {
	return c.node().Seek(ctx, nodeapi.Seek{VM: c.VM, Socket: socket, From: from, Hole: hole})
}

// announce makes a new file its disk's only writer.
func (c *nodeClient) announce(ctx context.Context, m mounted) error {
	_, err := nodeapi.OverRestart(ctx, slog.New(slog.DiscardHandler), time.Time{}, func() (struct{}, error) {
		return c.node().Mount(ctx, nodeapi.Mount{VM: c.VM, Socket: m.Socket, Path: m.Path, Device: deviceAt(m.Path)})
	})
	return err
}

// reportEnd frees the sockets of a file that gets no further server, if that is known to be closed. A node without /sys depends on it.
func (c *nodeClient) reportEnd(ctx context.Context, m mounted) {
	if _, open, err := loadHandles(m.handles); err == nil && open == 0 && !m.ReadOnly && !isGone(m.Socket) {
		_, _ = c.node().Unmount(ctx, nodeapi.Mount{VM: c.VM, Socket: m.Socket}) // the sockets then go on refusing, and say what to do
	}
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

// patiently repeats a call while the node is down, for as long as a guest would wait.
func (c *nodeClient) patiently(ctx context.Context, call func(context.Context) error) {
	ctx, cancel := context.WithTimeout(ctx, c.patience())
	defer cancel()
	for again := true; again; {
		again = errors.Is(call(ctx), nodeapi.NodeDown) && retry.Sleep(ctx, redialEvery)
	}
}
