package history

import (
	"context"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"swarmboot/internal/platform/retry"
	"swarmboot/test/history/check"
	"swarmboot/test/must"
)

func (f *farm) watchUsage(ctx context.Context) error {
	f.record.Usage = map[string][]check.Usage{}
	for retry.Sleep(ctx, time.Second) {
		for _, m := range slices.Concat(f.hosts, f.origins) {
			if !m.steady {
				continue
			}
			usage, err := m.sample()
			if err != nil {
				return err
			}
			f.record.Usage[m.Name] = append(f.record.Usage[m.Name], usage)
		}
	}
	return nil
}

func (m *machine) sample() (check.Usage, error) {
	process, err := procfs.NewProc(m.PID())
	if err != nil {
		return check.Usage{}, err
	}
	var limited []string
	m.farm.locked(func() { limited = slices.Clone(m.limited) })
	usage, usageErr := m.Usage()
	targets, err := process.FileDescriptorTargets()
	return check.Usage{RSS: usage.RSS, Descriptors: countDescriptors(targets, m.Data, limited)}, errors.Join(err, usageErr)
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

// limitedSegments is how many segments fill an overlay with a limit.
const limitedSegments = 64

// countDescriptors counts all but the segments of the limited disks that the test has attached, once each and up to limitedSegments a disk.
// A sound node has that many open, or none, by the luck of which guests are running.
func countDescriptors(targets []string, data string, limited []string) int {
	count := len(targets)
	for _, vm := range limited {
		segments := map[string]bool{}
		for _, target := range targets {
			if filepath.Dir(target) == filepath.Join(data, "vms", vm, "overlay") && filepath.Ext(target) == ".log" { // not ".log (deleted)"
				segments[target] = true
			}
		}
		count -= min(len(segments), limitedSegments)
	}
	return count
}

func TestOnlyALimitedDisksOwnSegmentsGoUncounted(t *testing.T) {
	var targets []string
	for n := range limitedSegments {
		targets = append(targets, fmt.Sprintf("/d/vms/full/overlay/%d.log", n))
	}
	targets = append(targets, "/d/vms/a/overlay/1.log")
	for i, counted := range []string{
		"/d/vms/a/overlay/1.log", "/d/vms/a/overlay/2.log (deleted)", "/d/vms/a/overlay/mark", "/d/vms/full/overlay/64.log",
		"/d/vms/unlimited/overlay/1.log", "/d/vms/.gone-a/overlay/1.log", "/d/cache/1.log", "socket:[1]",
	} {
		targets = append(targets, counted)
		if count := countDescriptors(targets, "/d", []string{"a", "full"}); count != i+1 {
			t.Errorf("counted %d, not %d, after %s", count, i+1, counted)
		}
	}
}

// TestPlantedLeaksOfDescriptorsAreCaught samples a host while each of eight VMs in turn has its disk.
// The last two are the unluckiest for a sound host, or else like the others.
func TestPlantedLeaksOfDescriptorsAreCaught(t *testing.T) {
	skipInSoak(t)
	t.Parallel()
	s := newSetup(t)
	s.hosts = 1
	for plant, leaks := range map[string]bool{"none": false, "shrink-segments": true, "leak-at-close": true} {
		t.Run(plant, func(t *testing.T) {
			t.Parallel()
			s := s
			s.plant = plant
			f := newFarm(t, s)
			must.Pass(t, f.publish(t.Context(), f.newImage(0)))
			var samples []check.Usage
			for n := range 8 {
				var limit int64
				if n >= 6 && !leaks {
					limit = overlayLimit
				}
				samples = append(samples, f.hosts[0].sampleWithGuest(fmt.Sprint("vm", n), limit))
			}
			t.Logf("%+v", samples)
			expectBroken(t, check.Check(&check.Record{Usage: map[string][]check.Usage{"host": samples}}), check.FlatUsage, leaks)
		})
	}
}

// sampleWithGuest counts descriptors once a new guest has written 50 segments' worth for a limited disk. It leaves memory out.
func (m *machine) sampleWithGuest(vm string, limit int64) check.Usage {
	const writes, sectors = 50, overlayLimit / limitedSegments / sectorSize
	t := m.farm.t
	g := m.newGuest(m.farm.newest(), vm, vm, limit)
	if g == nil {
		t.Fatalf("%s could not be attached", vm)
	}
	defer g.leave()
	client := g.connect(g.uri)
	defer client.close()
	for n := range writes {
		g.round(client, []check.Op{{Kind: check.Write, First: n * sectors, Count: sectors}})
	}
	usage, err := m.sample()
	must.Pass(t, err)
	return check.Usage{Descriptors: usage.Descriptors}
}
