// Package storm runs a whole boot storm on one computer.
package storm

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"swarmboot/internal/lab/host"
	"swarmboot/internal/lab/probe"
	"swarmboot/internal/lab/record"
	"swarmboot/internal/lab/report"
	"swarmboot/internal/lab/rig"
	"swarmboot/internal/lab/workload"
	"swarmboot/internal/platform/retry"
)

const (
	imageName      = "rc"
	readyLimit     = 5 * time.Minute
	watchInterval  = 250 * time.Millisecond
	shortLead      = 20 * time.Millisecond // for --at-publish, where a longer one would be time to fetch in
	samplesASecond = 400                   // of all nodes together, so that watching a large farm does not load it
)

// Config describes a storm. Its tags make it command-line flags too.
type Config struct {
	Train          string `enum:"same,previous,stale,none" default:"same" help:"What booted before: this image, the previous release, this image under another job, or nothing (${enum})."`
	TrainBoots     int    `default:"3" help:"How many boots came before."`
	PreviousImage  string `placeholder:"IMAGE" help:"For --train=previous (default: a generated image's release before)."`
	PreviousTraces string `placeholder:"DIR" help:"With --traces: the boots for --train=previous or stale."`
	Warm           bool   `xor:"hosts" help:"Every host boots the training image first, and warms this one."`
	Placed         bool   `help:"With --warm: wait until the racks hold each release."`
	AtPublish      bool   `help:"With --warm and --train=previous: publish to the running origins, and start the guests as that ends."`
	ColdJoin       bool   `xor:"hosts" help:"Start the nodes at the same moment as their guests."`
	Local          bool   `xor:"hosts" help:"The yardstick: no farm, and every guest boots from the image itself."`

	Origins    int     `default:"2" help:"Origins in the farm."`
	RackSize   int     `default:"20" help:"Hosts in a rack."`
	HostMbit   float64 `placeholder:"MBIT" help:"Each host's link rate. Rates and network faults need root."`
	OriginMbit float64 `placeholder:"MBIT" help:"The origins' link rates together."`
	Faults     []Fault `name:"fault" placeholder:"AT:ACTION:TARGET" help:"Such as 1s:pause:10%,16s:resume:10% or 2s:slow=2:host3."`

	Bin         string        `placeholder:"FILE" help:"The build to run (default: this one)."`
	NodeFlags   []string      `name:"node-flag" sep:"none" placeholder:"FLAG" help:"Pass this to every node, as in --node-flag=--cache-size=1GiB."`
	OriginFlags []string      `name:"origin-flag" sep:"none" placeholder:"FLAG" help:"Pass this to every origin."`
	Dir         string        `placeholder:"DIR" help:"Where to make the farm's temporary folder. Keep it short."`
	Tmpfs       bool          `help:"Keep the hosts' data in memory (needs root)."`
	Idle        time.Duration `placeholder:"DURATION" help:"Before the storm, watch the joined nodes do nothing for this long."`
	Grace       time.Duration `default:"5m" help:"How long past its think time a guest may take."`

	Rival Rival                            `kong:"-"` // if set, it runs in Swarmboot's place
	Logs  string                           `kong:"-"` // keeps the daemons' logs, if set
	Say   func(format string, args ...any) `kong:"-"` // announces each stage
	Watch func(Progress)                   `kong:"-"` // if set, called a few times a second while guests boot
}

// Rival is another system, to be measured with the same guests and network. bench/libtorrent is one.
type Rival interface {
	// Prepare brings the rig to the moment before the storm, and returns how long publishing took. training may be nil.
	Prepare(ctx context.Context, r *rig.Rig, storm, training *workload.Workload) (time.Duration, error)
	Server(*rig.Machine) host.Server
}

// Progress is a storm so far.
type Progress struct {
	Elapsed       time.Duration
	Read, Planned int64 // bytes
	probe.Counters
}

