package history

import (
	"context"
	"errors"
	"math"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"swarmboot/internal/platform/retry"
	"swarmboot/test/history/check"
)

func (f *farm) watchUsage(ctx context.Context) error {
	f.record.Usage = map[string][]check.Usage{}
	for retry.Sleep(ctx, time.Second) {
		for _, m := range slices.Concat(f.hosts, f.origins) {
			if !m.steady {
				continue
			}
			process, err := procfs.NewProc(m.PID())
			if err != nil {
				return err
			}
			usage, usageErr := m.Usage()
			targets, err := process.FileDescriptorTargets()
			if err = errors.Join(err, usageErr); err != nil {
				return err
			}
			f.record.Usage[m.Name] = append(f.record.Usage[m.Name], check.Usage{RSS: usage.RSS, Descriptors: countDescriptors(targets, m.Data)})
		}
	}
	return nil
}

// watchRest notes the least memory that a steady origin has in the first seconds without load.
func (f *farm) watchRest() error {
	const seconds = 15 // the last boots' plans are compiled first
	m, least := f.origins[0], int64(math.MaxInt64)
	for range seconds {
		time.Sleep(time.Second)
		usage, err := m.Usage()
		if err != nil {
			return err
		}
		least = min(least, usage.RSS)
	}
	f.record.Rested = map[string]int64{m.Name: least}
	f.t.Logf("%s, at rest: %d bytes", m.Name, least)
	return nil
}

// countDescriptors leaves out one for each segment of an overlay that exists. Their number follows the guests' writes,
// and none can be a leak that lasts: once the segment or its disk has been deleted, it counts.
func countDescriptors(targets []string, data string) (count int) {
	seen := map[string]bool{}
	for _, target := range targets {
		segment, _ := filepath.Match(filepath.Join(data, "vms", "[^.]*", "overlay", "*.log"), target) // not "*.log (deleted)"
		if !segment || seen[target] {
			count++
		}
		seen[target] = true
	}
	return count
}

func TestOnlyALiveSegmentsFirstDescriptorGoesUncounted(t *testing.T) {
	targets := []string{"/d/vms/a/overlay/1.log", "/d/vms/b/overlay/1.log"}
	for i, leak := range []string{
		"/d/vms/a/overlay/1.log", "/d/vms/a/overlay/2.log (deleted)", "/d/vms/.gone-c/overlay/1.log", "/d/vms/a/overlay/mark", "/d/cache/1.log", "socket:[1]",
	} {
		targets = append(targets, leak)
		if count := countDescriptors(targets, "/d"); count != i+1 {
			t.Errorf("counted %d of %q", count, targets)
		}
	}
}
