package boot

import (
	"slices"
	"sync/atomic"
	"time"

	"swarmboot/internal/node/records"
)

// rereads counts the pieces that a guest reads for the first time since its node started, and had read before that.
type rereads struct {
	earlier []int64 // offsets, in ascending order
	again   []atomic.Bool
	count   atomic.Int64
}

func (r *rereads) touched(offset int64) {
	if i, found := slices.BinarySearch(r.earlier, offset); found && !r.again[i].Swap(true) {
		r.count.Add(1)
	}
}

// goOn continues the saved boot of a disk that is not new. It must come before the first read.
func (b *Boot) goOn(saved records.SavedBoot) {
	if !saved.Resumed.Equal(b.record.Resumed) { // the saved boot is from before the disk was last resumed
		b.timer.begin(b.disk.ImageSize)
	} else {
		b.timer.Boot, b.timer.before = saved.Boot, saved.Pieces
		b.rereads.earlier, b.rereads.again = saved.Read, make([]atomic.Bool, len(saved.Read))
	}
	blind := b.timer.Phase == records.Lull && len(saved.Read) == 0 // without the list, pieces that are read again would count as new
	if b.guest == nil || blind || time.Since(b.timer.attached.Add(b.timer.Took)) > maxOutage {
		b.timer.Phase = records.Over
	}
}

// save lets the node's next run go on with the boot.
func (b *Boot) save(now records.Boot) {
	saved := records.SavedBoot{Boot: now, Resumed: b.record.Resumed}
	if now.Phase != records.Over {
		saved.Read = slices.Concat(b.rereads.earlier, b.guest.Boot().Offsets)
		slices.Sort(saved.Read)
		saved.Read = slices.Compact(saved.Read)
	}
	_ = b.folders.SaveBoot(b.record.Name, b.disk.Name, saved) // only a figure depends on it
}
