package disks

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"swarmboot/internal/disk/overlay"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/node/records"
	"swarmboot/internal/platform/process"
)

// This file opens overlays, and keeps any that has gone back from the guests that it had. The watermark shows exactly whether
// it has (see overlay.Options.Watermark), and who they are. If that is lost, the stamp still shows that the folder is a copy.

var errCopied = errors.New("its folder is a copy, and the node has lost /dev/shm, which would show whether that has all of its guest's writes. " +
	"Stop the guest, and run `attach --resume`")

// continuity is what tells the node's next run whether a served disk is still as its guests left it.
type continuity struct {
	watermark *records.Watermark
	stamp     *records.Stamp
	unmarked  []process.ID // clients whose markers went back with the folder
	// lapse is as in records.Guests. It stops the guests of a file, of whom the node knows nothing between two of that file's servers.
	lapse process.Moment
}

// reliedOn reports whether somebody counts on every write that the disk has acknowledged. A job does so between its guests too.
func (v *vm) reliedOn() bool {
	return len(v.clients.List()) > 0 || v.clients.MayHaveUnseenWriter() || v.record.Job != nil && v.record.Job.Process.Alive()
}

// openOverlay returns a disk's overlay, which must be closed before the watermark.
func (t *Table) openOverlay(v *vm, base overlay.Base) (*overlay.Disk, *continuity, error) {
	record := v.record
	c, err := t.findContinuity(v)
	if err != nil {
		return nil, nil, err
	}
	inUse := v.reliedOn() || len(c.unmarked) > 0
	if inUse && c.ageUnknown() {
		c.watermark.Close()
		return nil, nil, errCopied
	}
	unvouched := c.stamp.Copied && (c.watermark.Position == nil || c.watermark.Position.Load() == 0) && !inUse
	disk, err := overlay.Open(t.guestFiles(), t.folders.Overlay(record.Name), base, overlay.Options{
		Size: max(record.Size, base.Size()), Limit: record.OverlayLimit, InUse: inUse, Watermark: c.watermark.Position,
		Budget: t.overlays, Room: t.dir.GuestRoom, Reserve: t.dir.VMReserve.DoForGuest, Log: t.log.With("vm", record.Name),
	})
	if err != nil {
		c.watermark.Close()
		return nil, nil, err
	}
	if disk.WentBack() {
		v.ledger.Note(nodeapi.Trouble{Kind: nodeapi.FailedWrites, Message: "the disk lacks writes that had been acknowledged"})
		v.ledger.TrySave()
	}
	// The node knows nothing of a file's guest whose server has been replaced. After a crash, only the watermark can show that it has its writes.
	unchecked := record.File != "" && !inUse && c.watermark.Found.Socket == "" && !t.last.notedAllTrouble && record.Attached.Before(t.config.Started)
	if disk.WentBack() || unvouched || unchecked || c.ageUnknown() {
		c.lapse = process.Now()
		if c.ageUnknown() { // it may be older than a guest's marker
			c.stamp.RaiseFence(c.lapse)
		}
		time.Sleep(process.Tick) // so that whoever finds the disk served can start a guest
	}
	t.noteGuests(v, c)
	t.renewStamp(v, c)
	return disk, c, nil
}

func (t *Table) findContinuity(v *vm) (*continuity, error) {
	stamp, err := records.FindStamp(t.folders.Overlay(v.record.Name))
	if err != nil {
		return nil, err
	}
	c := &continuity{watermark: t.openWatermark(v.record), stamp: stamp}
	found, marked := c.watermark.Found, v.clients.Processes()
	stamp.RaiseFence(found.Fence)
	c.lapse = found.Lapse
	t.mounts.Add(found.Mounts...)
	for _, id := range found.Clients {
		if found.Socket == v.record.Socket && !id.OutOfSight() && id.Alive() && !slices.Contains(marked, id) {
			c.unmarked = append(c.unmarked, id)
		}
	}
	return c, nil
}

// ageUnknown reports whether the folder is a copy that no watermark can vouch for.
func (c *continuity) ageUnknown() bool { return c.stamp.Copied && c.watermark.Found.Socket == "" }

// checkFence refuses a process that may have used the folder of which this is a copy. A kept disk has other sockets.
func (c *continuity) checkFence(record records.VM, id process.ID) error {
	if c.stamp.Fence == (process.Moment{}) || record.Kept || id.StartedAfter(c.stamp.Fence) {
		return nil
	}
	if id.Start == 0 {
		return fmt.Errorf("the disk's folder is a copy, and /proc hides whether process %d ran before that was first served: "+
			"let the node see that process, or restart the host", id.PID)
	}
	return fmt.Errorf("the disk's folder is a copy, and process %d ran before that was first served, so it may count on writes that the copy lacks", id.PID)
}

// noteGuests must come before a new client is served, or a new file can be opened.
func (t *Table) noteGuests(v *vm, c *continuity) {
	t.warnOfUnnoticedCopy(v.record, c.watermark.Note(func() records.Guests {
		return records.Guests{
			Socket: v.record.Socket, Clients: append(v.clients.Processes(), c.unmarked...), Fence: c.stamp.Fence, Lapse: c.lapse,
			Mounts: t.mounts.Of(t.nbdSockets(v.record)...),
		}
	}))
}

func (t *Table) renewStamp(v *vm, c *continuity) { t.warnOfUnnoticedCopy(v.record, c.stamp.Renew()) }

func (t *Table) warnOfUnnoticedCopy(record records.VM, cause error) {
	if cause != nil {
		t.log.Warn("an older copy of the disk's folder may go unnoticed", "vm", record.Name, "err", cause)
	}
}

// leaveForNextRun follows the closing of a served disk. One on which nobody relies may be restored to any age.
// Its watermark stays, at 0, as the sign that it has no guest.
func (t *Table) leaveForNextRun(v *vm, flushed bool) {
	t.renewStamp(v, v.continuity)
	if flushed && !v.reliedOn() && !slices.ContainsFunc(v.continuity.unmarked, process.ID.Alive) {
		if mark := t.openWatermark(v.record); mark.Position != nil {
			mark.Position.Store(0)
			mark.Close()
		}
	}
}

// watermarkPath is "" if the node has no folder for them. No guest outlives the host's boot, so a watermark counts for only one.
func (t *Table) watermarkPath(record records.VM) string {
	if t.config.SharedMemory == "" {
		return ""
	}
	return fmt.Sprintf("%s%s-%d-%s", records.WatermarkPrefix(t.config.SharedMemory, t.dir.Path()), record.Name, record.Attached.UnixNano(), t.dir.Files.Boot())
}

func (t *Table) openWatermark(record records.VM) *records.Watermark {
	path := t.watermarkPath(record)
	if path == "" {
		return &records.Watermark{}
	}
	mark, err := records.OpenWatermark(path)
	if err != nil {
		t.warnOfUnnoticedCopy(record, err)
		return &records.Watermark{}
	}
	return mark
}

func (t *Table) dropWatermark(record records.VM) {
	_ = os.Remove(t.watermarkPath(record)) // there may be none
}