// Result is a finished storm.
type Result struct {
	*report.Report
	Train              string  `json:"train"`
	Publish            float64 `json:"publish_s"`
	Join               float64 `json:"join_s"`       // from starting the nodes until each knew all the others
	Warming            int64   `json:"warmed_bytes"` // fetched by warm hosts between the publish and the start
	WarmingFromOrigins int64   `json:"warmed_from_origins"`
	Placing            float64 `json:"placing_s"`         // from the end of the hosts' first boots until that image was placed
	OriginCPU          float64 `json:"origin_cpu_s"`      // of those that still run, since the start or their restart
	OriginWire         int64   `json:"origin_wire_bytes"` // sent on their links since the start, by the kernel's count; 0 on loopback
	OriginRSS          int64   `json:"origin_peak_rss"`
	Idle               *Idle   `json:"idle,omitempty"`

	Records record.Set `json:"-"`
}

type storm struct {
	Config
	rig      *rig.Rig
	workload *workload.Workload
	result   Result
}

// Run sets up a farm, boots the workload, and removes the farm. An error means that the storm
// could not be carried out; what went wrong in it is among the report's problems.
func Run(ctx context.Context, c Config, w *workload.Workload) (_ *Result, err error) {
	if c.Origins < 1 || c.RackSize < 1 || c.TrainBoots < 1 || c.Grace <= 0 || !(c.HostMbit >= 0 && c.OriginMbit >= 0) {
		return nil, errors.New("origins, rack size, training boots, grace and link rates must be positive")
	}
	if c.Idle > 0 && (c.Local || c.ColdJoin) {
		return nil, errors.New("--idle needs nodes that run before the storm")
	}
	if c.AtPublish && (!c.Warm || c.Train != "previous") {
		return nil, errors.New("--at-publish needs --warm and --train=previous")
	}
	if c.Local {
		if c.Train == "same" { // the yardstick boots the traces that the farm would
			_, w = w.Training(c.TrainBoots)
		}
		c.Train, c.Faults, c.HostMbit, c.OriginMbit = "none", nil, 0, 0
	}
	s := &storm{Config: c, workload: w, result: Result{Train: c.Train}}
	training, err := s.training()
	if err != nil {
		return nil, err
	}
	s.rig, err = rig.New(ctx, rig.Config{
		Bin: c.Bin, Hosts: w.Hosts, Origins: c.Origins, RackSize: c.RackSize, Dir: c.Dir, Logs: c.Logs, Tmpfs: c.Tmpfs,
		Namespaces: c.Rival != nil || c.HostMbit+c.OriginMbit > 0 || slices.ContainsFunc(c.Faults, func(f Fault) bool { return actions[f.Action].network }),
		HostMbit:   c.HostMbit, OriginMbit: c.OriginMbit / float64(c.Origins), NodeFlags: c.NodeFlags, OriginFlags: c.OriginFlags,
	})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, s.rig.Close()) }()
	faults, err := newSchedule(s.rig, c)
	if err == nil && !c.Local {
		err = s.prepare(ctx, training)
	}
	if err == nil && c.Idle > 0 {
		s.result.Idle, err = s.idle(ctx)
	}
	if err == nil {
		err = s.measure(ctx, faults)
	}
	if ctx.Err() != nil {
		return nil, errors.New("interrupted")
	}
	return &s.result, err
}

// hosts prepares the first hosts of the rig to boot a workload.
func (s *storm) hosts(ctx context.Context, w *workload.Workload, name string) (hosts []*host.Host, closeAll func(), err error) {
	hosts = make([]*host.Host, w.Hosts)
	err = s.rig.Hosts[:w.Hosts].Each(func(m *rig.Machine) (err error) {
		i := slices.Index(s.rig.Hosts, m)
		c := host.Config{Workload: w, Index: i, Node: m.Node, Name: name, Grace: s.Grace, Local: s.Local,
			Interval: time.Duration(w.Hosts) * time.Second / samplesASecond}
		if s.Rival != nil {
			c.Server = s.Rival.Server(m)
		}
		hosts[i], err = host.New(ctx, c)
		return err
	})
	return hosts, func() {
		for _, h := range hosts {
			if h != nil {
				h.Close()
			}
		}
	}, err
}

// together runs do for every host at once.
func together(hosts []*host.Host, do func(int, *host.Host)) {
	var all sync.WaitGroup
	for i, h := range hosts {
		all.Go(func() { do(i, h) })
	}
	all.Wait()
}

