package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"swarmboot/internal/disk/device"
	"swarmboot/internal/disk/overlay"
	"swarmboot/internal/node/boot"
	"swarmboot/internal/node/clients"
	"swarmboot/internal/node/datadir"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/node/records"
	"swarmboot/internal/node/slots"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/platform/health"
	"swarmboot/internal/platform/process"
	"swarmboot/internal/platform/vfs"
)

// vm is a VM's disks, all served or all refused. They have one life, one set of clients and one overlay, so the rest of this package
// calls them the VM's disk. It does not change once it is in Node.vms.
type vm struct {
	record  records.VM
	unread  bool // the record cannot be read, and only its Name and User are set
	unsaved bool // the record is newer than its file
	taken   bool // it was kept by force, while a job's guest used it
	clients *clients.Set
	outcome originapi.Outcome // set only on the copy that is about to be withdrawn
	cutOff  time.Time         // when its guest lost the node; set only on the copy that is about to be served
	refused error             // if set, the fields below are nil

	sockets sockets
	boot    *boot.Boot
	disk    *overlay.Disk
	server  io.Closer
}

// findVMs reads the VMs' records and opens their sockets.
func (n *Node) findVMs(past clients.Past) error {
	folders, names, err := records.OpenVMs(n.dir.Files, n.path("vms"))
	if err != nil {
		return err
	}
	n.folders = folders
	live := map[string]bool{}
	n.past = past
	defer func() { n.past = clients.Noted }()
	for _, name := range names {
		v := n.load(name)
		if v.clients.InDoubt() && v.record.Job == nil {
			n.log.Warn("the disk may be in use by a process that the node cannot check, so a plain detach spares it", "vm", name)
		}
		n.vms[name] = v
		for slot := range v.record.All() {
			live[n.socket(v.record, slot)], live[n.vhostUserSocket(v.record, slot)] = v.refused == nil, v.refused == nil
		}
	}
	n.countVMs()
	n.config.Sockets.DropUnclaimed()
	sockets, _ := os.ReadDir(n.path(datadir.SocketFolder)) // a leftover does no harm
	for _, socket := range sockets {
		if path := n.path(datadir.SocketFolder, socket.Name()); socket.Type() == os.ModeSocket && !live[path] {
			_ = os.Remove(path)
		}
	}
	return nil
}

// load returns a VM that listens but is not yet served, or is refused.
func (n *Node) load(name string) *vm {
	record, err := n.folders.Load(name)
	if err != nil {
		v := n.refuse(records.VM{Name: name, User: new(os.Geteuid())}, err) // it may be anybody's, so it is left to an operator
		v.unread = true
		return v
	}
	return n.open(record)
}

// open is load for a record that has been read.
func (n *Node) open(record records.VM) *vm {
	if record.Lost(process.Boot(), n.dir.Files.Mounting(n.path("vms"))) {
		if n.dir.Files.HidesMounting(n.path("vms")) && record.Job.Process.Boot == process.Boot() {
			return n.refuse(record, vfs.ErrMountingHidden)
		}
		return n.refuse(record, errors.New("it was never synced, since it was to end with its job, and since then the host has restarted or its file system was mounted anew"))
	}
	listeners, err := n.listen(record)
	if err != nil {
		return n.refuse(record, err)
	}
	return n.unserved(record, listeners)
}

func (n *Node) guestFiles() vfs.FS { return n.dir.VMReserve.ForGuests(n.dir.Files) }

func (n *Node) unserved(record records.VM, listeners sockets) *vm {
	files := vfs.Retrying(n.guestFiles(), n.dir.VMReserve.DoForGuest)
	if record.Unsynced() {
		files = vfs.WithoutSyncs(files)
	}
	past := n.past
	if last := n.vmNamed(record.Name); last != nil && last.clients.Unnoted() { // what it owed goes with it
		past = clients.MaybeUnnoted
	}
	known := clients.Load(files, n.folders.Clients(record.Name), past, n.v1Namespace(), n.log.With("vm", record.Name))
	return &vm{record: record, sockets: listeners, clients: known}
}

func (n *Node) refuse(record records.VM, cause error) *vm {
	if known := n.vmNamed(record.Name); known == nil || known.refused == nil || known.refused.Error() != cause.Error() {
		n.log.Error("refusing a disk", "vm", record.Name, "err", cause)
	}
	v := n.unserved(record, nil)
	v.refused = cause
	return v
}

// restoreVMs serves what findVMs found, and notes how long each guest has done without its node.
func (n *Node) restoreVMs(heartbeat health.Heartbeat, stopped bool) {
	lastRan, known := heartbeat.Last()
	mayHaveLostUses := !stopped && known && process.HostRestartedSince(lastRan)
	var all sync.WaitGroup
	for _, v := range n.allVMs() {
		all.Go(func() {
			found := *v
			if known && len(v.clients.List()) > 0 {
				found.cutOff = later(lastRan, v.record.Since())
			}
			if mayHaveLostUses && v.record.TTL != 0 {
				found.record.Renewed = n.started
				if err := n.save(found.record); err != nil {
					n.log.Warn("another restart may shorten a disk's time to live", "vm", v.record.Name, "err", err)
				}
				_ = n.folders.Renew(v.record.Name, n.started) // the save has set a later time
			}
			n.setVM(v.record.Name, n.restore(&found))
		})
	}
	all.Wait()
}

