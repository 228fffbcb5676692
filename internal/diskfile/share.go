package diskfile

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	"swarmboot/internal/disk/sharefs"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/platform/process"
	"swarmboot/internal/platform/retry"
)

const shareSystem = "swarmboot-share"

// Share asks for the files of a VM's image: its parts by their names, and its disk as it was published, as nodeapi.SharedDisk.
// They are read-only. All VMs for which one local user asks with the same settings get the same mount, and so share its page cache.
type Share struct {
	Data   string // the node's folder
	Disk   nodeapi.Disk
	Owner  nodeapi.Owner // with -1 for each ID that is the caller's own
	Public bool          // every user may read the files, and nobody can open one for writing
	Folder string        // under which shares are mounted; "" is one of this user's own
}

// holder keeps a share's mount alive while the node is away, and gives it to the node's next run.
type holder struct {
	node    nodeapi.Client
	request nodeapi.ShareUse
	place   *place
	mount   *sharefs.Mount
	link    nodeapi.ShareLink
}

// Hold returns the share's folder. The files outlast restarts of the node for as long as this process or another holder of theirs lives.
// They end with the last holder's release, which also comes by itself when the VM's disk goes.
func (s Share) Hold(ctx context.Context) (folder string, release func(), _ error) {
	h, err := s.join(ctx)
	if err != nil {
		return "", nil, err
	}
	ctx, stop := context.WithCancel(context.WithoutCancel(ctx))
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		h.hold(ctx, func() bool { return false })
		h.leave(context.WithoutCancel(ctx))
	}()
	return h.request.Path, func() { stop(); <-ended }, nil
}

func (s Share) join(ctx context.Context) (*holder, error) {
	data, err := filepath.Abs(s.Data)
	if err == nil {
		data, err = filepath.EvalSymlinks(data) // so that every path to one node leads to one share
	}
	if err := cmp.Or(err, CheckFUSE(s.Owner.UID, s.Owner.GID)); err != nil {
		return nil, err
	}
	h := &holder{node: nodeapi.Client{Data: s.Data}, request: nodeapi.ShareUse{VM: s.Disk.VM, Attached: s.Disk.Attached, Owner: s.Owner, Mode: 0o600}}
	if s.Owner.UID < 0 {
		h.request.Owner.UID = os.Geteuid()
	}
	if s.Owner.GID < 0 {
		h.request.Owner.GID = os.Getegid()
	} else {
		h.request.Mode = 0o660
	}
	if s.Public {
		h.request.Mode = 0o444
	}
	settings := fmt.Appendln(nil, data, s.Disk.Digest, h.request.Owner.UID, s.Owner.GID, h.request.Mode)
	for ; ; settings = append(settings, '+') {
		h.place, err = openPlace(cmp.Or(s.Folder, usualFolder()), fmt.Sprintf("%.12s-%.6x", s.Disk.Digest, sha256.Sum256(settings)))
		if err != nil {
			return nil, err
		}
		go clearDead(h.place.folder)
		err := h.enter(ctx, s.Public || isShared(s.Owner.UID, s.Owner.GID))
		if err == nil {
			return h, nil
		}
		h.leave(context.WithoutCancel(ctx))
		if !errors.Is(err, errAsleep) {
			return nil, fmt.Errorf("sharing the files of image %s: %w", s.Disk.Image, err)
		}
	}
}

// holdersWithin is how long a place's holders get to give their mount to a node that has restarted. One that is stopped or frozen
// never does, so a newcomer then takes the next place, at the cost of a second copy in memory.
const holdersWithin = 2 * time.Second

var (
	errUnknown = retry.Later(nodeapi.NodeDown.Errorf("the processes that hold them have yet to give them to the node"))
	errAsleep  = errors.New("the holders do not answer")
)

