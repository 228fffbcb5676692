package disks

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

	"swarmboot/internal/disk/device"
	"swarmboot/internal/disk/overlay"
	"swarmboot/internal/node/boot"
	"swarmboot/internal/node/clients"
	"swarmboot/internal/node/datadir"
	"swarmboot/internal/node/ledger"
	"swarmboot/internal/node/mounts"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/node/records"
	"swarmboot/internal/node/slots"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/origin/originclient"
	"swarmboot/internal/platform/health"
	"swarmboot/internal/platform/process"
	"swarmboot/internal/platform/vfs"
)

// vm is an entry of the table: a VM's disks, which are all served or all refused.
// It is never changed once it is in Table.vms.
type vm struct {
	record  records.VM
	unread  bool           // the record cannot be read, and only its Name and User are set
	unsaved bool           // the record is newer than its file
	ledger  *ledger.Ledger // the same for as long as the disk lasts
	clients *clients.Set
	doomed  *doomedGuest
	outcome originapi.Outcome // set only on the copy that is about to be withdrawn
	cutOff  time.Time         // when its guest lost the node; set only on the copy that is about to be served
	refused error             // if set, the fields below are nil

	sockets    sockets
	boot       *boot.Boot
	disk       *overlay.Disk
	continuity *continuity
	server     io.Closer
}

// findVMs reads the VMs' records and opens their sockets.
func (t *Table) findVMs(past clients.Past) error {
	folders, names, err := records.OpenVMs(t.dir.Files, t.dir.Path("vms"))
	if err != nil {
		return err
	}
	t.folders = folders
	live := map[string]bool{}
	t.past = past
	defer func() { t.past = clients.Noted }()
	for _, name := range names {
		v := t.load(name)
		if v.clients.InDoubt() && v.record.Job == nil {
			t.log.Warn("the disk may be in use by a process that the node cannot check, so a plain detach spares it", "vm", name)
		}
		t.vms[name] = v
		for slot := range v.record.All() {
			live[t.socket(v.record, slot)], live[t.vhostUserSocket(v.record, slot)] = v.refused == nil, v.refused == nil
		}
	}
	t.countVMs()
	t.config.Sockets.DropUnclaimed()
	sockets, _ := os.ReadDir(t.dir.Path(datadir.SocketFolder)) // a leftover does no harm
	for _, socket := range sockets {
		if path := t.dir.Path(datadir.SocketFolder, socket.Name()); socket.Type() == os.ModeSocket && !live[path] {
			_ = os.Remove(path)
		}
	}
	t.removeStrayFolders()
	return nil
}

// load returns a VM that listens but is not yet served, or is refused.
func (t *Table) load(name string) *vm {
	record, err := t.folders.Load(name)
	if err != nil {
		v := t.refuse(records.VM{Name: name, User: new(os.Geteuid())}, err) // its owner is unknown, so only an operator may delete it
		v.unread = true
		return v
	}
	return t.open(record)
}

// open is load for a record that has been read.
func (t *Table) open(record records.VM) *vm {
	if err := t.checkSynced(record); err != nil {
		return t.refuse(record, err)
	}
	if err := t.mounts.Load(t.dir.Files, t.mountsFolder(record.Name)); err != nil {
		return t.refuse(record, err)
	}
	listeners, err := t.listen(record)
	if err != nil {
		return t.refuse(record, err)
	}
	return t.unserved(record, listeners)
}

func (t *Table) guestFiles() vfs.FS { return t.dir.VMReserve.ForGuests(t.dir.Files) }

func (t *Table) unserved(record records.VM, listeners sockets) *vm {
	files := vfs.Retrying(t.guestFiles(), t.dir.VMReserve.DoForGuest)
	past, last := t.past, t.vmNamed(record.Name)
	if last != nil && last.clients.Unnoted() { // the markers that the old set owed are lost with it
		past = clients.MaybeUnnoted
	}
	known := clients.Load(files, t.folders.Clients(record.Name), past, t.v1Namespace(), t.log.With("vm", record.Name))
	v := &vm{record: record, sockets: listeners, clients: known, doomed: new(doomedGuest)}
	if last != nil {
		v.ledger = last.ledger
	} else {
		v.ledger = ledger.Open(t.guestFiles(), t.folders.Ledger(record.Name))
	}
	return v
}

func (t *Table) refuse(record records.VM, cause error) *vm {
	if known := t.vmNamed(record.Name); known == nil || known.refused == nil || known.refused.Error() != cause.Error() {
		t.log.Error("refusing a disk", "vm", record.Name, "err", cause)
	}
	v := t.unserved(record, nil)
	v.refused = cause
	return v
}

// restoreVMs serves what findVMs found, and notes how long each guest has done without its node.
func (t *Table) restoreVMs(heartbeat health.Heartbeat, stopped bool) {
	lastRan, known := heartbeat.Last()
	if known {
		t.last.ended = lastRan
	}
	mayHaveLostUses := !stopped && known && process.HostRestartedSince(lastRan)
	var all sync.WaitGroup
	for _, v := range t.allVMs() {
		all.Go(func() {
			t.noteRestart(v)
			found := *v
			if known && len(v.clients.List()) > 0 {
				found.cutOff = later(lastRan, v.record.Since())
			}
			if mayHaveLostUses && v.record.TTL != 0 {
				found.record.Renewed = t.config.Started
				if err := t.save(found.record); err != nil {
					t.log.Warn("another restart may shorten a disk's time to live", "vm", v.record.Name, "err", err)
				}
				_ = t.folders.Renew(v.record.Name, t.config.Started) // Load goes by the file's time, which the save has just advanced
			}
			t.setVM(v.record.Name, t.restore(&found))
		})
	}
	all.Wait()
}

