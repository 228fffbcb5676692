package boot

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"swarmboot/internal/disk/imagedisk"
	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/profile"
	"swarmboot/internal/node/prefetch"
	"swarmboot/internal/node/records"
	"swarmboot/internal/node/slots"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/origin/originclient"
	"swarmboot/internal/platform/health"
	"swarmboot/internal/platform/retry"
)

const (
	handInTime = 3 * time.Second // the most that silent origins delay a detach
	// maxOutage is how long after its last known progress a boot can go on over a restart of the node.
	maxOutage = 10 * time.Minute
)

// Boot follows one guest's reads of one image: it steers prefetch by them, times them, and hands in their order.
type Boot struct {
	// All the disks of a VM share these two.
	Meter  *Meter
	Commit *CommitReads

	record  records.VM
	disk    records.Disk
	origins *originclient.Client
	folders *records.VMs
	pauses  *health.Pauses
	log     *slog.Logger
	// id is "" if the boot must not be handed in: the node is standalone, or has not seen the disk from its start.
	id       string
	withheld atomic.Bool // see Withhold
	past     Past

	index   *index.Index
	base    *meteredBase
	guest   *prefetch.Guest // nil for a kept disk
	since   time.Time       // when the node began to serve the disk
	rereads rereads
	// others has the boots of the VM's further disks, by slot, if this is the first disk's.
	others map[int]*Boot

	mu     sync.Mutex
	timer  bootTimer
	sure   records.Boot  // the timer at the last lull that cannot have been the pause of a copy
	stall  time.Duration // the longest for which the node was paused or down
	attach time.Duration // how long its job waited for the disk

	spent     originapi.Spent // see account
	spentUpTo time.Duration

	stopWatching func() // returns once watch has
	release      func()
}

// Past is what a disk has been through when the node begins to serve it.
type Past int

// The pasts of a disk.
const (
	JustMade  Past = iota
	NeverUsed      // since it was made or resumed
	Used
)

// Host is what all the boots on one host share. Its fields must not change once it is in use.
type Host struct {
	Images  *Images
	Origins *originclient.Client // takes the profiles
	Totals  *Totals
	Pauses  *health.Pauses
	// Quiet is how long a guest must read nothing new for its boot to count as done; 0 = 5 s.
	Quiet time.Duration
	// Profiles says whether boots are handed in.
	Profiles bool
	Log      *slog.Logger
}

// Start returns the boot of a VM's first disk, given an image for each slot. It never waits for the network.
// The boot is followed, and its progress is saved in folders, until ctx ends or Close is called.
func (h *Host) Start(ctx context.Context, folders *records.VMs, record records.VM, images []originclient.Image, past Past) *Boot {
	meter, commit, disks := newMeter(h.Totals), new(CommitReads), record.All()
	guest := piece.NewGuest().ID // a VM has one share of the host's link, however many disks it reads
	start := func(slot int) *Boot {
		b := &Boot{record: record, disk: disks[slot], origins: h.Origins, folders: folders, past: past, pauses: h.Pauses, log: h.Log,
			Meter: meter, Commit: commit, since: time.Now(), stopWatching: func() {}}
		h.start(ctx, b, images[slot], guest)
		return b
	}
	first := start(0)
	first.others = map[int]*Boot{}
	for slot, disk := range disks {
		if slot > 0 && !disk.Blank() {
			first.others[slot] = start(slot)
		}
	}
	return first
}

func (h *Host) start(ctx context.Context, b *Boot, image originclient.Image, guest uint32) {
	record, fresh := b.record, b.past == JustMade
	pace := Eager
	if record.Kept {
		pace = Never
	} else if fresh {
		h.Images.calm.Attached()
	}
	use := h.Images.Use(image, pace)
	b.release, b.index = use.Release, use.Index
	var touched func(index.Entry)
	if use.Prefetch != nil {
		b.guest = use.Prefetch.Guest()
		removeGuest := h.Images.decoded.AddGuest()
		b.release = func() { removeGuest(); use.Release() }
		touched = func(e index.Entry) {
			if !b.Commit.reading() {
				b.rereads.touched(e.Offset) // before Touched, so that a piece read again never counts as new
				b.guest.Touched(e)
			}
		}
	}
	b.base = &meteredBase{pauses: b.pauses, writes: &b.Meter.writes, Disk: imagedisk.New(waitedFor{h.Images.source, h.Images.calm, use.Prefetch}, h.Images.decoded, use.Index, touched)}
	b.base.Guest.ID = guest
	if b.disk.Name == "" {
		b.base.Reach(record.PlacedParts())
	}
	b.timer = bootTimer{attached: record.Since(), quiet: cmp.Or(h.Quiet, defaultQuiet)}
	if b.timer.attached.After(b.since) { // the clock has gone back
		b.timer.attached = b.since
	}
	if fresh && h.Profiles {
		b.id = profile.NewBootID(time.Now())
	}
	if fresh {
		b.timer.begin(b.disk.ImageSize)
	} else {
		b.goOn(b.folders.LoadBoot(record.Name, b.disk.Name))
	}
	b.sure, b.spentUpTo = b.timer.Boot, b.timer.Took
	if start := b.timer; start.Phase != records.Over {
		ctx, cancel := context.WithCancel(ctx)
		done := make(chan struct{})
		b.stopWatching = func() { cancel(); <-done }
		go func() {
			defer close(done)
			b.watch(ctx, start.Boot, start.quiet)
		}()
	}
}

