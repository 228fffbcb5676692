package node

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"time"

	"swarmboot/internal/disk/imagedisk"
	"swarmboot/internal/image/index"
	"swarmboot/internal/image/profile"
	"swarmboot/internal/node/prefetch"
	"swarmboot/internal/node/records"
	"swarmboot/internal/node/slots"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/platform/health"
	"swarmboot/internal/platform/retry"
)

const (
	handInTime = 3 * time.Second // the most that silent origins delay a detach
	// maxOutage is how long after its last known progress a boot can go on over a restart of the node.
	maxOutage = 10 * time.Minute
)

// boot follows one guest's reads of one image: it steers prefetch by them, times them, and hands in their order.
type boot struct {
	record  records.VM
	disk    records.Disk
	origins *originapi.Client
	folders *records.VMs
	pauses  *health.Pauses
	log     *slog.Logger
	// id is "" unless a host has seen the disk from its start. Half a boot is no profile.
	id   string
	past diskPast

	index   *index.Index
	base    *meteredBase
	reads   *readStats
	guest   *prefetch.Guest // nil for a kept disk
	since   time.Time       // when the node began to serve the disk
	commit  *commitReads
	rereads rereads
	// others has the boots of the VM's further disks, by slot, if this is the first disk's. All share its reads and commit.
	others map[int]*boot

	mu     sync.Mutex
	timer  bootTimer
	stall  time.Duration // the longest for which the node was paused or down
	attach time.Duration // how long its job waited for the disk

	stopWatching func() // returns once watch has
	release      func()
}

// diskPast is what a disk has been through when the node begins to serve it.
type diskPast int

const (
	justMade  diskPast = iota
	neverUsed          // since it was made or resumed
	used
)

// newBoot returns the boot of a VM's first disk. images has an entry for each slot.
func (n *Node) newBoot(record records.VM, images []originapi.Image, past diskPast) *boot {
	reads, commit, disks := newReadStats(&n.reads, &n.pauses), new(commitReads), record.All()
	start := func(slot int) *boot {
		b := &boot{record: record, disk: disks[slot], origins: n.origins, folders: n.folders, past: past, pauses: &n.pauses, log: n.log,
			reads: reads, commit: commit, since: time.Now(), stopWatching: func() {}}
		n.startBoot(b, images[slot])
		return b
	}
	first := start(0)
	first.others = map[int]*boot{}
	for slot, disk := range disks {
		if slot > 0 && !disk.Blank() {
			first.others[slot] = start(slot)
		}
	}
	return first
}

func (n *Node) startBoot(b *boot, image originapi.Image) {
	record, fresh := b.record, b.past == justMade
	pace := eager
	if record.Kept {
		pace = never
	} else if fresh {
		n.calm.Attached()
	}
	use := n.images.use(image, pace)
	b.release, b.index = use.release, use.index
	var touched func(index.Entry)
	if use.prefetch != nil {
		b.guest = use.prefetch.Guest()
		removeGuest := n.decoded.AddGuest()
		b.release = func() { removeGuest(); use.release() }
		touched = func(e index.Entry) {
			if !b.commit.reading() {
				b.rereads.touched(e.Offset) // first, so that the piece never counts as new
				b.guest.Touched(e)
			}
		}
	}
	b.base = &meteredBase{pauses: b.pauses, Disk: imagedisk.New(waitedFor{n.pieces, n.calm}, n.decoded, use.index, touched)}
	b.timer = bootTimer{attached: record.Since(), quiet: cmp.Or(n.config.Quiet, defaultQuiet)}
	if fresh && n.isHost() {
		b.id = profile.NewBootID(time.Now())
	}
	if fresh {
		b.timer.begin(b.disk.ImageSize)
	} else {
		b.goOn(n.folders.LoadBoot(record.Name, b.disk.Name))
	}
	if start := b.timer; start.Phase != records.Over {
		ctx, cancel := context.WithCancel(n.ctx)
		done := make(chan struct{})
		b.stopWatching = func() { cancel(); <-done }
		go func() {
			defer close(done)
			b.watch(ctx, start.Boot, start.quiet)
		}()
	}
}

// images returns what lies under the VM's overlay.
func (b *boot) images() slots.Image {
	images := make([]slots.Image, 1+len(b.record.Disks))
	images[0] = b.base
	for slot, other := range b.others {
		images[slot] = other.base
	}
	return slots.Join(images)
}

func (b *boot) close() {
	for _, other := range b.others {
		other.close()
	}
	b.stopWatching()
	if b.guest != nil {
		b.guest.Close()
	}
	b.release()
}

