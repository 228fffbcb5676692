package node

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"swarmboot/internal/disk/nbd"
	"swarmboot/internal/image/publish"
	"swarmboot/internal/image/store"
	"swarmboot/internal/node/commit"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/platform/retry"
	"swarmboot/test/bubble"
	"swarmboot/test/must"
)

// commit publishes VM or VM:DISK into a store, after calling meddle before each read.
func (h *host) commit(vm, name, folder string, meddle func(length int)) (store.Record, error) {
	vm, disk, _ := strings.Cut(vm, ":")
	patch, release, err := commit.Open(h.farm.Context(), h, nodeapi.Compare{VM: vm, Disk: disk}, slog.New(slog.DiscardHandler))
	if err != nil {
		return store.Record{}, err
	}
	defer release()
	read := patch.Read
	patch.Read = func(p []byte, off int64) error {
		meddle(len(p))
		return read(p, off)
	}
	return publish.Run(h.farm.Context(), publish.Config{Patch: patch, Name: name, Store: folder})
}

func leaveAlone(int) {}

func TestACommitHoldsTheDisksBytes(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		h, random := f.newHost(), rand.New(rand.NewPCG(1, 1))
		model := slices.Concat(f.image, make([]byte, 1<<20), randomImage(2), f.image[:1000]) // it ends inside a block
		parent := f.publish("gen0", "", model)
		for generation := 1; generation <= 8; generation++ {
			name := fmt.Sprint("gen", generation)
			size := (len(model)+511)/512*512 + []int{0, 512, 0, 3 << 20}[generation%4]
			model = append(model, make([]byte, size-len(model))...)
			disk := must.Get(h.Attach(f.Context(), nodeapi.Attach{VM: name, Image: parent.Name, Size: int64(size)}))
			guest := must.Get(nbd.Dial(f.Context(), disk.URI))
			for range 12 {
				off := random.IntN(size)
				part := model[off:min(size, off+1+random.IntN(1<<random.IntN(21)))]
				if random.IntN(3) == 0 {
					clear(part)
					must.Do(guest.Zero(int64(off), int64(len(part))))
				} else {
					copy(part, randomImage(byte(random.Uint32())))
					must.Do(guest.WriteAt(part, int64(off)))
				}
			}
			must.Do(guest.Close())
			if generation%2 == 0 {
				must.Get(h.Detach(f.Context(), nodeapi.Detach{VM: name, Keep: true}))
			}
			record := must.Get(h.commit(name, name, f.store, leaveAlone))
			if record.Parent != parent.Digest || record.Size != int64(size) {
				t.Fatalf("the commit of %+v is %+v", parent, record)
			}
			if again := must.Get(h.commit(name, name, f.store, leaveAlone)); again.Digest != record.Digest {
				t.Fatal("a repeated commit gave another digest")
			}
			f.expect(h.attach("copy-"+name, name), model)
			parent = record
		}
	})
}

func TestACommitReadsOnlyWhatChanged(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		h := f.newHost()
		var read atomic.Int64
		count := func(length int) { read.Add(int64(length)) }
		disk := h.attach("vm", "rc")
		if record := must.Get(h.commit("vm", "same", f.store, count)); record.Digest != f.record.Digest || read.Load() != 0 {
			t.Fatalf("an untouched disk gave %+v, after reading %d bytes", record, read.Load())
		}
		want := f.scribble(disk)
		guest := must.Get(nbd.Dial(f.Context(), disk.URI))
		clear(want[500_000:])
		must.Do(errors.Join(guest.Zero(500_000, int64(len(want))-500_000), guest.Close()))
		must.Get(h.commit("vm", "next", f.store, count))
		if f.expect(h.attach("copy", "next"), want); read.Load() > 256<<10 {
			t.Fatalf("it read %d bytes", read.Load())
		}
	})
}

func TestACommitsReadsAreNoBoot(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		h := f.newHost()
		must.Do(f.write(h.attach("vm", "rc"), bytes.Repeat([]byte{1}, 4096), 1<<20))
		must.Get(h.commit("vm", "next", f.store, leaveAlone))
		if must.Get(h.Detach(f.Context(), nodeapi.Detach{VM: "vm"})).HandedIn {
			t.Error("they were handed in as a profile")
		}
	})
}

func TestACommitRefusesADiskThatMayChange(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		h := f.newHost()
		_, err := h.commit("vm", "next", f.store, leaveAlone)
		wantError(t, err, "no VM vm")
		disk := h.attach("vm", "rc")
		f.scribble(disk)
		_, err = h.commit("vm", "next", t.TempDir(), leaveAlone)
		wantError(t, err, "needs the image rc")
		_, err = h.commit("vm", "rc", f.store, leaveAlone)
		if !errors.Is(err, store.ErrTaken) {
			t.Errorf("a name that is taken: %v", err)
		}

		guest := must.Get(nbd.Dial(f.Context(), disk.URI))
		_, err = h.commit("vm", "next", f.store, leaveAlone)
		wantError(t, err, "shut the VM down")
		must.Do(guest.Close())
		for what, meddle := range map[string]func(int){
			"a write":   func(int) { must.Do(f.write(disk, bytes.Repeat([]byte{1}, 512), 1<<20)) },
			"a restart": func(int) { h.restart() },
		} {
			must.Get(h.Detach(f.Context(), nodeapi.Detach{VM: "vm", Force: true}))
			disk = h.attach("vm", "rc")
			f.scribble(disk)
			if _, err = h.commit("vm", "next", f.store, meddle); !retry.Worthwhile(err) {
				t.Errorf("with %s meanwhile: %v", what, err)
			}
		}
		f.publish("next", "", f.image) // the name is still free
	})
}

func TestRivalCommitsDoNotHoldUpTheOneThatHasTheDisk(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const rivals = 30 // each waits for a second
		f := newFarm(t)
		h := f.newHost()
		f.scribble(h.attach("vm", "rc"))
		patch, release, err := commit.Open(t.Context(), h, nodeapi.Compare{VM: "vm"}, slog.New(slog.DiscardHandler))
		must.Pass(t, err)
		defer release()
		var all sync.WaitGroup
		var refused atomic.Int32
		for range rivals {
			all.Go(func() {
				if _, err := h.Changes(t.Context(), nodeapi.Compare{VM: "vm"}); errors.Is(err, nodeapi.InUse) {
					refused.Add(1)
				}
			})
		}
		defer all.Wait()
		eventually(t, "a rival is refused", func() bool { return refused.Load() > 0 })
		began := time.Now()
		must.Pass(t, patch.Confirm())
		all.Wait()
		if took := time.Since(began); took > rivals*time.Second/2 || refused.Load() != rivals {
			t.Errorf("%d rivals were refused, and they had the VM for %v", refused.Load(), took)
		}
	})
}

func TestChangesHoldUpNoGuestAndFailIfItWrites(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		h := f.newHost()
		disk := h.attach("vm", "rc")
		must.Do(f.write(disk, bytes.Repeat([]byte{1}, 4096), 0))
		changes := must.Get(h.node.disks.Changes(f.Context(), nodeapi.Compare{VM: "vm"}))
		must.Get(changes.Kept.Collect())
		must.Do(f.write(disk, bytes.Repeat([]byte{2}, 4096), 1<<20))
		if _, err := changes.Data.Collect(); !errors.Is(err, nodeapi.InUse) || !retry.Worthwhile(err) {
			t.Errorf("lists of two revisions were given as one: %v", err)
		}
	})
}