// restore serves a loaded VM.
func (n *Node) restore(v *vm) *vm {
	if v.refused != nil {
		return v
	}
	disks := v.record.All()
	images := make([]originapi.Image, len(disks))
	for slot, disk := range disks {
		images[slot].Plan, images[slot].Digest, images[slot].Size = n.resolver.plan(disk.Digest), disk.Digest, disk.ImageSize
	}
	past := boot.Used
	if since, unused := v.clients.UnusedSince(); unused && since.IsZero() {
		past = boot.NeverUsed
	}
	served, err := n.serve(v, n.boots.Start(n.ctx, n.folders, v.record, images, past))
	if err != nil {
		return n.refuse(v.record, err)
	}
	return served
}

// serve builds a disk's layers. It closes the sockets and the boot if it fails.
func (n *Node) serve(v *vm, b *boot.Boot) (*vm, error) {
	record, base := v.record, b.Base()
	disk, err := overlay.Open(n.guestFiles(), n.folders.Overlay(record.Name), base, overlay.Options{
		Size: max(record.Size, base.Size()), Limit: record.OverlayLimit, Unsynced: record.Unsynced(), InUse: len(v.clients.List()) > 0 || v.clients.MayHaveUnseenWriter(),
		Budget: n.overlays, Room: n.dir.GuestRoom, Reserve: n.dir.VMReserve.DoForGuest, Log: n.log.With("vm", record.Name),
	})
	if err != nil {
		v.sockets.Close()
		b.Close()
		return nil, err
	}
	connected := b.NoteAbsence(v.cutOff)
	admit := func(ctx context.Context, peer net.Conn) (device.Pass, error) {
		connected()
		return n.admit(ctx, v, peer, b.Meter)
	}
	var devices []*device.Device
	for slot, d := range record.All() {
		devices = append(devices, device.New(device.Config{
			Name: nodeapi.ExportName(record.Name, d.Name), Disk: b.Meter.Disk(slots.NewDisk(disk, slot, d.Size)), ReadOnly: record.ReadOnly || record.Kept,
			Admit: admit, OnRequest: n.awake.Count, OnRead: b.Meter.AddRead, OnDrop: b.Meter.AddDrop, Budget: n.requests, Log: n.log.With("vm", record.Name),
		}))
	}
	server := v.sockets.serve(devices)
	return &vm{record: record, clients: v.clients, sockets: v.sockets, boot: b, disk: disk, server: server}, nil
}

// admit counts a connection as a client's, or says why it is not served.
func (n *Node) admit(ctx context.Context, v *vm, peer net.Conn, meter *boot.Meter) (device.Pass, error) {
	caller, err := nodeapi.Peer(peer)
	if err == nil && v.record.Owner == nil { // the socket is open to all who may control the node
		err = caller.May(v.record.Name, v.record.User)
	}
	if err := cmp.Or(err, caller.CheckVisible()); err != nil {
		return nil, err
	}
	if err := n.checkFence(v, caller.Process); err != nil {
		return nil, err
	}
	return meter.Admit(func() (*clients.Pass, error) {
		pass := v.clients.Admit(ctx, caller.Process)
		if pass == nil {
			return nil, net.ErrClosed
		}
		if v.clients.Unnoted() {
			if err := n.withdrawEvidence(ctx); err != nil {
				pass.Leave(false)
				return nil, err
			}
		}
		return pass, nil
	})
}

// checkFence goes by the latest record, since an attach moves the fence and keeps the sockets.
func (n *Node) checkFence(v *vm, id process.ID) error {
	fenced := v.record.Fenced(id) || cmp.Or(n.vmNamed(v.record.Name), v).record.Fenced(id)
	if fenced && !slices.ContainsFunc(v.clients.List(), func(c clients.Client) bool { return c.PID == id.PID }) {
		return fmt.Errorf("process %d is not known to have started after `attach --socket`, so it may be the guest of an earlier disk", id.PID)
	}
	return nil
}

// close drops the clients and makes their writes durable.
func (v *vm) close() error {
	v.clients.Close()
	if v.refused != nil {
		return nil
	}
	if v.server == nil {
		return v.sockets.Close()
	}
	defer v.boot.Close()
	return errors.Join(v.server.Close(), v.disk.Close())
}

func (n *Node) closeVMs() error {
	n.config.Sockets.Stopping()
	vms := n.allVMs()
	errs := make([]error, len(vms))
	var all sync.WaitGroup
	for i, v := range vms {
		all.Go(func() {
			if v.disk != nil {
				_ = v.disk.Flush() // most of the wait is then over before the guest pauses; close reports a failure
			}
			v.sockets.leaveFiles()
			errs[i] = v.close()
		})
	}
	all.Wait()
	return errors.Join(errs...)
}

// newOverlayBudget gives the overlays that much memory, and a quarter of the process's descriptors.
func newOverlayBudget(memory int64) (*overlay.Budget, error) {
	var files unix.Rlimit
	err := unix.Getrlimit(unix.RLIMIT_NOFILE, &files)
	return overlay.NewBudget(memory, int64(files.Cur/4)), err
}