// Base returns what lies under the VM's overlay.
func (b *Boot) Base() slots.Image {
	images := make([]slots.Image, 1+len(b.record.Disks))
	images[0] = b.base
	for slot, other := range b.others {
		images[slot] = other.base
	}
	return slots.Join(images)
}

// Close stops following the boot, and releases its images.
func (b *Boot) Close() {
	for _, other := range b.others {
		other.Close()
	}
	b.stopWatching()
	if b.guest != nil {
		b.guest.Close()
	}
	b.release()
}

// Pieces returns how many pieces the guest of a disk that is not kept has read since Start.
func (b *Boot) Pieces() int { return b.guest.Pieces() }

func (b *Boot) progress() progress {
	if b.guest == nil {
		return progress{}
	}
	waited := b.base.lastWait()
	pieces := b.Pieces()
	pieces = max(0, pieces-int(b.rereads.count.Load()))
	return progress{pieces, later(b.guest.LastNewPiece(), waited), !waited.IsZero(), later(b.since, b.pauses.Last().To)}
}

// Advance brings the timer up to date, and returns its state. Reads that turn out to be a copy of the disk end the boot, and add nothing to it.
func (b *Boot) Advance(detaching bool) records.Boot {
	b.mu.Lock()
	defer b.mu.Unlock()
	was, p := b.timer.Boot, b.progress()
	b.timer.advance(time.Now(), p)
	if b.past == Used && !p.begun() && time.Since(p.heard) >= LongQuiets*b.timer.quiet {
		b.timer.Phase = records.Over // the guest had nothing left to read
	}
	due := detaching || b.timer.Phase != was.Phase || p.pieces >= profile.SweepPieces
	if due && p.pieces > 0 && !was.Copy {
		if order := b.guest.Boot(); order.IsCopy(b.index) {
			b.timer.Boot = records.Boot{Phase: records.Over, Took: b.sure.Took, Pieces: b.sure.Pieces, Copy: true}
		} else if b.timer.Took != was.Took && !order.MayStartCopy(b.index) {
			b.sure = b.timer.Boot
		}
	}
	return b.timer.Boot
}

// watch follows the boot until it is over. At each lull it hands in what is new, until an origin takes it.
func (b *Boot) watch(ctx context.Context, saved records.Boot, quiet time.Duration) {
	handed, retryAt, backoff := 0, time.Time{}, retry.Backoff{Pause: quiet, Max: 5 * time.Minute}
	for retry.Sleep(ctx, quiet/5) {
		b.sampleWaits()
		now := b.Advance(false)
		if now != saved {
			if now.Took != saved.Took && b.disk.Name == "" {
				b.log.Info("booted", "vm", b.record.Name, "image", b.record.Image, "took", now.Took)
			}
			saved = now
			b.save(now)
		}
		owed := now.Pieces
		if now.Phase == records.Over {
			owed = b.Pieces()
		}
		switch {
		case b.id == "" || b.withheld.Load() || now.Copy || handed >= owed:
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

// Fill adds the guest's figures to a report.
func (b *Boot) Fill(out *originapi.VM) {
	b.Meter.fill(out)
	b.base.addWaits(out)
	for _, other := range b.others {
		other.base.addWaits(out)
	}
	b.noteStall(b.pauses.LongestSince(b.since)) // even with no read counted, since the first may have lain in the socket until its guest gave up
	b.mu.Lock()
	defer b.mu.Unlock()
	out.Boot, out.Booting = b.timer.read(b.progress())
	out.Copy, out.WaitNode, out.WaitAttach = b.timer.Copy, b.stall, b.attach
	out.Spent = b.account(out)
}

// NoteReady records how long the job waited for its disk.
func (b *Boot) NoteReady() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.attach = time.Since(b.record.Attached)
}

func (b *Boot) noteStall(length time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.stall = max(b.stall, length)
}

// NoteAbsence counts the time since the node went down as a stall of the guest, and returns a call for when a client connects.
// QEMU doubles the pause between its attempts, starting at a second. So a guest that reconnects within twice the absence
// may have been waiting all along, and its stall lasts until then. One that reconnects later was idle.
func (b *Boot) NoteAbsence(went time.Time) (connected func()) {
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

// LastHandIn notes the boots of all disks as they are now, and returns a call that hands them in, even after close.
// That reports whether an origin took the first disk's.
func (b *Boot) LastHandIn() func(context.Context) bool {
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

func (b *Boot) ownLastHandIn() func(context.Context) bool {
	if b.Advance(true).Copy || b.id == "" || b.withheld.Load() || b.Pieces() == 0 {
		return func(context.Context) bool { return false }
	}
	order := b.guest.Boot()
	return func(ctx context.Context) bool { return b.handIn(ctx, order) }
}

func (b *Boot) handIn(ctx context.Context, order profile.Boot) bool {
	if len(order.Offsets) == 0 { // the list was dropped to save memory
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

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
