// Package report merges the hosts' records of a storm into one verdict.
package report

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"swarmboot/internal/lab/latency"
	"swarmboot/internal/lab/probe"
	"swarmboot/internal/lab/record"
	"swarmboot/internal/lab/shape"
	"swarmboot/internal/lab/workload"
	"swarmboot/internal/origin/pieceserver"
)

const maxProblems = 10

// Options says what was done to the farm.
type Options struct {
	Faulted     []int // hosts to report apart
	OriginsLost bool  // at some time no origin was in good order
	// Served is what each origin counted, from a start with the storm.
	Served []pieceserver.Stats
	// Classes names each host's kind, as shape.Farm does. It may be nil.
	Classes []string
	// Crossings is what the network counted. If it counted nothing into racks, the nodes' own counts are taken.
	Crossings shape.Crossings
}

// Report is a whole storm. Times are seconds, and sizes are bytes.
type Report struct {
	Workload workload.Spec `json:"workload"`
	Local    bool          `json:"local,omitempty"`
	// Healthy means that the 2 s limit applies: an origin was there, and at most 10% of hosts were faulted.
	Healthy  bool     `json:"healthy"`
	Problems []string `json:"problems"` // the first few reasons why the run failed; none if it passed

	Guests    Group           `json:"guests"`
	Faulted   *Group          `json:"faulted_guests,omitempty"`
	Classes   []Class         `json:"classes,omitempty"` // Guests by kind of host, if there are several
	Crossings shape.Crossings `json:"crossings"`
	Traffic   `json:"traffic"`
	Nodes     `json:"nodes"`

	hosts   []record.Host
	faulted map[int]bool
}

// Class is the guests of the hosts of one kind that no fault touched.
type Class struct {
	Name string `json:"name"`
	Group
}

// Group is the guests of some hosts.
type Group struct {
	Count        int   `json:"count"`
	Unfinished   int   `json:"unfinished"`
	Missing      int   `json:"missing"` // their host left no record
	WrongBytes   int64 `json:"wrong_bytes"`
	FailedReads  int   `json:"failed_reads"`
	FailedWrites int   `json:"failed_writes"`
	Reconnects   int   `json:"reconnects"`
	BytesRead    int64 `json:"bytes_read"`

	Boot        Range           `json:"boot_s"` // an unfinished guest counts for as long as it ran
	Think       Range           `json:"think_s"`
	Attach      Range           `json:"attach_s"`
	Lag         Range           `json:"lag_s"`
	SlowestHost int             `json:"slowest_host"`
	Reads       latency.Summary `json:"reads"`
}

// Range is the median and the largest of some numbers.
type Range struct {
	Median float64 `json:"median"`
	Max    float64 `json:"max"`
}

// Traffic is bytes of pieces, as the nodes counted them. A ratio is 0 if it is unknown.
type Traffic struct {
	probe.Counters
	Distinct           int64   `json:"distinct"`
	OriginOverDistinct float64 `json:"origin_over_distinct"`
	RackEntries        float64 `json:"rack_entries_per_piece"`
	UploadOverMean     float64 `json:"largest_upload_over_mean"`
	// By the origins' own counts. A piece that two of them sent is distinct in each.
	OriginsSent   int64   `json:"origins_sent"`
	SendsPerPiece float64 `json:"origin_sends_per_piece"`
	// Unread is the distinct bytes sent beyond Distinct: placement, and wrong guesses of prefetch.
	Unread int64 `json:"origins_sent_unread"`
}

// Nodes is what the nodes used, by host.
type Nodes struct {
	CPU      Range `json:"cpu_s"`
	PeakRSS  Range `json:"peak_rss"`
	Links    Range `json:"links"`
	Restarts int   `json:"restarts"`
	Late     Range `json:"late_s"` // from the start until the host's part of the lab was ready
}

// New merges records. They must be of one storm.
func New(set record.Set, o Options) (*Report, error) {
	if err := checkSet(set); err != nil {
		return nil, err
	}
	r := &Report{Workload: set.Hosts[0].Workload, Local: set.Hosts[0].Local, Problems: []string{}, hosts: set.Hosts, faulted: map[int]bool{}}
	for _, host := range o.Faulted {
		if host < 0 || host >= r.Workload.Hosts {
			return nil, fmt.Errorf("there is no host %d to report as faulted", host)
		}
		r.faulted[host] = true
	}
	r.Healthy = !o.OriginsLost && 10*len(r.faulted) <= r.Workload.Hosts
	r.Guests = r.group(func(host int) bool { return !r.faulted[host] })
	if len(r.faulted) > 0 {
		r.Faulted = new(r.group(func(host int) bool { return r.faulted[host] }))
	}
	if names := slices.Compact(slices.Sorted(slices.Values(o.Classes))); len(names) > 1 {
		for _, name := range names {
			if g := r.group(func(host int) bool { return o.Classes[host] == name && !r.faulted[host] }); g.Count > 0 {
				r.Classes = append(r.Classes, Class{name, g})
			}
		}
	}
	r.addNodes(set.Distinct)
	r.Crossings = o.Crossings
	r.Crossings.IntoRacks = cmp.Or(o.Crossings.IntoRacks, r.FromOrigins+r.FromOtherRacks)
	var distinctSent int64
	for _, served := range o.Served {
		r.OriginsSent, distinctSent = r.OriginsSent+served.Bytes, distinctSent+served.DistinctBytes
	}
	r.SendsPerPiece = ratio(float64(r.OriginsSent), distinctSent)
	if r.Distinct > 0 {
		r.Unread = max(0, distinctSent-r.Distinct)
	}
	r.judge()
	return r, nil
}