func (b *boot) progress() progress {
	if b.guest == nil {
		return progress{}
	}
	waited := b.base.lastWait()
	pieces := b.guest.Pieces()
	pieces = max(0, pieces-int(b.rereads.count.Load()))
	return progress{pieces, later(b.guest.LastNewPiece(), waited), !waited.IsZero(), later(b.since, b.pauses.Last().To)}
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

// advance brings the timer up to date. A copy of the disk is no boot, and adds nothing to one that came before it.
func (b *boot) advance(detaching bool) records.Boot {
	b.mu.Lock()
	defer b.mu.Unlock()
	was, p := b.timer.Boot, b.progress()
	b.timer.advance(time.Now(), p)
	if b.past == used && !p.begun() && time.Since(p.heard) >= longQuiets*b.timer.quiet {
		b.timer.Phase = records.Over // the guest had nothing left to read
	}
	due := detaching || b.timer.Phase != was.Phase || p.pieces >= profile.SweepPieces
	if due && p.pieces > 0 && !was.Copy && b.guest.Boot().IsCopy(b.index) {
		b.timer.Boot = records.Boot{Phase: records.Over, Took: was.Took, Pieces: was.Pieces, Copy: true}
	}
	return b.timer.Boot
}

// watch follows the boot until it is over. At each lull it hands in what is new, until an origin takes it.
func (b *boot) watch(ctx context.Context, saved records.Boot, quiet time.Duration) {
	handed, retryAt, backoff := 0, time.Time{}, retry.Backoff{Pause: quiet, Max: 5 * time.Minute}
	for retry.Sleep(ctx, quiet/5) {
		now := b.advance(false)
		if now != saved {
			if now.Took != saved.Took && b.disk.Name == "" {
				b.log.Info("booted", "vm", b.record.Name, "image", b.record.Image, "took", now.Took)
			}
			saved = now
			b.save(now)
		}
		owed := now.Pieces
		if now.Phase == records.Over {
			owed = b.guest.Pieces()
		}
		switch {
		case b.id == "" || now.Copy || handed >= owed:
			if now.Phase == records.Over {
				return
			}
		case now.Phase != records.Reading && time.Now().After(retryAt):
			// A profile cannot be taken back, so what may be a copy that has stalled waits for the detach.
			if order := b.guest.Boot(); order.StartsLikeCopy(b.index) || b.handIn(ctx, order) {
				handed = max(len(order.Offsets), owed)
			} else {
				retryAt = time.Now().Add(backoff.Next())
			}
		}
	}
}

// fill adds the guest's figures to a report.
func (b *boot) fill(out *originapi.VM) {
	b.reads.fill(out)
	b.base.addWaits(out)
	for _, other := range b.others {
		other.base.addWaits(out)
	}
	if out.Reads > 0 {
		b.noteStall(b.pauses.LongestSince(b.since))
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	out.Boot, out.Booting = b.timer.read(b.progress())
	out.Copy, out.WaitNode, out.WaitAttach = b.timer.Copy, b.stall, b.attach
}

// noteReady ends the wait of the job that asked for the disk.
func (b *boot) noteReady() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.attach = time.Since(b.record.Attached)
}

func (b *boot) noteStall(length time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.stall = max(b.stall, length)
}

// noteAbsence charges the guest with the time since its node went, and returns a call for when a client connects.
// QEMU doubles the pause between its tries, from a second. So a guest that comes back within twice the absence may have been waiting
// all along, and a later one was idle.
func (b *boot) noteAbsence(went time.Time) (connected func()) {
	if went.IsZero() {
		return func() {}
	}
	away := time.Since(went)
	b.noteStall(away)
	return sync.OnceFunc(func() {
		if alone := time.Since(went); alone < 2*(away+time.Second) {
			b.noteStall(alone)
		}
	})
}

// lastHandIn notes the boots of all disks as they are now, and returns a call that hands them in, even after close.
// That reports whether an origin took the first disk's.
func (b *boot) lastHandIn() func(context.Context) bool {
	if b == nil {
		return func(context.Context) bool { return false }
	}
	own := b.ownLastHandIn()
	var others []func(context.Context) bool
	for _, other := range b.others {
		others = append(others, other.ownLastHandIn())
	}
	return func(ctx context.Context) bool {
		var all sync.WaitGroup
		defer all.Wait()
		for _, handIn := range others {
			all.Go(func() { handIn(ctx) })
		}
		return own(ctx)
	}
}

func (b *boot) ownLastHandIn() func(context.Context) bool {
	if b.advance(true).Copy || b.id == "" || b.guest.Pieces() == 0 {
		return func(context.Context) bool { return false }
	}
	order := b.guest.Boot()
	return func(ctx context.Context) bool { return b.handIn(ctx, order) }
}

func (b *boot) handIn(ctx context.Context, order profile.Boot) bool {
	if len(order.Offsets) == 0 { // forgotten for want of memory
		return true
	}
	attempt, cancel := context.WithTimeout(ctx, handInTime)
	defer cancel()
	err := b.origins.HandIn(attempt, b.disk.Digest, b.id, order)
	if err != nil && ctx.Err() == nil {
		b.log.Warn("no origin took the boot's profile", "vm", b.record.Name, "err", err)
	}
	return err == nil
}
