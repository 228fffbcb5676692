// Package storm runs a whole boot storm on one computer.
package storm

import (
	"context"
	"errors"
	"slices"
	"time"

	"swarmboot/internal/lab/record"
	"swarmboot/internal/lab/report"
	"swarmboot/internal/lab/rig"
	"swarmboot/internal/lab/shape"
	"swarmboot/internal/lab/workload"
)

const (
	imageName      = "rc"
	readyLimit     = 5 * time.Minute
	watchInterval  = 250 * time.Millisecond
	shortLead      = 20 * time.Millisecond // for --at-publish, where a longer one would be time to fetch in
	samplesASecond = 400                   // of all nodes together, so that watching a large farm does not load it
)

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
	farm     *shape.Farm
	workload *workload.Workload
	result   Result
}

// Run sets up a farm, boots the workload, and removes the farm. An error means that the storm
// could not be carried out; what went wrong in it is among the report's problems.
func Run(ctx context.Context, c Config, w *workload.Workload) (_ *Result, err error) {
	if c.Origins < 1 || c.RackSize < 1 || c.TrainBoots < 1 || c.Grace <= 0 || !(c.HostMbit >= 0 && c.OriginMbit >= 0) {
		return nil, errors.New("origins, rack size, training boots, grace and link rates must be positive")
	}
	if c.Idle > 0 && (c.Local || c.ColdJoin || len(c.Shape.Late) > 0) {
		return nil, errors.New("--idle needs nodes that run before the storm")
	}
	if c.AtPublish && (!c.Warm || c.Train != "previous") {
		return nil, errors.New("--at-publish needs --warm and --train=previous")
	}
	if c.Local {
		if c.Train == "same" { // the yardstick boots the traces that the farm would
			_, w = w.Training(c.TrainBoots)
		}
		c.Train, c.Shape, c.HostMbit, c.OriginMbit = "none", shape.Spec{}, 0, 0
	}
	if len(c.Shape.Empty) > 0 && !c.Warm {
		return nil, shape.ErrAllEmpty
	}
	if c.Rival != nil && (w.Images > 1 || len(c.Shape.Empty)+len(c.Shape.Late) > 0) {
		return nil, errors.New("a rival takes no --images, --empty or --late")
	}
	if c.ColdJoin {
		c.Shape.Late = slices.Concat([]shape.Late{{Target: "100%"}}, c.Shape.Late)
	}
	s := &storm{Config: c, workload: w, result: Result{Train: c.Train}}
	training, err := s.training()
	if err != nil {
		return nil, err
	}
	config := rig.Config{
		Bin: c.Bin, Hosts: w.Hosts, Origins: c.Origins, RackSize: c.RackSize, Dir: c.Dir, Logs: c.Logs, Tmpfs: c.Tmpfs,
		Namespaces: c.Rival != nil || c.HostMbit+c.OriginMbit > 0 || !c.Shape.IsEven() || slices.ContainsFunc(c.Shape.Faults, shape.Fault.OnNetwork),
		HostMbit:   c.HostMbit, OriginMbit: c.OriginMbit / float64(c.Origins), NodeFlags: c.NodeFlags, OriginFlags: c.OriginFlags,
		Network: c.Shape.Network,
	}
	s.rig, err = rig.New(ctx, config)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, s.rig.Close()) }()
	s.farm, err = c.Shape.Lay(config.Even())
	if err == nil && !c.Local {
		err = s.prepare(ctx, training)
	}
	if err == nil && c.Idle > 0 {
		s.result.Idle, err = s.idle(ctx)
	}
	if err == nil {
		err = s.measure(ctx)
	}
	if ctx.Err() != nil {
		return nil, errors.New("interrupted")
	}
	return &s.result, err
}
