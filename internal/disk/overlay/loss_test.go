package overlay

import (
	"errors"
	"io/fs"
	"path/filepath"
	"strings"
	"testing"

	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/must"
)

// loss is something that can happen to one file.
type loss func(t *testing.T, disk *crashfs.FS, name string)

var losses = map[string]loss{
	"kept":    func(*testing.T, *crashfs.FS, string) {},
	"deleted": func(t *testing.T, disk *crashfs.FS, name string) { must.Pass(t, disk.Remove(filepath.Join(dir, name))) },
	"emptied": func(t *testing.T, disk *crashfs.FS, name string) {
		edit(t, disk, name, func([]byte) []byte { return nil })
	},
	"cut short": func(t *testing.T, disk *crashfs.FS, name string) {
		edit(t, disk, name, func(p []byte) []byte { return p[:len(p)-1] })
	},
}

func segmentFiles(t *testing.T, disk *crashfs.FS) (names []string) {
	starts, err := listSegments(disk, dir)
	must.Pass(t, err)
	for _, start := range starts {
		names = append(names, (&segment{start: start}).name())
	}
	return names
}

func expectRefused(t *testing.T, disk *crashfs.FS, what ...string) {
	t.Helper()
	for range 2 { // a refusal destroys no evidence
		d, err := open(disk, dir, image, diskSize, tiny)
		if err == nil {
			must.Pass(t, d.Close())
		}
		if !errors.Is(err, ErrDamaged) && !errors.Is(err, fs.ErrNotExist) {
			t.Fatalf("%s: opening gave %v", strings.Join(what, ", "), err)
		}
	}
}

// written returns an overlay that was killed after that many flushed writes, two to a segment.
func written(t *testing.T, writes, checkpointAfter int64) (disk *crashfs.FS, want []byte) {
	disk = created(t, uint64(writes))
	d := stepwise(opened(t, disk, tiny))
	defer d.Close()
	for i := range writes {
		must.Pass(t, d.WriteAt(noise(uint64(i), 7000), i*8192), d.Flush())
		if i+1 == checkpointAfter {
			must.Pass(t, d.saveCheckpoint())
		}
	}
	return disk.Kill(), contents(t, d)
}

func TestAnOverlayThatHasLostDataIsRefused(t *testing.T) {
	t.Parallel()
	for _, age := range [][2]int64{{1, 0}, {5, 0}, {5, 2}, {5, 5}} {
		whole, _ := written(t, age[0], age[1])
		names := segmentFiles(t, whole)
		for from := range names {
			for to := from + 1; to <= len(names); to++ {
				for logFate, loseLog := range losses {
					for markFate, loseMark := range losses {
						if logFate == "kept" {
							continue
						}
						disk := whole.Kill()
						for _, name := range names[from:to] {
							loseLog(t, disk, name)
						}
						loseMark(t, disk, markName)
						expectRefused(t, disk, strings.Join(names[from:to], " ")+" "+logFate, "mark "+markFate)
					}
				}
			}
		}
	}
}

// The mark is not synced with every flush.
func TestALostSegmentIsNoticedAfterAPowerLoss(t *testing.T) {
	t.Parallel()
	for writes := range int64(6) {
		whole, _ := written(t, writes+1, 0)
		for range 20 {
			for _, fate := range []string{"deleted", "emptied"} {
				disk := whole.Crash()
				names := segmentFiles(t, disk)
				losses[fate](t, disk, names[len(names)-1])
				expectRefused(t, disk, fate)
			}
		}
	}
}

func TestVersion1NeedsItsMarkOnlyIfItHasNoLog(t *testing.T) {
	t.Parallel()
	for markFate, loseMark := range losses {
		old, want := written(t, 1, 0)
		edit(t, old, checkpointName, func(p []byte) []byte { return resum(append(le.AppendUint32(p[:8:8], 1), p[12:]...)) })
		loseMark(t, old, markName)
		for _, logFate := range []string{"deleted", "emptied"} {
			disk := old.Kill()
			losses[logFate](t, disk, firstSegment)
			expectRefused(t, disk, "log "+logFate, "mark "+markFate)
		}
		old.CrashEach(func(disk *crashfs.FS) { // of the upgrade
			if d, err := open(disk, dir, image, diskSize, tiny); err == nil {
				defer d.Close()
			}
			expectSectorsFrom(t, recovered(t, disk.Crash(), tiny), want)
		})
		must.Pass(t, opened(t, old, tiny).Close())
		losses["deleted"](t, old, markName)
		expectRefused(t, old, "the upgraded overlay's mark deleted")
	}
}