// measure is the timed part. It does not wait for guests whose host the faults leave down.
func (s *storm) measure(ctx context.Context, faults *schedule) error {
	hosts, closeAll, err := s.hosts(ctx, s.workload, imageName)
	defer closeAll()
	if err != nil {
		return err
	}
	lead := host.Lead
	if s.AtPublish {
		if err := s.publish(ctx, imageName, s.workload.Image); err != nil {
			return err
		}
		lead = shortLead
	}
	s.Say("booting %d guests", s.workload.Hosts*s.workload.Guests)
	start, originCPU, originWire := time.Now().Add(lead), s.originCPU(), s.originWire()
	if s.ColdJoin {
		faults.faults = slices.Insert(faults.faults, 0, Fault{Action: "restart"})
		faults.targets = slices.Insert(faults.targets, 0, s.rig.Hosts)
	}
	faultsDone := make(chan error, 1)
	go func() { faultsDone <- faults.run(ctx, start) }()

	leftDown := func(i int) bool { return faults.state[s.rig.Hosts[i]] != 0 }
	doomed, giveUp := context.WithCancelCause(ctx)
	var awaited, rest sync.WaitGroup
	for i, h := range hosts {
		if leftDown(i) {
			rest.Go(func() { h.Boot(doomed, start) })
		} else {
			awaited.Go(func() { h.Boot(ctx, start) })
		}
	}
	rest.Go(func() { s.watch(doomed, start, hosts) })
	awaited.Wait()
	giveUp(errors.New("its host was left down"))
	rest.Wait()
	together(hosts, func(_ int, h *host.Host) { h.StopWatching() })
	for m, cpu := range s.originCPU() {
		s.result.OriginCPU += cpu - originCPU[m]
	}
	for m, sent := range s.originWire() {
		s.result.OriginWire += sent - originWire[m]
	}
	if err := <-faultsDone; err != nil {
		return fmt.Errorf("applying faults: %w", err)
	}

	options := report.Options{OriginsLost: faults.originsLost, Served: s.served(ctx, faults)}
	for _, m := range s.rig.Origins {
		if usage, err := m.Usage(); err == nil {
			s.result.OriginRSS = max(s.result.OriginRSS, usage.PeakRSS)
		}
	}

	records, problems := make([]record.Host, len(hosts)), make([]error, len(hosts))
	together(hosts, func(i int, h *host.Host) {
		if leftDown(i) {
			records[i] = h.Record()
		} else {
			records[i], problems[i] = h.Finish(ctx)
		}
	})
	for i, m := range s.rig.Hosts {
		if _, faulted := faults.state[m]; faulted {
			options.Faulted = append(options.Faulted, i)
			for _, g := range records[i].Guests {
				if !g.Finished && !leftDown(i) {
					problems = append(problems, fmt.Errorf("host %d came back, but %w", i, g.Err()))
				}
			}
		}
	}
	s.result.Records.Hosts = records
	if s.result.Report, err = report.New(s.result.Records, options); err != nil {
		return err
	}
	for _, problem := range append([]error{s.rig.All().Crashes()}, problems...) {
		s.result.Fail(problem)
	}
	return nil
}

// originCPU is the running origins' CPU time, by process.
func (s *storm) originCPU() map[int]float64 {
	cpu := map[int]float64{}
	for _, m := range s.rig.Origins {
		if usage, err := m.Usage(); err == nil {
			cpu[m.PID()] = usage.CPU
		}
	}
	return cpu
}

// originWire is what the running origins' links have sent.
func (s *storm) originWire() map[*rig.Machine]int64 {
	wire := map[*rig.Machine]int64{}
	for _, m := range s.rig.Origins {
		if sent, err := m.Sent(); err == nil {
			wire[m] = sent
		}
	}
	return wire
}

func (s *storm) watch(ctx context.Context, start time.Time, hosts []*host.Host) {
	for alive := s.Watch != nil; alive; {
		alive = retry.Sleep(ctx, watchInterval)
		p := Progress{Elapsed: max(0, time.Since(start))}
		for _, h := range hosts {
			read, planned, moved := h.Progress()
			p.Read, p.Planned, p.Counters = p.Read+read, p.Planned+planned, p.Plus(1, moved)
		}
		s.Watch(p)
	}
}
