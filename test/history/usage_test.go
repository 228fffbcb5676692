package history

import (
	"context"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"strings"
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

func (m *machine) descriptors() (targets []string, err error) {
	process, err := procfs.NewProc(m.PID())
	if err != nil {
		return nil, err
	}
	return process.FileDescriptorTargets()
}

func (m *machine) sample() (check.Usage, error) {
	var limited []string
	m.farm.locked(func() { limited = slices.Clone(m.limited) })
	usage, usageErr := m.Usage()
	targets, err := m.descriptors()
	return check.Usage{RSS: usage.RSS, Descriptors: countDescriptors(targets, m.Data, limited)}, errors.Join(err, usageErr)
}

// watchRest notes the least memory and descriptors that a steady origin has in the first seconds without load.
func (f *farm) watchRest() error {
	const seconds = 25 // the last boots' plans are compiled first, and a pack stays open for some time after its last read
	m, least, fewest := f.origins[0], int64(math.MaxInt64), math.MaxInt
	for range seconds {
		time.Sleep(time.Second)
		usage, err := m.Usage()
		targets, listErr := m.descriptors()
		if err := errors.Join(err, listErr); err != nil {
			return err
		}
		least, fewest = min(least, usage.RSS), min(fewest, len(targets))
	}
	if f.record.RestedFiles = map[string]int{m.Name: fewest}; *harsh {
		f.record.Rested = map[string]int64{m.Name: least}
	}
	f.t.Logf("%s, at rest: %d bytes and %d descriptors", m.Name, least, fewest)
	return nil
}

// limitedSegments is how many segments fill an overlay with a limit.
const limitedSegments = 64

// countDescriptors counts all but the segments of the limited disks that the test has attached, once each and up to limitedSegments a disk.
// A sound node has that many open, or none, by the luck of which guests are running. It also leaves out one descriptor for each
// pack that exists, since those follow the last seconds' reads. They count at rest.
func countDescriptors(targets []string, data string, limited []string) int {
	packs := map[string]bool{}
	for _, target := range targets {
		if filepath.Dir(target) == filepath.Join(data, "packs") && !strings.HasSuffix(target, " (deleted)") {
			packs[target] = true
		}
	}
	count := len(targets) - len(packs)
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

func TestOnlyPacksAndALimitedDisksOwnSegmentsGoUncounted(t *testing.T) {
	var targets []string
	for n := range limitedSegments {
		targets = append(targets, fmt.Sprintf("/d/vms/full/overlay/%d.log", n))
	}
	targets = append(targets, "/d/vms/a/overlay/1.log", "/d/packs/1")
	for i, counted := range []string{
		"/d/vms/a/overlay/1.log", "/d/vms/a/overlay/2.log (deleted)", "/d/vms/a/overlay/mark", "/d/vms/full/overlay/64.log",
		"/d/vms/unlimited/overlay/1.log", "/d/vms/.gone-a/overlay/1.log", "/d/cache/1.log", "socket:[1]", "/d/packs/1", "/d/packs/2 (deleted)",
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
