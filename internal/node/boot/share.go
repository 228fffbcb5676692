package boot

import (
	"context"
	"time"

	"swarmboot/internal/disk/imagedisk"
	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
	"swarmboot/internal/node/records"
	"swarmboot/internal/origin/originclient"
	"swarmboot/internal/platform/retry"
)

// This file has what a boot needs for the reads that come through a share: see package shares.

// unknownPartsTime is the wait for the root page of an image about which no origin could be asked. Most images have no parts.
const unknownPartsTime = 500 * time.Millisecond

// Parts lists an image's parts. It waits for the network only if there may be any.
func (s *Images) Parts(ctx context.Context, image originclient.Image) ([]index.Part, error) {
	if image.Parts == originclient.NoParts {
		return nil, nil
	}
	if image.Parts == originclient.UnknownParts {
		var cancel func()
		ctx, cancel = context.WithTimeout(ctx, unknownPartsTime)
		defer cancel()
	}
	use := s.Use(image, Never)
	defer use.Release()
	parts, err := use.Index.Parts(ctx, piece.NewGuest().Reads())
	if image.Parts == originclient.UnknownParts {
		return parts, nil
	}
	return parts, retry.Later(err)
}

// Open returns a VM's image for a reader that is nobody's guest.
func (s *Images) Open(record records.VM) (_ *imagedisk.Disk, release func()) {
	var image originclient.Image
	image.Digest, image.Size = record.Digest, record.ImageSize
	use := s.Use(image, Never)
	disk := imagedisk.New(s.source, s.decoded, use.Index, nil)
	disk.Reach(record.PlacedParts())
	return disk, use.Release
}

// LendShared is imagedisk's Lend for a read that the guest has made through a share.
func (b *Boot) LendShared(off, length int64, use func(parts [][]byte, lasting bool)) bool {
	start := time.Now()
	lent := b.base.Lend(off, length, use)
	if lent {
		b.Meter.AddRead(0, time.Since(start), nil)
	}
	return lent
}

// ReadShared is the same for a read that has to wait. It counts as one read, however many tries wait makes with the function that it is given.
func (b *Boot) ReadShared(wait func(try func(ctx context.Context, p []byte, off int64) error) error) error {
	start := b.Meter.Begin()
	err := wait(b.base.ReadAt)
	if err == nil {
		b.Meter.AddRead(0, time.Since(start), nil)
	}
	b.Meter.End(start, err == nil)
	return err
}

// NoteSlowFile names the shared file for which the guest has waited too long. A VM shows only one stall, and its own comes first.
func (b *Boot) NoteSlowFile(description string) {
	b.Meter.mu.Lock()
	defer b.Meter.mu.Unlock()
	b.Meter.tenant.slowFile = description
}

// NoteShared takes another guest's read of a share for this one's, since this one would now find the pages cached.
// That ends with the boot, which other guests' jobs must not prolong.
func (b *Boot) NoteShared(off, length int64) {
	b.mu.Lock()
	booting := b.timer.Phase == records.Reading
	b.mu.Unlock()
	if booting && b.guest != nil {
		entries, _ := b.index.TryLookup(nil, off, length) // the read has just loaded the page
		for _, e := range entries {
			b.guest.Touched(e)
		}
	}
}

// Withhold keeps the boot from being handed in, since some of its reads are out of sight.
func (b *Boot) Withhold() { b.withheld.Store(true) }
