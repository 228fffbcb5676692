package simulate

import (
	"fmt"
	"io"
	"maps"
	"slices"

	"swarmboot/internal/lab/shape"
	"swarmboot/internal/lab/sim"
	"swarmboot/internal/lab/trace"
	"swarmboot/internal/lab/workload"
)

// faultedClass is the class of the hosts that a fault touched.
const faultedClass = "faulted"

// Result is a simulated storm. Times are seconds, and the ratios are those of a report.
type Result struct {
	Workload workload.Spec `json:"workload"`
	Farm     Farm          `json:"farm"`
	// Boots leaves out the hosts that the faults leave down, and its slowest read is of a host that did not fail.
	Boots
	Classes            []Class         `json:"classes,omitempty"` // the same by kind of host, if there are several
	Crossings          shape.Crossings `json:"crossings"`
	OriginsSent        int64           `json:"origins_sent"`
	OriginOverDistinct float64         `json:"origin_over_distinct"`
	RackEntries        float64         `json:"rack_entries_per_piece"`
	UploadOverMean     float64         `json:"largest_upload_over_mean"`
	Links              int             `json:"most_links"`
	Events             uint64          `json:"events"`
}

// Boots is how some guests fared.
type Boots struct {
	Count       int     `json:"count"`
	Unfinished  int     `json:"unfinished"`
	SlowestBoot float64 `json:"slowest_boot_s"`
	MedianBoot  float64 `json:"median_boot_s"`
	SlowestRead float64 `json:"slowest_read_s"`
}

// Class is the guests of the hosts of one kind.
type Class struct {
	Name string `json:"name"`
	Boots
}

func (s *storm) summarize(end sim.Result) *Result {
	var distinct, byRack int64
	for _, n := range s.needed {
		distinct, byRack = distinct+n.farm, byRack+n.racks
	}
	r := &Result{
		Workload: s.workload.Spec, Farm: s.Farm, Crossings: end.Crossings, OriginsSent: end.OriginsSent, Links: end.MostLinks, Events: end.Events,
		OriginOverDistinct: float64(end.OriginsSent) / float64(distinct),
		RackEntries:        float64(end.FromOrigins+end.FromOtherRacks) / float64(byRack),
		UploadOverMean:     float64(end.LargestSent) * float64(s.workload.Hosts) / float64(max(1, end.HostsSent)),
	}
	var all []sim.Outcome
	byClass, classes := map[string][]sim.Outcome{}, s.shape.Classes()
	for _, boot := range end.Boots {
		if s.shape.Faults.Touches(boot.Host) || s.fails(boot.Host) {
			classes[boot.Host] = faultedClass
		}
		if !s.shape.Faults.LeavesDown(boot.Host) {
			all, byClass[classes[boot.Host]] = append(all, boot), append(byClass[classes[boot.Host]], boot)
		}
	}
	r.Boots = s.boots(all)
	r.SlowestRead = 0
	for _, name := range slices.Sorted(maps.Keys(byClass)) {
		class := Class{name, s.boots(byClass[name])}
		if name != faultedClass {
			r.SlowestRead = max(r.SlowestRead, class.SlowestRead)
		}
		if len(byClass) > 1 {
			r.Classes = append(r.Classes, class)
		}
	}
	return r
}

func (f Farm) boots(outcomes []sim.Outcome) Boots {
	b := Boots{Count: len(outcomes)}
	var took []float64
	for _, boot := range outcomes {
		if !boot.Finished {
			b.Unfinished, boot.Took = b.Unfinished+1, grace
		}
		took, b.SlowestRead = append(took, (f.Attach+boot.Took).Seconds()), max(b.SlowestRead, boot.SlowestRead.Seconds())
	}
	if b.Count > 0 {
		slices.Sort(took)
		b.MedianBoot, b.SlowestBoot = took[b.Count/2], took[b.Count-1]
	}
	return b
}

func (b Boots) text() string {
	return fmt.Sprintf("slowest boot %.2f s, median %.2f s; slowest read %.0f ms; %d guests unfinished", b.SlowestBoot, b.MedianBoot, b.SlowestRead*1000, b.Unfinished)
}

// WriteText prints the result, with the whole farm's boots as the last line.
func (r *Result) WriteText(w io.Writer) {
	fmt.Fprintf(w, "origins sent %.0f MB, %.2fx the distinct bytes; %.2f rack entries a piece; the largest upload is %.2fx the mean; at most %d links; %v\n",
		float64(r.OriginsSent)/1e6, r.OriginOverDistinct, r.RackEntries, r.UploadOverMean, r.Links, r.Crossings)
	for _, c := range r.Classes {
		fmt.Fprintf(w, "%s (%d guests): %s\n", c.Name, c.Count, c.text())
	}
	fmt.Fprintf(w, "SIMULATED, %d hosts at scale %g: %s\n", r.Workload.Hosts, r.Workload.Scale, r.text())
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
