package storm

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"swarmboot/internal/lab/host"
	"swarmboot/internal/lab/record"
	"swarmboot/internal/lab/report"
	"swarmboot/internal/lab/rig"
	"swarmboot/internal/lab/workload"
	"swarmboot/internal/platform/retry"
)

// hosts prepares these machines to boot a workload.
func (s *storm) hosts(ctx context.Context, machines rig.Group, w *workload.Workload, name string) (hosts []*host.Host, closeAll func(), err error) {
	hosts = make([]*host.Host, len(machines))
	err = machines.Each(func(m *rig.Machine) (err error) {
		i := slices.Index(s.rig.Hosts, m)
		c := host.Config{Workload: w, Index: i, Node: m.Node, Name: name, Grace: s.Grace, Local: s.Local,
			Interval: time.Duration(w.Hosts) * time.Second / samplesASecond}
		if w == s.workload {
			c.Delay = s.farm.Hosts[i].Joins
		}
		if s.Rival != nil {
			c.Server = s.Rival.Server(m)
		}
		hosts[slices.Index(machines, m)], err = host.New(ctx, c)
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
func (s *storm) measure(ctx context.Context) error {
	faults := s.farm.Faults
	hosts, closeAll, err := s.hosts(ctx, s.rig.Hosts, s.workload, imageName)
	defer closeAll()
	if err != nil {
		return err
	}
	lead := host.Lead
	if s.AtPublish {
		if err := s.publish(ctx, imageName, s.workload); err != nil {
			return err
		}
		lead = shortLead
	}
	s.Say("booting %d guests", s.workload.AllGuests())
	if _, err := s.rig.Crossings(); err != nil {
		return err
	}
	start, originCPU, originWire := time.Now().Add(lead), s.originCPU(), s.originWire()
	faultsDone := make(chan error, 1)
	go func() { faultsDone <- s.applyFaults(ctx, start) }()

	doomed, giveUp := context.WithCancelCause(ctx)
	var awaited, rest sync.WaitGroup
	for i, h := range hosts {
		if faults.LeavesDown(i) {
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
	crossings, err := s.rig.Crossings()
	if err := <-faultsDone; err != nil {
		return fmt.Errorf("applying faults: %w", err)
	}
	if err != nil {
		return err
	}

	options := report.Options{OriginsLost: faults.OriginsLost, Served: s.served(ctx), Classes: s.farm.Classes(), Crossings: crossings}
	for _, m := range s.rig.Origins {
		if usage, err := m.Usage(); err == nil {
			s.result.OriginRSS = max(s.result.OriginRSS, usage.PeakRSS)
		}
	}

	records, problems := make([]record.Host, len(hosts)), make([]error, len(hosts))
	together(hosts, func(i int, h *host.Host) {
		if faults.LeavesDown(i) {
			records[i] = h.Record()
		} else {
			records[i], problems[i] = h.Finish(ctx)
		}
	})
	for i := range s.rig.Hosts {
		if faults.Touches(i) {
			options.Faulted = append(options.Faulted, i)
			for _, g := range records[i].Guests {
				if !g.Finished && !faults.LeavesDown(i) {
					problems = append(problems, fmt.Errorf("host %d came back, but %w", i, g.Err()))
				}
			}
		}
	}
	s.result.Records.Hosts = records
	s.result.Report, err = report.New(s.result.Records, options)
	if err != nil {
		return err
	}
	for _, problem := range append([]error{s.rig.All().Crashes()}, problems...) {
		s.result.Fail(problem)
	}
	return nil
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
