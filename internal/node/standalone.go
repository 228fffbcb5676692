package node

import (
	"cmp"
	"context"
	"errors"
	"os"
	"path/filepath"
	"strconv"

	"swarmboot/internal/node/boot"
	"swarmboot/internal/node/datadir"
	"swarmboot/internal/node/disks"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/node/prefetch"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/platform/vfs"
	"swarmboot/internal/swarm/cache"
	"swarmboot/internal/swarm/direct"
	"swarmboot/internal/swarm/sched"
)

// Standalone is a node that serves one job from inside that job's command, and is no host of the farm. It listens on no port,
// never checks in, and reads straight from the origins. See journal/standalone.md.
//
// All of a user's standalone nodes share one folder:
//
//	pieces/          the cache, which they use side by side
//	runs/N/          locked by one node for as long as it runs; never deleted, so that the lock cannot be lost
//	runs/N/sb-node/  that node's data folder, which ends with it; no folder of the user's own is likely to have this name
type Standalone struct {
	*Node
	unlock func()
}

// StartStandalone uses the key in that role. It ignores the parts of config that concern peers, and chooses the data folder itself.
func StartStandalone(folder string, role keys.Role, config Config) (*Standalone, error) {
	pieces, err := filepath.Abs(filepath.Join(folder, "pieces"))
	if err := cmp.Or(err, os.MkdirAll(folder, 0o711), os.MkdirAll(pieces, 0o700)); err != nil {
		return nil, err
	}
	s := new(Standalone)
	config.Data, s.unlock, err = claimRun(filepath.Join(folder, "runs"))
	if err != nil {
		return nil, err
	}
	config.standalone = role
	err = cmp.Or(os.MkdirAll(filepath.Join(config.Data, datadir.SocketFolder), 0o711), os.Symlink(pieces, filepath.Join(config.Data, "cache")))
	if err == nil {
		s.Node, err = Start(config)
	}
	if err != nil {
		defer s.unlock()
		return nil, errors.Join(err, os.RemoveAll(config.Data))
	}
	return s, nil
}

// Data returns the data folder, through which commands reach the node.
func (s *Standalone) Data() string { return s.config.Data }

// Close stops the node, and deletes its disks.
func (s *Standalone) Close() error {
	defer s.unlock()
	return errors.Join(s.Node.Close(), os.RemoveAll(s.Data()))
}

// claimRun locks the first run's folder that is free, and returns the path for its data. First it deletes what killed runs have left.
func claimRun(runs string) (data string, unlock func(), err error) {
	earlier, _ := os.ReadDir(runs) // there may be none
	for _, run := range earlier {
		if number, err := strconv.Atoi(run.Name()); err == nil {
			if _, unlock, err := clearRun(runs, number); err == nil {
				unlock()
			}
		}
	}
	for number := 0; ; number++ {
		data, unlock, err = clearRun(runs, number)
		if !errors.Is(err, vfs.ErrLocked) {
			return data, unlock, err
		}
	}
}

// clearRun locks a run's folder, and deletes its data.
func clearRun(runs string, number int) (data string, unlock func(), err error) {
	run := filepath.Join(runs, strconv.Itoa(number))
	if err := os.MkdirAll(run, 0o711); err != nil {
		return "", nil, err
	}
	unlock, err = vfs.TryLock(run, os.O_RDONLY, vfs.Exclusive)
	if err != nil {
		return "", nil, err
	}
	data = filepath.Join(run, "sb-node")
	if err := os.RemoveAll(data); err != nil {
		unlock()
		return "", nil, err
	}
	return data, unlock, nil
}

func (n *Node) isHost() bool { return n.config.standalone == "" }

// readDirectly takes the place of joinSwarm.
func (n *Node) readDirectly() error {
	c := n.config
	settings := n.divideMemory()
	settings.Shared, settings.Linger = true, nil // a piece that lingered in memory would delay the command's exit
	held, err := cache.Open(settings)
	if err != nil {
		return err
	}
	source, err := direct.Open(direct.Config{Origins: c.Origins, Keys: c.Keys, Role: c.standalone, Timeout: c.Timeout, Log: n.log})
	if err != nil {
		return errors.Join(err, held.Close())
	}
	cached := direct.NewCached(source, held, n.decoded.Arrived)
	n.onClose(cached.Close)
	n.pieces, n.calm = cached, prefetch.NewCalm(func(sched.Yield, bool) {})
	n.openResolver()
	n.images = boot.NewImages(cached, cached, n.decoded, n.calm, nil, c.Memory, c.CacheLimit, n.log)
	return nil
}

// disksOnly refuses the commands that concern a host's part in the farm.
type disksOnly struct{ *disks.Table }

var errNoHost = nodeapi.BadRequest.Errorf("this folder belongs to a `run --standalone`, which is no host of the farm")

func (disksOnly) Status(context.Context) (nodeapi.Status, error) { return nodeapi.Status{}, errNoHost }

func (disksOnly) Drain(context.Context, nodeapi.Drain) (nodeapi.Drained, error) {
	return nodeapi.Drained{}, errNoHost
}

func (disksOnly) Warm(context.Context, nodeapi.Warm) (nodeapi.Warmed, error) {
	return nodeapi.Warmed{}, errNoHost
}
