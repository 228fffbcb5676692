package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"swarmboot/internal/lab/guest"
	"swarmboot/internal/lab/record"
	"swarmboot/internal/lab/report"
)

const lastHostsShown = 8

// host is a host's record, with the guest that finished last on it.
type host struct {
	record.Host
	last    guest.Result
	machine machine
}

func printTables(w io.Writer, folder string) error {
	set, err := record.Load(folder)
	if err != nil {
		return err
	}
	whole, err := report.New(set, report.Options{})
	machines, machinesErr := loadMachines(folder)
	if err := errors.Join(err, machinesErr); err != nil {
		return err
	}
	var hosts []host
	for _, r := range set.Hosts {
		h := host{Host: r, last: slices.MaxFunc(r.Guests, func(a, b guest.Result) int { return cmp.Compare(a.Boot, b.Boot) })}
		if i := slices.IndexFunc(machines, func(m machine) bool { return slices.Contains(m.Hosts, strconv.Itoa(r.Index)) }); i >= 0 {
			h.machine = machines[i]
		}
		hosts = append(hosts, h)
	}
	slices.SortFunc(hosts, func(a, b host) int { return cmp.Compare(a.last.Boot, b.last.Boot) })

	fmt.Fprintf(w, "%d hosts; reads: %v; problems: %q\n\n| Hosts | Half | 90%% | Last |\n|---|---|---|---|\n", len(hosts), whole.Guests.Reads, whole.Problems)
	attached, _ := printPhase(w, "Attached", hosts, func(g guest.Result) time.Duration { return g.Attach })
	printPhase(w, "Booted, from the attach", hosts, func(g guest.Result) time.Duration { return g.Boot - g.Attach })
	_, mostBooted := printPhase(w, "Booted, from the start", hosts, func(g guest.Result) time.Duration { return g.Boot })

	fmt.Fprint(w, "\n| Last guest of | Attach | Think | Reads | Writes | Flushes | Own lag | Fetched, MB | Machine busy | Its speed, MB/s |\n|---|---|---|---|---|---|---|---|---|---|\n")
	tail := len(hosts) * 9 / 10
	printGuests(w, "The first 90%", hosts[:tail])
	printGuests(w, "The last 10%", hosts[tail:])
	for _, h := range hosts[max(0, len(hosts)-lastHostsShown):] {
		printGuests(w, fmt.Sprint("Host ", h.Index), []host{h})
	}

	fmt.Fprint(w, "\n| Machines | Seconds | Cores computing | Stolen | Waiting for disk | Disk busy | Its MB/s read, written | MB/s sent, received | Cores by program |\n|---|---|---|---|---|---|---|---|---|\n")
	for _, role := range []string{"publisher", "origin", "host"} {
		alike := slices.DeleteFunc(slices.Clone(machines), func(m machine) bool { return m.Role != role })
		printMachines(w, alike, 0, attached)
		printMachines(w, alike, attached, mostBooted)
	}
	return nil
}

func loadMachines(folder string) ([]machine, error) {
	paths, err := filepath.Glob(filepath.Join(folder, "*.machine"))
	machines := make([]machine, len(paths))
	for i, path := range paths {
		data, readErr := os.ReadFile(path)
		err = errors.Join(err, readErr, json.Unmarshal(data, &machines[i]))
	}
	return machines, err
}

// printPhase prints when hosts had ended a phase, which is when each one's slowest guest had.
func printPhase(w io.Writer, name string, hosts []host, end func(guest.Result) time.Duration) (half, most time.Duration) {
	ends := make([]time.Duration, len(hosts))
	for i, h := range hosts {
		for _, g := range h.Guests {
			ends[i] = max(ends[i], end(g))
		}
	}
	slices.Sort(ends)
	half, most = ends[len(ends)/2], ends[len(ends)*9/10]
	fmt.Fprintf(w, "| %s | %.1f | %.1f | %.1f |\n", name, half.Seconds(), most.Seconds(), ends[len(ends)-1].Seconds())
	return half, most
}

// printGuests prints the mean over these hosts.
func printGuests(w io.Writer, name string, hosts []host) {
	var mean [9]float64
	for _, h := range hosts {
		g := h.last
		for i, value := range [...]float64{
			g.Attach.Seconds(), g.Think.Seconds(), g.Reading.Seconds(), g.Writing.Seconds(), g.Flushing.Seconds(), g.Lag.Seconds(),
			h.fetched(g.Attach, g.Boot), 100 * h.machine.rates(g.Attach, g.Boot)["computing"] / float64(h.machine.Cores), h.machine.Speed,
		} {
			mean[i] += value / float64(len(hosts))
		}
	}
	fmt.Fprintf(w, "| %s | %.2f | %.2f | %.2f | %.2f | %.2f | %.2f | %.0f | %.0f%% | %.0f |\n", name, mean[0], mean[1], mean[2], mean[3], mean[4], mean[5], mean[6], mean[7], mean[8])
}

// fetched is the MB that the host's node received between two times.
func (h host) fetched(from, to time.Duration) float64 {
	by := func(at time.Duration) (bytes int64) {
		for _, s := range h.Samples {
			if s.At <= at.Milliseconds() {
				bytes = s.FromPeers + s.FromOrigins
			}
		}
		return bytes
	}
	return float64(by(to)-by(from)) / 1e6
}

// rates is how fast each counter grew between the samples that are nearest to two times.
func (m machine) rates(from, to time.Duration) counters {
	nearest := func(at time.Duration) int { return min(int(math.Round(float64(at)/float64(period))), len(m.Samples)-1) }
	first, last, rates := nearest(from), nearest(to), counters{}
	if first == last {
		return rates
	}
	for name, value := range m.Samples[last] {
		rates[name] = (value - m.Samples[first][name]) / (float64(last-first) * period.Seconds())
	}
	return rates
}

// printMachines prints the mean over these machines.
func printMachines(w io.Writer, machines []machine, from, to time.Duration) {
	mean := counters{}
	for _, m := range machines {
		for name, rate := range m.rates(from, to) {
			mean[name] += rate / float64(len(machines))
		}
	}
	if len(mean) == 0 {
		return
	}
	var programs []string
	for _, name := range slices.SortedFunc(maps.Keys(mean), func(a, b string) int { return cmp.Compare(mean[b], mean[a]) }) {
		if program, ok := strings.CutPrefix(name, programPrefix); ok && mean[name] >= 0.05 {
			programs = append(programs, fmt.Sprintf("%s %.2f", program, mean[name]))
		}
	}
	fmt.Fprintf(w, "| %d × %s | %.1f to %.1f | %.2f of %d | %.2f | %.2f | %.0f%% | %.0f, %.0f | %.0f, %.0f | %s |\n",
		len(machines), machines[0].Role, from.Seconds(), to.Seconds(), mean["computing"], machines[0].Cores, mean["stolen"], mean["iowait"],
		100*mean["disk busy"], mean["disk read"], mean["disk written"], mean["sent"], mean["received"], strings.Join(programs, ", "))
}
