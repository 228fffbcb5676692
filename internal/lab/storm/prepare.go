package storm

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"swarmboot/internal/lab/host"
	"swarmboot/internal/lab/record"
	"swarmboot/internal/lab/rig"
	"swarmboot/internal/lab/shape"
	"swarmboot/internal/lab/synth"
	"swarmboot/internal/lab/workload"
	"swarmboot/internal/platform/retry"
)

// training returns the boots that come before the storm, or nil. It may hold traces out of the storm.
func (s *storm) training() (training *workload.Workload, err error) {
	spec := s.workload.Spec
	switch s.Train {
	case "none":
		if s.Warm {
			err = errors.New("--warm needs training boots")
		}
		return nil, err
	case "same":
		training, s.workload = s.workload.Training(s.TrainBoots)
		return training, nil
	case "stale":
		spec.Job++
	default:
		spec.Image = s.PreviousImage
		if spec.Image == "" {
			image, _, _ := synth.SpecOf(s.workload.Image)
			image.Release--
			if image.Release < 1 {
				return nil, errors.New("--train=previous needs --previous-image, or a generated image with release=2 or later")
			}
			spec.Image = image.String()
		}
	}
	if spec.Traces != "" && s.PreviousTraces == "" {
		return nil, fmt.Errorf("--train=%s with --traces needs --previous-traces", s.Train)
	}
	spec.Traces = cmp.Or(s.PreviousTraces, spec.Traces)
	training, err = workload.New(spec)
	if err != nil {
		return nil, err
	}
	training, _ = training.Training(s.TrainBoots)
	return training, nil
}

// prepare brings the farm to the moment before the storm.
func (s *storm) prepare(ctx context.Context, training *workload.Workload) error {
	if s.Rival != nil {
		took, err := s.Rival.Prepare(ctx, s.rig, s.workload, training)
		s.result.Publish = took.Seconds()
		return err
	}
	trainOn, trainImages := imageName, s.workload
	if s.Train == "previous" {
		trainOn, trainImages = "previous", training
	}
	if err := s.publish(ctx, trainOn, trainImages); err != nil {
		return err
	}
	if err := s.rig.Origins.Start(); err != nil {
		return err
	}
	if training != nil {
		if err := s.train(ctx, training, trainOn); err != nil {
			return fmt.Errorf("training: %w", err)
		}
	}
	punctual := s.hostsWhere(func(m shape.Machine) bool { return !m.Late })
	if s.Warm {
		if err := s.warm(ctx, training, trainOn); err != nil || len(s.Shape.Empty) == 0 {
			return err
		}
		return s.join(ctx, punctual)
	}
	if training != nil { // so that the origins' counts are the storm's alone
		if err := errors.Join(s.rig.Origins.Stop(), s.rig.Origins.Start()); err != nil {
			return err
		}
	}
	if err := errors.Join(s.release(ctx, trainOn), s.awaitOrigins(ctx)); err != nil {
		return err
	}
	return s.join(ctx, punctual)
}

func (s *storm) hostsWhere(chosen func(shape.Machine) bool) (hosts rig.Group) {
	for i, m := range s.rig.Hosts {
		if chosen(s.farm.Hosts[i]) {
			hosts = append(hosts, m)
		}
	}
	return hosts
}

func (s *storm) publish(ctx context.Context, name string, w *workload.Workload) error {
	began := time.Now()
	how := s.rig.Publish
	if s.AtPublish && name == imageName {
		how = s.rig.Upload
	}
	for number, one := range w.PerImage() {
		s.Say("publishing %s", one.Image)
		if _, err := how(ctx, workload.ImageName(name, number), one.Image); err != nil {
			return err
		}
	}
	s.result.Publish = time.Since(began).Seconds()
	return nil
}

// release publishes the storm's image, unless training used it, and counts what the storm reads of it.
func (s *storm) release(ctx context.Context, trainedOn string) (err error) {
	if trainedOn != imageName {
		if err := s.publish(ctx, imageName, s.workload); err != nil {
			return err
		}
	}
	s.result.Records.Distinct, err = record.CountDistinct(ctx, s.rig.Origins[0].Data, imageName, s.workload, func(host int) int { return s.farm.Hosts[host].Rack })
	return err
}

