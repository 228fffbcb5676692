// Package simulate plays a workload's cold storm on a simulated farm, with the real scheduler,
// plan and steering.
package simulate

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"swarmboot/internal/lab/sim"
	"swarmboot/internal/lab/trace"
	"swarmboot/internal/lab/workload"
)

const (
	origins = 2
	outage  = 2 * time.Second
	grace   = 10 * time.Minute // of simulated time, after the last guest's start
)

// Farm describes the machines. Its tags make it command-line flags too.
type Farm struct {
	RackSize   int           `json:"rack_size" default:"20" help:"Hosts in a rack."`
	Training   int           `json:"training" default:"3" help:"Earlier boots that the plan is made from."`
	HostMbit   float64       `json:"host_mbit" default:"1000" help:"Each host's link."`
	OriginMbit float64       `json:"origin_mbit" default:"5000" help:"Each of the two origins' links."`
	RoundTrip  time.Duration `json:"round_trip_ns" default:"500us" help:"Between any two machines."`
	Attach     time.Duration `json:"attach_ns" default:"0s" help:"From a guest's start to its first request."`
	Flush      time.Duration `json:"flush_ns" default:"0s" help:"What a guest's flush takes."`

	Fail   string        `json:"fail" default:"none" enum:"none,kill,pause" help:"What befalls a tenth of the hosts, for 2 s, and one origin, for good: ${enum}."`
	FailAt time.Duration `json:"fail_at_ns" default:"1s" help:"When it does."`

	CPUMessage  time.Duration `json:"cpu_message_ns" name:"cpu-message" default:"0s" help:"A host's processor time for each message or guest's request."`
	CPUSent     time.Duration `json:"cpu_sent_ns" name:"cpu-sent" default:"0s" help:"The same for each MB sent."`
	CPUReceived time.Duration `json:"cpu_received_ns" name:"cpu-received" default:"0s" help:"The same for each MB received."`
	CPURead     time.Duration `json:"cpu_read_ns" name:"cpu-read" default:"0s" help:"The same for each MB that a guest reads or writes."`
}

func (f Farm) check(w *workload.Workload) error {
	switch {
	case f.RackSize < 1 || f.Training < 0 || f.Training > 100:
		return errors.New("want at least 1 host in a rack, and 0 to 100 training boots")
	case !(f.HostMbit >= 1 && f.OriginMbit >= 1):
		return errors.New("a link needs at least 1 Mb/s")
	case min(f.FailAt, f.RoundTrip, f.Attach, f.Flush, f.CPUMessage, f.CPUSent, f.CPUReceived, f.CPURead) < 0:
		return errors.New("no time may be negative")
	case w.Depth != 1:
		return errors.New("a simulated guest has one read in flight: leave out --depth")
	}
	return nil
}

// Result is a simulated storm. Times are seconds, and the ratios are those of a report.
type Result struct {
	Workload           workload.Spec `json:"workload"`
	Farm               Farm          `json:"farm"`
	Unfinished         int           `json:"unfinished"`
	SlowestBoot        float64       `json:"slowest_boot_s"`
	MedianBoot         float64       `json:"median_boot_s"`
	SlowestRead        float64       `json:"slowest_read_s"` // on a host that did not fail
	OriginsSent        int64         `json:"origins_sent"`
	OriginOverDistinct float64       `json:"origin_over_distinct"`
	RackEntries        float64       `json:"rack_entries_per_piece"`
	UploadOverMean     float64       `json:"largest_upload_over_mean"`
	Links              int           `json:"most_links"`
	Events             uint64        `json:"events"`
}

// Run simulates the storm. The same arguments give the same result.
func Run(ctx context.Context, w *workload.Workload, f Farm) (*Result, error) {
	if err := f.check(w); err != nil {
		return nil, err
	}
	m, err := newImage(ctx, w.Source.Size())
	if err != nil {
		return nil, err
	}
	needed := newNeeds(m)
	training, w := w.Training(f.Training)
	var traces []trace.Trace
	for i := range f.Training {
		traces = append(traces, training.Trace(i))
	}
	plan, err := m.train(ctx, traces)
	if err != nil {
		return nil, err
	}
	guide, err := newGuide(ctx, m, plan)
	if err != nil {
		return nil, err
	}
	farm := sim.New(sim.Config{
		Seed: w.Seed, Hosts: w.Hosts, RackSize: f.RackSize, Origins: origins, RoundTrip: f.RoundTrip,
		Origin: sim.Machine{Rate: f.OriginMbit * 1e6 / 8},
		Host: sim.Machine{
			Rate: f.HostMbit * 1e6 / 8, CPUPerMessage: f.CPUMessage, CPUPerMBSent: f.CPUSent, CPUPerMBReceived: f.CPUReceived, CPUPerMBRead: f.CPURead,
		},
	})
	for i := 0; i < w.Hosts*w.Guests && ctx.Err() == nil; i++ {
		boot, t := guide.opening, w.Trace(i)
		boot.Host, boot.Start, boot.Next = i/w.Guests, w.Start(i)+f.Attach, guide.follow(ctx, t, f.Flush)
		needed.add(t, boot.Host/f.RackSize)
		farm.Boot(boot)
	}
	f.breakDown(farm, w.Hosts)
	end := farm.Run(w.Spread+grace, 0)
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	return summarize(w.Spec, f, end, needed), nil
}

