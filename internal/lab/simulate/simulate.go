// Package simulate plays a workload's storm on a simulated farm, with the real scheduler,
// plan and steering.
package simulate

import (
	"context"
	"errors"
	"fmt"
	"time"

	"swarmboot/internal/lab/shape"
	"swarmboot/internal/lab/sim"
	"swarmboot/internal/lab/trace"
	"swarmboot/internal/lab/workload"
)

const (
	maxOrigins = 64
	outage     = 2 * time.Second
	grace      = 10 * time.Minute // of simulated time, after the last guest's start
)

// Farm describes the machines. Its tags make it command-line flags too.
type Farm struct {
	RackSize   int           `json:"rack_size" default:"20" help:"Hosts in a rack."`
	Origins    int           `json:"origins" default:"2" env:"SWARMBOOT_LAB_ORIGINS" config:"table" help:"Origins at the main site."`
	Warm       bool          `json:"warm" help:"The hosts have booted and placed their images, and a new release of the first lands as the guests start."`
	Training   int           `json:"training" default:"3" help:"Earlier boots that the plan is made from."`
	HostMbit   float64       `json:"host_mbit" default:"1000" help:"Each host's link."`
	OriginMbit float64       `json:"origin_mbit" default:"5000" help:"Each origin's link."`
	RoundTrip  time.Duration `json:"round_trip_ns" default:"500us" help:"Between any two machines of one site."`
	Attach     time.Duration `json:"attach_ns" default:"0s" help:"From a guest's start to its first request."`
	Flush      time.Duration `json:"flush_ns" default:"0s" help:"What a guest's flush takes."`

	Shape shape.Spec `json:"shape" embed:""`

	Fail   string        `json:"fail" default:"none" enum:"none,kill,pause" help:"What befalls a tenth of the hosts, for 2 s, and one origin, for good: ${enum}."`
	FailAt time.Duration `json:"fail_at_ns" default:"1s" help:"When it does."`

	CPUMessage  time.Duration `json:"cpu_message_ns" name:"cpu-message" default:"0s" help:"A host's processor time for each message or guest's request."`
	CPUSent     time.Duration `json:"cpu_sent_ns" name:"cpu-sent" default:"0s" help:"The same for each MB sent."`
	CPUReceived time.Duration `json:"cpu_received_ns" name:"cpu-received" default:"0s" help:"The same for each MB received."`
	CPURead     time.Duration `json:"cpu_read_ns" name:"cpu-read" default:"0s" help:"The same for each MB that a guest reads or writes."`
}

func (f Farm) check() error {
	switch {
	case f.RackSize < 1 || f.Training < 0 || f.Training > 100:
		return errors.New("want at least 1 host in a rack, and 0 to 100 training boots")
	case !(f.HostMbit >= 1 && f.OriginMbit >= 1):
		return errors.New("a link needs at least 1 Mb/s")
	case min(f.FailAt, f.RoundTrip, f.Attach, f.Flush, f.CPUMessage, f.CPUSent, f.CPUReceived, f.CPURead) < 0:
		return errors.New("no time may be negative")
	case f.Origins < 1 || f.Origins > maxOrigins:
		return fmt.Errorf("want 1 to %d origins", maxOrigins)
	case len(f.Shape.Empty) > 0 && !f.Warm:
		return shape.ErrAllEmpty
	case f.fails(0) && len(f.Shape.Faults)+len(f.Shape.Late) > 0:
		return errors.New("--fail takes no --fault or --late: write its faults with --fault too")
	}
	return nil
}

// storm is a simulation being set up.
type storm struct {
	Farm
	workload *workload.Workload
	shape    *shape.Farm
	guides   []*guide // for each image
	needed   []*needs // for each image
}

// Run simulates the storm. The same arguments give the same result.
func Run(ctx context.Context, w *workload.Workload, f Farm) (_ *Result, err error) {
	if err := f.check(); err != nil {
		return nil, err
	}
	training, w := w.Training(f.Training)
	s := &storm{Farm: f, workload: w}
	s.shape, err = f.Shape.Lay(shape.Even{Hosts: w.Hosts, Origins: f.Origins, RackSize: f.RackSize, HostMbit: f.HostMbit, OriginMbit: f.OriginMbit})
	if err != nil {
		return nil, err
	}
	for _, one := range training.PerImage() {
		if err := s.addImage(ctx, one); err != nil {
			return nil, err
		}
	}
	farm := sim.New(sim.Config{
		Seed: w.Seed, Shape: s.shape, RoundTrip: f.RoundTrip,
		Host: sim.Machine{CPUPerMessage: f.CPUMessage, CPUPerMBSent: f.CPUSent, CPUPerMBReceived: f.CPUReceived, CPUPerMBRead: f.CPURead},
	})
	if f.Warm {
		s.warm(farm)
	}
	for host := 0; host < w.Hosts && ctx.Err() == nil; host++ {
		s.boot(ctx, farm, host)
	}
	f.breakDown(farm, w.Hosts)
	end := farm.Run(s.lastStart()+grace, 0)
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	return s.summarize(end), nil
}

// addImage makes an image, and its plan from the training boots.
func (s *storm) addImage(ctx context.Context, training *workload.Workload) error {
	first := 0
	for _, g := range s.guides {
		first += g.pieces()
	}
	m, err := newImage(ctx, training.Source.Size(), first)
	if err != nil {
		return err
	}
	s.needed = append(s.needed, newNeeds(m))
	var traces []trace.Trace
	for i := range s.Training {
		traces = append(traces, training.Trace(i))
	}
	plan, err := m.train(ctx, traces)
	if err != nil {
		return err
	}
	g, err := newGuide(ctx, m, plan)
	s.guides = append(s.guides, g)
	return err
}

// boot schedules a host's guests.
func (s *storm) boot(ctx context.Context, farm *sim.Farm, host int) {
	w, place := s.workload, s.shape.Hosts[host]
	for i := range w.GuestsOf(host) {
		image, t := w.ImageOf(i), w.Trace(i)
		boot := s.guides[image].opening
		boot.Host, boot.Image, boot.Start, boot.Next = host, 1+image, place.Joins+w.Start(i)+s.Attach, s.guides[image].follow(ctx, t, s.Flush)
		boot.Depth = w.Depth
		s.needed[image].add(t, place.Rack)
		farm.Boot(boot)
	}
}

// lastStart is when the last guest may start.
func (s *storm) lastStart() (last time.Duration) {
	for _, late := range s.Shape.Late {
		last = max(last, late.At)
	}
	return last + s.workload.Spread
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
