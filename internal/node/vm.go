package node

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"time"

	"swarmboot/internal/disk/device"
	"swarmboot/internal/disk/overlay"
	"swarmboot/internal/node/clients"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/node/records"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/platform/health"
	"swarmboot/internal/platform/process"
	"swarmboot/internal/platform/vfs"
)

// vm is one disk, served or refused. It does not change once it is in Node.vms.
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
	boot    *boot
	disk    *overlay.Disk
	server  io.Closer
}

// findVMs reads the VMs' records and opens their sockets.
func (n *Node) findVMs() error {
	folders, names, err := records.OpenVMs(n.vmFiles, n.path("vms"))
	if err != nil {
		return err
	}
	n.folders = folders
	live, entered := map[string]bool{}, n.enteredContainer()
	for _, name := range names {
		v := n.load(name)
		if entered {
			v.clients.LoseSight()
			v.record = n.withHostsJob(v.record)
		}
		n.vms[name] = v
		live[n.socket(v.record)], live[n.vhostUserSocket(v.record)] = v.refused == nil, v.refused == nil
	}
	if entered {
		_ = os.Remove(n.path(hostPIDsFile)) // if it stays, more disks count as in use
	}
	n.countVMs()
	n.config.Sockets.DropUnclaimed()
	sockets, _ := os.ReadDir(n.path(socketFolder)) // a leftover does no harm
	for _, socket := range sockets {
		if path := n.path(socketFolder, socket.Name()); socket.Type() == os.ModeSocket && !live[path] {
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
	if record.Lost(process.Boot(), n.vmFiles.Mounting(n.path("vms"))) {
		if n.vmFiles.HidesMounting(n.path("vms")) && record.Job.Process.Boot == process.Boot() {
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

func (n *Node) guestFiles() vfs.FS { return n.vmReserve.ForGuests(n.vmFiles) }

func (n *Node) unserved(record records.VM, listeners sockets) *vm {
	files := vfs.Retrying(n.guestFiles(), n.vmReserve.DoForGuest)
	if record.Unsynced() {
		files = vfs.WithoutSyncs(files)
	}
	onDebt := func(debt clients.Debt) { n.refugeNote.owe(record.Name, debt) }
	known := clients.Load(files, n.folders.Clients(record.Name), n.refuge(record), onDebt, n.log.With("vm", record.Name))
	if record.Renewed.IsZero() && !record.Kept { // the first release made it, and noted no clients
		known.PresumeOne(record.Attached)
	}
	if last := n.vmNamed(record.Name); last != nil && last.clients.MayHaveReader() && !known.MayHaveReader() { // its marker may not have been made
		known.PresumeReader()
	}
	return &vm{record: record, sockets: listeners, clients: known}
}

func (n *Node) refuse(record records.VM, cause error) *vm {
	if known := n.vmNamed(record.Name); known == nil || known.refused == nil || known.refused.Error() != cause.Error() {
		n.log.Error("refusing a disk", "vm", record.Name, "err", cause)
	}
	v := n.unserved(record, sockets{})
	v.refused = cause
	return v
}

// restoreVMs serves what findVMs found, and notes how long each guest has done without its node.
func (n *Node) restoreVMs(heartbeat health.Heartbeat, refugeLost bool) {
	lastRan, known := heartbeat.Last()
	stopped := n.takeStopNote()
	mayHaveLostUses := !stopped && known && process.HostRestartedSince(lastRan)
	if refugeLost && !stopped {
		n.log.Warn("the node may have had readers of which no sign is left, so its disks do not expire", "refuge", n.config.Refuge)
	}
	var all sync.WaitGroup
	for _, v := range n.allVMs() {
		all.Go(func() {
			found := *v
			if refugeLost && !stopped && v.record.Job == nil {
				v.clients.PresumeReader()
			}
			if !known && process.Confined() { // the last run was an earlier release's
				found.record = n.doubtPIDs(v)
			}
			if known && len(v.clients.List()) > 0 {
				found.cutOff = later(lastRan, v.record.Since())
			}
			if mayHaveLostUses && v.record.TTL != 0 {
				found.record.Renewed = n.started
				if err := n.save(found.record); err != nil {
					n.log.Warn("another restart may shorten a disk's time to live", "vm", v.record.Name, "err", err)
				}
				_ = n.folders.Renew(v.record.Name, n.started) // a later time would pass for an attach in this run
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
	image := originapi.Image{Plan: n.resolver.plan(v.record.Digest)}
	image.Digest, image.Size = v.record.Digest, v.record.ImageSize
	past := used
	if since, unused := v.clients.UnusedSince(); unused && since.IsZero() {
		past = neverUsed
	}
	served, err := n.serve(v, n.newBoot(v.record, image, past))
	if err != nil {
		return n.refuse(v.record, err)
	}
	return served
}

// serve builds a disk's layers. It closes the sockets and the boot if it fails.
func (n *Node) serve(v *vm, b *boot) (*vm, error) {
	record := v.record
	disk, err := overlay.Open(n.guestFiles(), n.folders.Overlay(record.Name), b.base, overlay.Options{
		Size: record.Size, Limit: record.OverlayLimit, Unsynced: record.Unsynced(), InUse: len(v.clients.List()) > 0,
		Budget: n.overlays, Room: n.guestRoom, Reserve: n.vmReserve.DoForGuest, Log: n.log.With("vm", record.Name),
	})
	if err != nil {
		v.sockets.Close()
		b.close()
		return nil, err
	}
	connected := b.noteAbsence(v.cutOff)
	admit := func(ctx context.Context, peer net.Conn) (device.Pass, error) {
		connected()
		return v.admit(ctx, peer, b.reads)
	}
	server := v.sockets.serve(device.New(device.Config{
		Name: record.Name, Disk: meteredOverlay{disk, b.reads}, ReadOnly: record.ReadOnly || record.Kept,
		Admit: admit, OnRequest: n.awake.Count, OnRead: b.reads.add, OnDrop: b.reads.addDrop, Budget: n.requests, Log: n.log.With("vm", record.Name),
	}))
	return &vm{record: record, clients: v.clients, sockets: v.sockets, boot: b, disk: disk, server: server}, nil
}

func (v *vm) admit(ctx context.Context, peer net.Conn, stats *readStats) (device.Pass, error) {
	caller, err := nodeapi.Peer(peer)
	if err == nil && v.record.Owner == nil { // the socket is open to all who may control the node
		err = caller.May(v.record.Name, v.record.User)
	}
	if err != nil {
		return nil, err
	}
	defer stats.writes.end(stats.writes.begin())
	if pass := v.clients.Admit(ctx, caller.Process); pass != nil {
		return meteredPass{pass, stats}, nil
	}
	return nil, net.ErrClosed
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
	defer v.boot.close()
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