// restore serves a loaded VM.
func (t *Table) restore(v *vm) *vm {
	if v.refused != nil {
		return v
	}
	disks := v.record.All()
	images := make([]originclient.Image, len(disks))
	for slot, disk := range disks {
		images[slot].Plan, images[slot].Digest, images[slot].Size = t.images.Plan(disk.Digest), disk.Digest, disk.ImageSize
	}
	past := boot.Used
	if since, unused := v.clients.UnusedSince(); unused && since.IsZero() {
		past = boot.NeverUsed
	}
	served, err := t.serve(v, t.boots.Start(t.tasks.Context(), t.folders, v.record, images, past))
	if err != nil {
		return t.refuse(v.record, err)
	}
	return served
}

// serve builds a disk's layers. It closes the sockets and the boot if it fails.
func (t *Table) serve(v *vm, b *boot.Boot) (*vm, error) {
	record := v.record
	disk, continuity, err := t.openOverlay(v, b.Base())
	if err != nil {
		v.sockets.Close()
		b.Close()
		return nil, err
	}
	connected := b.NoteAbsence(v.cutOff)
	b.Meter.OnTrouble = func(trouble nodeapi.Trouble) { t.noteTrouble(v, trouble) }
	dropped := func(cause error, served bool) {
		if !errors.As(cause, new(stranger)) {
			b.Meter.AddDrop(cause, served)
		}
	}
	away := time.Since(v.ledger.AwaitedSince()) // the longest for which a guest can have done without the disk
	var devices []*device.Device
	for slot, d := range record.All() {
		admit := func(ctx context.Context, peer net.Conn) (device.Pass, error) {
			connected()
			return t.admit(ctx, v, continuity, slot, peer, b.Meter, away)
		}
		devices = append(devices, device.New(device.Config{
			Name: nodeapi.ExportName(record.Name, d.Name), Disk: b.Meter.Disk(slots.NewDisk(disk, slot, d.Size)), ReadOnly: record.ReadOnly || record.Kept,
			Admit: admit, OnRequest: t.config.OnRequest, OnRead: b.Meter.AddRead, Waits: b.Meter, OnDrop: dropped, OnRefusal: b.Meter.AddRefusal,
			OnTurn: b.Meter.AddWait, Unwritten: func() bool { return !disk.Written() }, Budget: t.requests, Log: t.log.With("vm", record.Name),
		}))
	}
	server := v.sockets.serve(devices)
	return &vm{record: record, ledger: v.ledger, clients: v.clients, doomed: v.doomed, sockets: v.sockets, boot: b, disk: disk, continuity: continuity, server: server}, nil
}

// stranger marks the refusal of a user who has no right to the disk, which is no trouble of its guest's.
type stranger struct{ error }

// admit counts a connection as a client's, or says why it is not served.
func (t *Table) admit(ctx context.Context, v *vm, c *continuity, slot int, peer net.Conn, meter *boot.Meter, away time.Duration) (device.Pass, error) {
	caller, err := nodeapi.Peer(peer)
	if err == nil && v.record.Owner == nil && !inFolder(v.record) { // the socket is open to all who may control the node
		if err := caller.May(v.record.Name, v.record.User); err != nil {
			return nil, stranger{err}
		}
	}
	if err := cmp.Or(err, caller.CheckVisible()); err != nil {
		return nil, err
	}
	if err := cmp.Or(t.checkFence(v, caller.Process), c.checkFence(v.record, caller.Process)); err != nil {
		return nil, err
	}
	pass, err := meter.Admit(func() (*clients.Pass, error) {
		var pass *clients.Pass
		if len(v.record.Disks) > 0 {
			pass = v.clients.AdmitTo(ctx, caller.Process, slot)
		} else {
			pass = v.clients.Admit(ctx, caller.Process)
		}
		if pass == nil {
			return nil, net.ErrClosed
		}
		// A client can send a write and die before the node has finished its side of the handshake. Its successor must wait for that write.
		pass.Follow(func() device.Presence { return device.PresenceOf(peer) })
		if !t.leaveToFile(pass, t.socket(v.record, slot), mounts.PeerOf(caller.Process)) {
			pass.Leave(false)
			return nil, net.ErrClosed
		}
		if v.clients.Unnoted() {
			if err := t.withdrawEvidence(ctx); err != nil {
				pass.Leave(false)
				return nil, err
			}
		}
		return pass, nil
	})
	if err != nil {
		return nil, err
	}
	t.noteGuests(v, c)
	v.doomed.check(caller.Process, cmp.Or(t.vmNamed(v.record.Name), v).record.Job)
	return t.noting(pass, v, c, slot, peer, caller.Process, away), nil
}

// checkFence refuses a process that started before the disk's fence, unless it is already a client.
// It checks the latest record too, since an attach can move the fence without serving the disk anew.
func (t *Table) checkFence(v *vm, id process.ID) error {
	fenced := v.record.Fenced(id) || cmp.Or(t.vmNamed(v.record.Name), v).record.Fenced(id)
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
	defer v.continuity.watermark.Close()
	v.noteStall()
	return errors.Join(v.server.Close(), v.disk.Close())
}
