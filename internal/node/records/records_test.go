package records

import (
	"context"
	"fmt"
	"log/slog"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"swarmboot/internal/disk/overlay"
	"swarmboot/internal/image/piece"
	"swarmboot/internal/platform/statefile"
	"swarmboot/internal/platform/vfs"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/must"
)

var sample = VM{Name: "vm1", Image: "rc", Digest: piece.Sum([]byte("rc")), ImageSize: 1 << 20, Size: 1 << 20}

type emptyBase struct{ overlay.Base }

func (emptyBase) Size() int64                                 { return 1 << 20 }
func (emptyBase) ReadAt(context.Context, []byte, int64) error { return nil }

// state is what a node that started on disk would find: "absent", "live" or "kept". Anything half made fails the test.
func state(t *testing.T, disk vfs.FS) string {
	t.Helper()
	vms, names, err := OpenVMs(disk, "/vms")
	if err != nil {
		t.Fatal(err)
	}
	if entries := must.Get(disk.ReadDir("/vms")); len(entries) != len(names) {
		t.Fatalf("leftovers among %v", entries)
	}
	if len(names) == 0 {
		return "absent"
	}
	vm, err := vms.Load(sample.Name)
	if err != nil || vm.Digest != sample.Digest {
		t.Fatalf("record %+v, %v", vm, err)
	}
	opened, err := overlay.Open(disk, vms.Overlay(sample.Name), emptyBase{}, overlay.Options{})
	if err != nil {
		t.Fatal(err)
	}
	opened.Close()
	if vm.Kept {
		return "kept"
	}
	return "live"
}

type step struct {
	run           func(*VMs) error
	before, after string
}

var steps = []step{
	{func(s *VMs) error { return s.Create(sample) }, "absent", "live"},
	{func(s *VMs) error { kept := sample; kept.Kept = true; return s.Update(kept) }, "live", "kept"},
	{func(s *VMs) error { return s.Remove(sample.Name) }, "kept", "absent"},
	{func(s *VMs) error { return s.Create(sample) }, "absent", "live"},
}

func open(t *testing.T, disk vfs.FS) *VMs {
	vms, _, err := OpenVMs(disk, "/vms")
	if err != nil {
		t.Fatal(err)
	}
	return vms
}

func TestACrashAtAnyStepLeavesAVMWholeOrAbsent(t *testing.T) {
	for seed := range uint64(20) {
		disk := crashfs.New(seed)
		vms := open(t, disk)
		for _, step := range steps {
			var mu sync.Mutex
			var wrecks []*crashfs.FS
			disk.SetHook(func(crashfs.Op) error {
				mu.Lock()
				defer mu.Unlock()
				wrecks = append(wrecks, disk.Crash(), disk.Kill())
				return nil
			})
			if err := step.run(vms); err != nil {
				t.Fatal(err)
			}
			for _, wreck := range wrecks {
				got := state(t, wreck)
				if got != step.before && got != step.after {
					t.Fatalf("seed %d: %s on the way from %s to %s", seed, got, step.before, step.after)
				}
				// What a restarted node has seen, it may have confirmed to a repeated command.
				if later := state(t, wreck.Crash()); later != got {
					t.Fatalf("seed %d: %s after a restart, but %s after a power loss", seed, got, later)
				}
			}
			if got := state(t, disk.Crash()); got != step.after {
				t.Fatalf("seed %d: %s after %s was confirmed", seed, got, step.after)
			}
		}
	}
}

func TestAFailedStepCanBeRepeated(t *testing.T) {
	for failAt, failed := int32(1), true; failed; failAt++ {
		disk := crashfs.New(uint64(failAt))
		vms := open(t, disk)
		var count atomic.Int32
		disk.SetHook(func(crashfs.Op) error {
			if count.Add(1) == failAt {
				return syscall.EIO
			}
			return nil
		})
		for _, step := range steps {
			if step.run(vms) != nil {
				if got := state(t, disk.Kill()); step.before == "absent" && got != "absent" {
					t.Fatalf("operation %d: a failed create left a VM", failAt)
				}
				if err := step.run(vms); err != nil {
					t.Fatalf("operation %d: %v", failAt, err)
				}
			}
			if got := state(t, disk.Crash()); got != step.after {
				t.Fatalf("operation %d: %s, want %s", failAt, got, step.after)
			}
		}
		failed = count.Load() >= failAt
	}
}

func TestDamageNeverChangesARecord(t *testing.T) {
	disk := crashfs.New(1)
	if err := statefile.Write(disk, "/f", version, sample); err != nil {
		t.Fatal(err)
	}
	good := must.Get(vfs.ReadFile(disk, "/f"))
	for bit := range 8 * len(good) {
		bad := slices.Clone(good)
		bad[bit/8] ^= 1 << (bit % 8)
		if err := vfs.ReplaceFile(disk, "/f", bad, 0o600); err != nil {
			t.Fatal(err)
		}
		if vm, err := statefile.Read[VM](disk, "/f", version); err == nil && !reflect.DeepEqual(vm, sample) {
			t.Fatalf("bit %d gave %+v", bit, vm)
		}
	}
	if err := statefile.Write(disk, "/f", 2, sample); err != nil {
		t.Fatal(err)
	}
	if _, err := statefile.Read[VM](disk, "/f", version); !strings.Contains(fmt.Sprint(err), "version 2") {
		t.Errorf("a newer format gave %v", err)
	}
}

func TestAHintIsSavedByFlushAndSurvivesDamage(t *testing.T) {
	disk, log := crashfs.New(1), slog.New(slog.DiscardHandler)
	if err := vfs.ReplaceFile(disk, "/hint", []byte("rubbish"), 0o600); err != nil {
		t.Fatal(err)
	}
	hint := OpenHint[int](disk, "/hint", log)
	hint.Update(func(old int) int { return old + 7 })
	hint.Flush()
	if got := OpenHint[int](disk.Crash(), "/hint", log).Get(); got != 7 {
		t.Errorf("got %d", got)
	}
}

func FuzzLoad(f *testing.F) {
	f.Add([]byte(`{"version":1,"crc32":3017911172,"body":{}}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		disk := crashfs.New(1)
		if err := vfs.ReplaceFile(disk, "/f", data, 0o600); err != nil {
			t.Fatal(err)
		}
		if vm, err := statefile.Read[VM](disk, "/f", version); err != nil && !reflect.DeepEqual(vm, VM{}) {
			t.Errorf("%+v came with %v", vm, err)
		}
	})
}
