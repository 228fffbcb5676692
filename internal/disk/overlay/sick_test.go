package overlay

import (
	"bytes"
	"errors"
	"log/slog"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/must"
)

// overwrite keeps writing to the upper half of the disk, and returns how many checkpoints that began.
func overwrite(t *testing.T, d *Disk, disk *crashfs.FS, sick func(crashfs.Op) error) (checkpoints int) {
	disk.SetHook(func(op crashfs.Op) error {
		if op.Kind == crashfs.Create && strings.Contains(op.Path, checkpointName) {
			checkpoints++
		}
		return sick(op)
	})
	for i := range int64(2000) {
		must.Pass(t, d.WriteAt(noise(2, 1000), diskSize/2+i*7919%(diskSize/2-1000)))
	}
	return checkpoints
}

func TestAnUnreadableSectorHoldsUpOnlyItsOwnSegment(t *testing.T) {
	for _, limit := range []int64{0, 5 * diskSize} {
		var log bytes.Buffer
		disk, p := created(t, 1), tiny
		p.limit, p.log = limit, slog.New(slog.NewTextHandler(&log, nil))
		d, first := stepwise(opened(t, disk, p)), noise(1, 512)
		must.Pass(t, d.WriteAt(first, 0))
		checkpoints := overwrite(t, d, disk, func(op crashfs.Op) error {
			if op.Kind == crashfs.Read && strings.HasSuffix(op.Path, firstSegment) {
				return syscall.EIO
			}
			return nil
		})
		if lines := strings.Count(log.String(), "cannot be read"); d.Usage() > 4*diskSize || checkpoints > 200 || lines != 1 {
			t.Errorf("limit %d: %d bytes on disk after %d checkpoints; log: %s", limit, d.Usage(), checkpoints, &log)
		}
		got := make([]byte, len(first))
		if err := d.ReadAt(t.Context(), got, 0); !errors.Is(err, syscall.EIO) {
			t.Errorf("reading the sector gave %v", err)
		}
		disk.SetHook(nil)
		if err := d.ReadAt(t.Context(), got, 0); err != nil || !bytes.Equal(got, first) {
			t.Errorf("the sector's data was given up: %v", err)
		}
		must.Pass(t, d.Close())
	}
}

func TestFailingMaintenanceIsLoggedOnceAndNotRepeatedForEachWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log bytes.Buffer
		disk, p := created(t, 1), tiny
		p.log = slog.New(slog.NewTextHandler(&log, nil))
		d := stepwise(opened(t, disk, p))
		defer d.Close()
		checkpoints := overwrite(t, d, disk, func(op crashfs.Op) error {
			if op.Kind == crashfs.Rename {
				return syscall.EIO
			}
			return nil
		})
		if checkpoints != 1 || strings.Count(log.String(), "cannot compact") != 1 {
			t.Errorf("%d checkpoints were tried; log: %s", checkpoints, &log)
		}
		time.Sleep(pauseAfterFailure)
		overwrite(t, d, disk, func(crashfs.Op) error { return nil })
		if d.Usage() > 4*diskSize {
			t.Errorf("%d bytes on disk after the cure", d.Usage())
		}
	})
}