// ParseServed takes the origins' counts from the output of "swarmboot farm --json".
func ParseServed(data []byte) ([]pieceserver.Stats, error) {
	var farm struct{ Origins []pieceserver.Stats }
	if err := json.Unmarshal(data, &farm); err != nil || len(farm.Origins) == 0 {
		return nil, errors.Join(errors.New("it lists no origins"), err)
	}
	return farm.Origins, nil
}

func checkSet(set record.Set) error {
	if len(set.Hosts) == 0 {
		return errors.New("found no host's record")
	}
	first, seen := set.Hosts[0], map[int]bool{}
	if err := first.Workload.Check(); err != nil {
		return err
	}
	for _, h := range set.Hosts {
		switch {
		case h.Workload != first.Workload || !h.Start.Equal(first.Start):
			return fmt.Errorf("the records of hosts %d and %d differ in workload or start time: give those of one storm", first.Index, h.Index)
		case seen[h.Index]:
			return fmt.Errorf("host %d has two records", h.Index)
		case h.Index < 0 || h.Index >= h.Workload.Hosts || len(h.Guests) != h.Workload.GuestsOn(h.Index):
			return fmt.Errorf("the record of host %d does not fit its workload", h.Index)
		}
		seen[h.Index] = true
	}
	if set.Distinct != nil && !set.Distinct.Workload.ReadsAs(first.Workload) {
		return errors.New("the distinct bytes were counted for another workload")
	}
	return nil
}

func (r *Report) group(includes func(host int) bool) (g Group) {
	for host := range r.Workload.Hosts {
		if includes(host) {
			g.Count += r.Workload.GuestsOn(host)
		}
	}
	g.Missing = g.Count
	var reads latency.Histogram
	var boot, think, attach, lag []float64
	var slowest time.Duration
	for _, h := range r.hosts {
		if !includes(h.Index) {
			continue
		}
		reads.Merge(h.Reads)
		for _, guest := range h.Guests {
			g.Missing--
			if !guest.Finished {
				g.Unfinished++
			}
			if guest.Boot > slowest {
				slowest, g.SlowestHost = guest.Boot, h.Index
			}
			g.WrongBytes, g.BytesRead, g.Reconnects = g.WrongBytes+guest.WrongBytes, g.BytesRead+guest.BytesRead, g.Reconnects+guest.Reconnects
			g.FailedReads, g.FailedWrites = g.FailedReads+guest.FailedReads, g.FailedWrites+guest.FailedWrites
			boot, think = append(boot, guest.Boot.Seconds()), append(think, guest.Think.Seconds())
			attach, lag = append(attach, guest.Attach.Seconds()), append(lag, guest.Lag.Seconds())
		}
	}
	g.Boot, g.Think, g.Attach, g.Lag, g.Reads = rangeOf(boot), rangeOf(think), rangeOf(attach), rangeOf(lag), reads.Summary()
	return g
}

func (r *Report) addNodes(distinct *record.Distinct) {
	var cpu, rss, links, sent, late []float64
	for _, h := range r.hosts {
		last := h.Last()
		r.Counters, r.Restarts = r.Plus(1, last.Counters), r.Restarts+h.Restarts
		cpu, sent, late = append(cpu, last.CPU), append(sent, float64(last.Sent)), append(late, h.Late.Seconds())
		rss, links = append(rss, float64(h.PeakRSS)), append(links, float64(h.Links))
	}
	r.CPU, r.PeakRSS, r.Links, r.Late = rangeOf(cpu), rangeOf(rss), rangeOf(links), rangeOf(late)
	r.UploadOverMean = ratio(rangeOf(sent).Max*float64(len(sent)), r.Sent)
	if distinct != nil {
		r.Distinct = distinct.Farm
		r.OriginOverDistinct = ratio(float64(r.FromOrigins), distinct.Farm)
		r.RackEntries = ratio(float64(r.FromOrigins+r.FromOtherRacks), distinct.Racks)
	}
}

// judge lists what fails a run. On a faulted host only a wrong byte does, unless the host came back.
func (r *Report) judge() {
	if r.Guests.Missing > 0 {
		r.Fail(fmt.Errorf("%d guests are missing: their hosts left no record", r.Guests.Missing))
	}
	if r.Healthy && r.Guests.Reads.OverLimit > 0 {
		r.Fail(fmt.Errorf("%d reads took over 2 s", r.Guests.Reads.OverLimit))
	}
	for _, h := range r.hosts {
		for _, guest := range h.Guests {
			if err := guest.Err(); err != nil && (guest.WrongBytes > 0 || guest.Resumed || !r.faulted[h.Index] && (r.Healthy || !guest.Finished)) {
				r.Fail(fmt.Errorf("host %d: %w", h.Index, err))
			}
		}
	}
}

// Fail adds a problem, unless it is nil.
func (r *Report) Fail(problem error) {
	if problem != nil && len(r.Problems) < maxProblems {
		r.Problems = append(r.Problems, problem.Error())
	}
}

// Passed reports whether there is no problem.
func (r *Report) Passed() bool { return len(r.Problems) == 0 }

func rangeOf(values []float64) Range {
	if len(values) == 0 {
		return Range{}
	}
	slices.Sort(values)
	return Range{values[len(values)/2], values[len(values)-1]}
}

func ratio(a float64, b int64) float64 {
	if b == 0 {
		return 0
	}
	return a / float64(b)
}
