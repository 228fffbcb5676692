package disks

import (
	"fmt"
	"os"

	"swarmboot/internal/disk/overlay"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/node/records"
)

// This file opens overlays, and keeps a watermark for each that a guest or job may come back to. See overlay.Options.Watermark.

// reliedOn reports whether somebody counts on every write that the disk has acknowledged. A job does so between its guests too.
func (v *vm) reliedOn() bool {
	return len(v.clients.List()) > 0 || v.clients.MayHaveUnseenWriter() || v.record.Job != nil && v.record.Job.Process.Alive()
}

// openOverlay returns a disk's overlay, and the watermark that must be closed after it.
func (t *Table) openOverlay(v *vm, base overlay.Base) (*overlay.Disk, *records.Watermark, error) {
	record, mark := v.record, t.openWatermark(v.record)
	disk, err := overlay.Open(t.guestFiles(), t.folders.Overlay(record.Name), base, overlay.Options{
		Size: max(record.Size, base.Size()), Limit: record.OverlayLimit, Unsynced: record.Unsynced(), InUse: v.reliedOn(), Watermark: mark.Position,
		Budget: t.overlays, Room: t.dir.GuestRoom, Reserve: t.dir.VMReserve.DoForGuest, Log: t.log.With("vm", record.Name),
	})
	if err != nil {
		mark.Close()
		return nil, nil, err
	}
	if disk.WentBack() {
		v.ledger.Note(nodeapi.Trouble{Kind: nodeapi.FailedWrites, Message: "the disk lacks writes that had been acknowledged"})
		v.ledger.TrySave()
	}
	return disk, &mark, nil
}

// watermarkPath is "" if the node has no folder for them. No guest outlives the host's boot, so a watermark counts for only one.
func (t *Table) watermarkPath(record records.VM) string {
	if t.config.SharedMemory == "" {
		return ""
	}
	return fmt.Sprintf("%s%s-%d-%s", records.WatermarkPrefix(t.config.SharedMemory, t.dir.Path()), record.Name, record.Attached.UnixNano(), t.dir.Files.Boot())
}

func (t *Table) openWatermark(record records.VM) (mark records.Watermark) {
	path := t.watermarkPath(record)
	if path == "" {
		return mark
	}
	mark, err := records.OpenWatermark(path)
	if err != nil {
		t.log.Warn("an older copy of the disk's folder would go unnoticed", "vm", record.Name, "err", err)
	}
	return mark
}

func (t *Table) dropWatermark(record records.VM) {
	_ = os.Remove(t.watermarkPath(record)) // there may be none
}
