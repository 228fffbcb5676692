package node

import (
	"cmp"
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"swarmboot/internal/base"
	"swarmboot/internal/farm"
	"swarmboot/internal/index"
	"swarmboot/internal/node/records"
	"swarmboot/internal/prefetch"
	"swarmboot/internal/profile"
	"swarmboot/internal/retry"
)

const (
	defaultQuiet = 5 * time.Second
	// A guest that has read under earlyPieces, and under one for each 16 MiB of its image, gets earlyQuiets times as long.
	earlyPieces = 128
	earlyQuiets = 12
	handInTime  = 3 * time.Second // the most that silent origins delay a detach
)

// boot follows one guest's reads: it steers prefetch by them, times them, and hands in their order.
type boot struct {
	record records.VM
	farm   *farm.Client
	log    *slog.Logger
	// id is "" unless the node has seen the disk from its start. Half a boot is no profile, and has no duration.
	id string

	base  *meteredBase
	reads *readStats
	guest *prefetch.Guest // nil for a kept disk
	since time.Time       // what guest.LastNewPiece returns before any read
	took  atomic.Int64    // nanoseconds from attach to the last new piece; 0 until the boot goes quiet

	stopWatching func() // returns once watch has
	release      func()
}

func (n *Node) newBoot(record records.VM, image farm.Image, fresh bool) *boot {
	b := &boot{record: record, farm: n.farm, log: n.log, reads: newReadStats(&n.reads), stopWatching: func() {}}
	pace := eager
	if record.Kept {
		pace = never
	} else {
		n.placer.Place(prefetch.Release{Name: record.Image, Digest: image.Digest, Size: image.Size})
	}
	use := n.images.use(image, pace)
	b.release = use.release
	var touched func(index.Entry)
	if use.prefetch != nil {
		b.guest = use.prefetch.Guest()
		touched, b.since = b.guest.Touched, b.guest.LastNewPiece()
	}
	b.base = &meteredBase{Disk: base.New(n.swarm, n.decoded, use.index, touched)}
	if fresh {
		b.id = profile.NewBootID(time.Now())
		ctx, cancel := context.WithCancel(n.ctx)
		done := make(chan struct{})
		b.stopWatching = func() { cancel(); <-done }
		go func() {
			defer close(done)
			b.watch(ctx, cmp.Or(n.config.Quiet, defaultQuiet))
		}()
	}
	return b
}

func (b *boot) close() {
	b.stopWatching()
	if b.guest != nil {
		b.guest.Close()
	}
	b.release()
}

// touchedAny reports whether the guest has read any of the image's data.
func (b *boot) touchedAny() bool { return b.guest.LastNewPiece().After(b.since) }

// watch waits for the boot to go quiet, and then hands it in until an origin takes it.
func (b *boot) watch(ctx context.Context, quiet time.Duration) {
	for !b.touchedAny() || !b.over(quiet) {
		if !retry.Sleep(ctx, quiet/5) {
			return
		}
	}
	took := b.elapsed()
	b.took.Store(int64(took))
	b.log.Info("booted", "vm", b.record.Name, "image", b.record.Image, "took", took)
	for pause := quiet; !b.handIn(ctx, b.guest.Boot()) && retry.Sleep(ctx, pause); {
		pause = min(2*pause, 5*time.Minute)
	}
}

// over reports whether the guest has gone quiet. One that has read little may be in its firmware or boot menu.
func (b *boot) over(quiet time.Duration) bool {
	still := time.Since(b.guest.LastNewPiece())
	if still < quiet || b.base.waitedWithin(quiet) {
		return false
	}
	return still >= earlyQuiets*quiet || int64(len(b.guest.Boot().Offsets)) >= min(earlyPieces, b.record.ImageSize>>24)
}

// elapsed is the time from attach to the guest's latest progress.
func (b *boot) elapsed() time.Duration {
	return max(b.guest.LastNewPiece().Sub(b.record.Attached), b.base.lastWait().Sub(b.record.Attached))
}

// lastHandIn notes the boot as it is now, and returns a call that hands it in, even after close.
func (b *boot) lastHandIn() func(context.Context) bool {
	if b == nil || b.id == "" || !b.touchedAny() {
		return func(context.Context) bool { return false }
	}
	order := b.guest.Boot()
	return func(ctx context.Context) bool { return b.handIn(ctx, order) }
}

func (b *boot) handIn(ctx context.Context, order profile.Boot) bool {
	attempt, cancel := context.WithTimeout(ctx, handInTime)
	defer cancel()
	err := b.farm.HandIn(attempt, b.record.Digest, b.id, order)
	if err != nil && ctx.Err() == nil {
		b.log.Warn("no origin took the boot's profile", "vm", b.record.Name, "err", err)
	}
	return err == nil
}
