package boot

import (
	"slices"
	"sync"
	"time"

	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/platform/pressure"
	"swarmboot/internal/platform/process"
)

// maxFollowed is how many of a disk's latest clients are taken for its guest.
const maxFollowed = 4

// processorWait adds up for how long a disk's clients were ready to run during the boot, and did not.
// The kernel counts that anyway, so reads cost nothing more.
type processorWait struct {
	mu       sync.Mutex
	since    process.Moment
	began    time.Time
	clients  []followed
	sampled  time.Time
	total    time.Duration // up to sampled
	tillLast time.Duration // up to the boot's end, as far as that is known
}

type followed struct {
	id    process.ID
	delay *pressure.Delay // only for sample's caller
}

func newProcessorWait() *processorWait {
	w := &processorWait{since: process.Now(), began: time.Now(), sampled: time.Now()}
	w.since.Ticks-- // a job's command may start within the tick of its attach
	return w
}

// follow notes a client. One that is older than the disk may have waited for other things until now.
func (w *processorWait) follow(id process.ID) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if slices.ContainsFunc(w.clients, func(known followed) bool { return known.id.Is(id) }) {
		return
	}
	var since time.Time
	if id.StartedAfter(w.since) {
		since = w.began
	}
	w.clients = append(w.clients[max(0, len(w.clients)+1-maxFollowed):], followed{id, pressure.DelayOf(id.PID, since)})
}

// sample takes the boot's end so far, and counts the part of the latest waits that came before it. Only one goroutine may call it.
func (w *processorWait) sample(bootEnd time.Time) {
	w.mu.Lock()
	clients := slices.Clone(w.clients)
	w.mu.Unlock()
	now, delay := time.Now(), time.Duration(0)
	for _, client := range clients {
		delay = max(delay, client.delay.Sample(now))
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if bootEnd.After(w.sampled) {
		w.tillLast = w.total + time.Duration(float64(delay)*min(1, float64(bootEnd.Sub(w.sampled))/float64(max(1, now.Sub(w.sampled)))))
	}
	w.total, w.sampled = w.total+delay, now
}

func (w *processorWait) duringBoot() time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.tillLast
}

// sampleWaits keeps the account up to date even while no origin asks for a report. It costs about 10 µs for each thread of a booting guest.
func (b *Boot) sampleWaits() {
	if b.disk.Name != "" {
		return
	}
	var now originapi.VM
	b.Fill(&now)
	if now.Booting {
		b.Meter.processors.sample(b.timer.attached.Add(now.Boot))
	}
}

// account divides a boot, given the waits of the guest's whole life. It keeps them as they were when the boot last grew longer, so
// that it has at most a second of what came after. It needs b.mu.
func (b *Boot) account(vm *originapi.VM) originapi.Spent {
	if vm.Boot != b.spentUpTo {
		ready := b.record.Attached.Add(b.attach)
		// An attach looks its images up, and then makes the disk. A pause of the node is neither's fault.
		running := func(from, to time.Time) time.Duration { return max(0, to.Sub(from)-b.pauses.Stopped(from, to)) }
		var lookUp, making time.Duration
		if b.attach > 0 {
			lookUp, making = running(b.record.Attached, b.since), running(b.since, ready)
		}
		b.spentUpTo, b.spent = vm.Boot, originapi.Spent{Origins: vm.WaitOrigin + lookUp, Peers: vm.WaitPeer,
			Disk: vm.WaitDisk + making + b.Meter.writes.waited(), Node: max(vm.WaitNode, vm.WaitPaused) + max(0, b.attach-lookUp-making)}
	}
	spent := b.spent
	spent.Processors = b.Meter.processors.duringBoot()
	return spent
}