// enter makes h a holder of its place.
func (h *holder) enter(ctx context.Context, forOthers bool) error {
	h.request.Path = h.place.path()
	var unknownSince time.Time
	// Each try takes the lock anew, since the holder that it waits for may be on its way out.
	_, err := nodeapi.OverRestart(ctx, slog.New(slog.DiscardHandler), time.Time{}, func() (struct{}, error) {
		return struct{}{}, h.place.change(ctx, func() error {
			err := h.findOrMount(ctx, forOthers)
			if h.mount != nil {
				err = cmp.Or(h.place.hold(), err)
			}
			switch {
			case !errors.Is(err, errUnknown):
				unknownSince = time.Time{}
			case unknownSince.IsZero():
				unknownSince = time.Now()
			case time.Since(unknownSince) > holdersWithin:
				return errAsleep
			}
			return err
		})
	})
	return err
}

// findOrMount needs the place's lock.
func (h *holder) findOrMount(ctx context.Context, forOthers bool) (err error) {
	if h.mount == nil {
		h.request.Mount = h.place.source()
	}
	if h.request.Mount != "" {
		if err := h.connect(ctx); !errors.Is(err, errUnknown) || h.place.isHeld() {
			return err
		} else if err := unmount(h.request.Path); err != nil { // Nothing can serve it any more.
			return err
		}
	}
	h.request.Mount = rand.Text()
	h.mount, err = mountShare(h.request.Path, h.request.Mount, forOthers)
	if err != nil {
		return err
	}
	return h.connect(ctx)
}

func mountShare(path, source string, forOthers bool) (*sharefs.Mount, error) {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, err
	}
	table, err := sharefs.NewTable(process.Namespace())
	if err != nil {
		return nil, err
	}
	device, err := fuseMount{source: source, system: shareSystem, folder: true, maxRead: sharefs.MaxRead, forOthers: forOthers}.at(path, path)
	if err != nil {
		sharefs.Mount{Device: -1, Table: table}.Close()
		return nil, errors.Join(fmt.Errorf("mounting %s: %w", path, err), os.Remove(path))
	}
	return &sharefs.Mount{Device: device, Table: table}, nil
}

// connect gives the node the mount, or gets it from the node.
func (h *holder) connect(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, nodeapi.Timeout)
	defer cancel()
	link, err := h.node.Share(ctx, h.request)
	if err != nil {
		return err
	}
	word, mount, err := link.Ask(ctx, nodeapi.Join, h.mount)
	if h.mount == nil {
		h.mount = mount
	} else if mount != nil {
		mount.Close()
	}
	switch {
	case err != nil:
	case word == nodeapi.Served && h.mount != nil:
		h.link = link
		return nil
	case word == nodeapi.NoMount:
		err = errUnknown
	default:
		err = retry.Later(errors.New("the node cannot serve them; its log says why"))
	}
	link.Close()
	return err
}

// hold returns once ctx has ended or the VM's disk has gone. While the node is away, it also asks isOrphan.
func (h *holder) hold(ctx context.Context, isOrphan func() bool) {
	for {
		_, _, _ = h.link.Await(ctx) // the node says nothing unasked, so this is the link's end
		if ctx.Err() != nil {
			return
		}
		h.link.Close()
		for err := h.connect(ctx); err != nil; err = h.connect(ctx) {
			if errors.Is(err, nodeapi.NoDisk) || isOrphan() || !retry.Sleep(ctx, redialEvery) {
				return
			}
		}
	}
}

// leave unmounts the share, unless it has another holder, or the node knows of a VM whose holder has died. Open files go on.
// After a failure, a later holder of any share clears the place.
func (h *holder) leave(ctx context.Context) {
	defer h.close()
	ctx, cancel := context.WithTimeout(ctx, signOffTimeout)
	defer cancel()
	if h.mount == nil {
		return
	} else if h.link.UnixConn != nil {
		_, _, _ = h.link.Ask(ctx, nodeapi.Leave, nil) // a node that is away has forgotten us anyway
	}
	_ = h.place.change(ctx, func() error {
		h.place.letGo()
		if h.place.isHeld() || h.place.source() != h.request.Mount {
			return nil
		}
		disks, _ := h.node.Disks(ctx) // without the node, no VM is known to need the path
		if slices.ContainsFunc(disks, func(d nodeapi.Disk) bool { return d.Share == h.request.Path }) {
			return nil
		}
		return h.place.clear()
	})
}

func (h *holder) close() {
	if h.link.UnixConn != nil {
		h.link.Close()
	}
	if h.mount != nil {
		h.mount.Close()
	}
	h.place.close()
}