func (s *storm) join(ctx context.Context, hosts rig.Group) error {
	if len(hosts) > 1 {
		s.Say("starting %d nodes", len(hosts))
	}
	ctx, cancel := context.WithTimeout(ctx, readyLimit)
	defer cancel()
	began := time.Now()
	if err := hosts.Start(); err != nil {
		return err
	}
	err := hosts.Await(ctx, len(hosts))
	s.result.Join = time.Since(began).Seconds()
	return errors.Join(err, s.rig.Origins.Crashes())
}

// train boots on the first host alone, and leaves that host as it was.
func (s *storm) train(ctx context.Context, training *workload.Workload, name string) error {
	first := s.rig.Hosts[:1]
	if err := s.join(ctx, first); err != nil {
		return err
	}
	s.Say("training: %d boot(s) on one host, which is then emptied", training.Guests)
	for number, one := range training.PerImage() {
		if err := s.bootUntimed(ctx, first, one, workload.ImageName(name, number)); err != nil {
			return err
		}
	}
	return errors.Join(first.Stop(), os.RemoveAll(first[0].Data), os.Mkdir(first[0].Data, 0o700))
}

// warm has every host but the empty ones boot the training image, and then fetch ahead for the storm's.
func (s *storm) warm(ctx context.Context, training *workload.Workload, name string) error {
	hosts := s.hostsWhere(func(m shape.Machine) bool { return !m.Empty })
	if err := s.join(ctx, hosts); err != nil {
		return err
	}
	s.Say("warming %d hosts", len(hosts))
	everywhere := *training
	everywhere.Hosts, everywhere.Guests, everywhere.FewestGuests = s.workload.Hosts, s.workload.Guests, s.workload.FewestGuests
	if err := s.bootUntimed(ctx, hosts, &everywhere, name); err != nil {
		return fmt.Errorf("warming: %w", err)
	}
	began := time.Now()
	if err := s.awaitPlacement(ctx, hosts); err != nil {
		return err
	}
	s.result.Placing = time.Since(began).Seconds()
	if s.AtPublish {
		return nil
	}
	var fetched, fromOrigins atomic.Int64
	count := func(sign int64) error {
		return hosts.Each(func(m *rig.Machine) error {
			status, err := m.Status(ctx)
			fetched.Add(sign * (status.FromOrigins + status.FromPeers))
			fromOrigins.Add(sign * status.FromOrigins)
			return err
		})
	}
	if err := errors.Join(count(-1), s.release(ctx, name)); err != nil {
		return err
	}
	err := errors.Join(hosts.Each(func(m *rig.Machine) error {
		for _, image := range s.workload.ImagesOn(slices.Index(s.rig.Hosts, m)) {
			if _, err := m.Run(ctx, "warm", workload.ImageName(imageName, image), "--wait"); err != nil {
				return err
			}
		}
		return nil
	}), s.awaitPlacement(ctx, hosts), count(1))
	s.result.Warming, s.result.WarmingFromOrigins = fetched.Load(), fromOrigins.Load()
	return err
}

func (s *storm) awaitPlacement(ctx context.Context, hosts rig.Group) error {
	if !s.Placed {
		return nil
	}
	s.Say("waiting for the hosts to place the image")
	return hosts.Each(func(m *rig.Machine) error {
		for retry.Sleep(ctx, watchInterval) {
			if status, err := m.Status(ctx); err != nil || len(status.Placing) == 0 {
				return err
			}
		}
		return ctx.Err()
	})
}

func (s *storm) bootUntimed(ctx context.Context, machines rig.Group, w *workload.Workload, name string) error {
	hosts, closeAll, err := s.hosts(ctx, machines, w, name)
	defer closeAll()
	if err != nil {
		return err
	}
	errs := make([]error, len(hosts))
	together(hosts, func(i int, h *host.Host) {
		h.Boot(ctx, time.Now())
		r, err := h.Finish(ctx)
		for _, g := range r.Guests {
			err = cmp.Or(g.Err(), err)
		}
		errs[i] = err
	})
	return cmp.Or(errs...)
}
