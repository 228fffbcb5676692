package kube

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"swarmboot/internal/diskfile"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/platform/retry"
)

// kubeVirtUser owns the shared files, which everyone may read. KubeVirt gives a disk.img to that user, and a share refuses any change of owner.
const kubeVirtUser = 107

// followEvery bounds the time for which a new volume's files are held only by the driver and the node.
const followEvery = 500 * time.Millisecond

// shares holds the shared files of a host's volumes. A process that exits lets go of them without ending them.
type shares struct {
	node    nodeapi.Client
	records records
	folder  string // under which they are mounted
	log     *slog.Logger

	mu   sync.Mutex
	held map[string]share // by the volume's key
}

type share struct {
	attached time.Time // tells the volume's disk from an earlier one
	folder   string
	release  func()
}

// hold returns the folder of a volume's shared files, or "" if it needs none. It can be repeated.
func (s *shares) hold(ctx context.Context, key string, disk nodeapi.Disk) (string, error) {
	if !disk.ReadOnly && len(disk.Parts) == 0 {
		return "", nil
	}
	s.mu.Lock()
	known := s.held[key]
	s.mu.Unlock()
	if known.attached.Equal(disk.Attached) {
		return known.folder, nil
	}
	owner := nodeapi.Owner{UID: kubeVirtUser, GID: kubeVirtUser}
	folder, release, err := diskfile.Share{Data: s.node.Data, Disk: disk, Owner: owner, Public: true, Folder: s.folder}.Hold(ctx)
	if err == nil {
		s.replace(key, &share{disk.Attached, folder, release})
	}
	return folder, err
}

func (s *shares) release(key string) { s.replace(key, nil) }

func (s *shares) replace(key string, next *share) {
	s.mu.Lock()
	old, found := s.held[key]
	delete(s.held, key)
	if next != nil {
		s.held[key] = *next
	}
	s.mu.Unlock()
	if found {
		old.release()
	}
}

// follow holds the files of the recorded volumes and no others, until ctx ends.
func (s *shares) follow(ctx context.Context) {
	failing := false
	for again := true; again; again = retry.Sleep(ctx, followEvery) {
		err := s.catchUp(ctx)
		if err != nil && !failing && ctx.Err() == nil {
			s.log.Warn("cannot hold the files of new volumes yet", "err", err)
		}
		failing = err != nil
	}
}

func (s *shares) catchUp(ctx context.Context) error {
	s.mu.Lock()
	held := slices.Collect(maps.Keys(s.held)) // before the records are listed, since a volume is recorded before it is held
	s.mu.Unlock()
	keys, err := s.records.keys()
	if err != nil {
		return err
	}
	for _, key := range held {
		if !slices.Contains(keys, key) {
			s.release(key)
		}
	}
	if len(keys) == 0 {
		return nil
	}
	disks, err := s.node.Disks(ctx)
	for _, disk := range disks {
		if key := keyIn(disk.VM); isOurs(disk) && slices.Contains(keys, key) {
			if _, failure := s.hold(ctx, key, disk); !errors.Is(failure, nodeapi.NoDisk) {
				err = errors.Join(err, failure)
			}
		}
	}
	return err
}