// fails reports whether a host is one of the tenth, which are spread over racks and places in them.
func (f Farm) fails(host int) bool {
	return (f.Fail == "kill" || f.Fail == "pause") && host%10 == host/10%10
}

func (f Farm) breakDown(farm *sim.Farm, hosts int) {
	harm := map[string]func(int){"kill": func(n int) { farm.Kill(n, false) }, "pause": farm.Pause}[f.Fail]
	if harm == nil {
		return
	}
	farm.At(f.FailAt, func() { harm(hosts) })
	for n := range hosts {
		if f.fails(n) {
			farm.At(f.FailAt, func() { harm(n) })
			farm.At(f.FailAt+outage, func() { farm.Repair(n) })
		}
	}
}

func summarize(w workload.Spec, f Farm, end sim.Result, needed *needs) *Result {
	r := &Result{
		Workload: w, Farm: f, OriginsSent: end.OriginsSent, Links: end.MostLinks, Events: end.Events,
		OriginOverDistinct: float64(end.OriginsSent) / float64(needed.farm),
		RackEntries:        float64(end.FromOrigins+end.FromOtherRacks) / float64(needed.racks),
		UploadOverMean:     float64(end.LargestSent) * float64(w.Hosts) / float64(max(1, end.HostsSent)),
	}
	var boots []float64
	for i, boot := range end.Boots {
		if !boot.Finished {
			r.Unfinished, boot.Took = r.Unfinished+1, grace
		}
		boots = append(boots, (f.Attach + boot.Took).Seconds())
		if !f.fails(i / w.Guests) {
			r.SlowestRead = max(r.SlowestRead, boot.SlowestRead.Seconds())
		}
	}
	slices.Sort(boots)
	r.MedianBoot, r.SlowestBoot = boots[len(boots)/2], boots[len(boots)-1]
	return r
}

// WriteText prints the result in two lines.
func (r *Result) WriteText(w io.Writer) {
	fmt.Fprintf(w, "origins sent %.0f MB, %.2fx the distinct bytes; %.2f rack entries a piece; the largest upload is %.2fx the mean; at most %d links\n",
		float64(r.OriginsSent)/1e6, r.OriginOverDistinct, r.RackEntries, r.UploadOverMean, r.Links)
	fmt.Fprintf(w, "SIMULATED, %d hosts at scale %g: slowest boot %.2f s, median %.2f s; slowest read %.0f ms; %d guests unfinished\n",
		r.Workload.Hosts, r.Workload.Scale, r.SlowestBoot, r.MedianBoot, r.SlowestRead*1000, r.Unfinished)
}

// needs counts what record.Distinct does.
type needs struct {
	image       *image
	index       int64
	farm, racks int64
	rack        int   // the last one added, counted from 1
	lastRack    []int // for each entry, the last rack that read it, or 0
}

// newNeeds must be called before the image has a plan.
func newNeeds(m *image) *needs {
	n := &needs{image: m, lastRack: make([]int, len(m.entries))}
	for _, page := range m.stored {
		n.index += int64(len(page))
	}
	n.farm = n.index
	return n
}

// add takes the guests in order of rack.
func (n *needs) add(t trace.Trace, rack int) {
	if n.rack != rack+1 {
		n.rack, n.racks = rack+1, n.racks+n.index
	}
	for _, op := range t {
		for i, end := n.image.overlap(op.Offset, op.End()); op.Kind == trace.Read && i < end; i++ {
			size := int64(n.image.entries[i].Ref.Size)
			if n.lastRack[i] == 0 {
				n.farm += size
			}
			if n.lastRack[i] != n.rack {
				n.lastRack[i], n.racks = n.rack, n.racks+size
			}
		}
	}
}
