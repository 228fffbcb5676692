package storm

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"time"

	"swarmboot/internal/lab/host"
	"swarmboot/internal/lab/record"
	"swarmboot/internal/lab/rig"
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
	trainOn, trainImage := imageName, s.workload.Image
	if s.Train == "previous" {
		trainOn, trainImage = "previous", training.Image
	}
	if err := s.publish(ctx, trainOn, trainImage); err != nil {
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
	if s.Warm {
		return s.warm(ctx, training, trainOn)
	}
	if training != nil { // so that the origins' counts are the storm's alone
		if err := errors.Join(s.rig.Origins.Stop(), s.rig.Origins.Start()); err != nil {
			return err
		}
	}
	if err := errors.Join(s.release(ctx, trainOn), s.awaitOrigins(ctx)); err != nil || s.ColdJoin {
		return err
	}
	return s.join(ctx, s.rig.Hosts)
}

func (s *storm) publish(ctx context.Context, name, image string) error {
	s.Say("publishing %s", image)
	began := time.Now()
	how := s.rig.Publish
	if s.AtPublish && name == imageName {
		how = s.rig.Upload
	}
	_, err := how(ctx, name, image)
	s.result.Publish = time.Since(began).Seconds()
	return err
}

// release publishes the storm's image, unless training used it, and counts what the storm reads of it.
func (s *storm) release(ctx context.Context, trainedOn string) (err error) {
	if trainedOn != imageName {
		if err := s.publish(ctx, imageName, s.workload.Image); err != nil {
			return err
		}
	}
	s.result.Records.Distinct, err = record.CountDistinct(ctx, s.rig.Origins[0].Data, imageName, s.workload, s.RackSize)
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
	return errors.Join(s.bootUntimed(ctx, training, name), first.Stop(), os.RemoveAll(first[0].Data), os.Mkdir(first[0].Data, 0o700))
}

// warm has every host boot the training image, and then fetch ahead for the storm's.
func (s *storm) warm(ctx context.Context, training *workload.Workload, name string) error {
	if err := s.join(ctx, s.rig.Hosts); err != nil {
		return err
	}
	s.Say("warming every host")
	everywhere := *training
	everywhere.Hosts, everywhere.Guests = s.workload.Hosts, s.workload.Guests
	if err := s.bootUntimed(ctx, &everywhere, name); err != nil {
		return fmt.Errorf("warming: %w", err)
	}
	began := time.Now()
	if err := s.awaitPlacement(ctx); err != nil {
		return err
	}
	s.result.Placing = time.Since(began).Seconds()
	if s.AtPublish {
		return nil
	}
	var fetched, fromOrigins atomic.Int64
	count := func(sign int64) error {
		return s.rig.Hosts.Each(func(m *rig.Machine) error {
			status, err := m.Status(ctx)
			fetched.Add(sign * (status.FromOrigins + status.FromPeers))
			fromOrigins.Add(sign * status.FromOrigins)
			return err
		})
	}
	if err := errors.Join(count(-1), s.release(ctx, name)); err != nil {
		return err
	}
	err := errors.Join(s.rig.Hosts.Each(func(m *rig.Machine) error {
		_, err := m.Run(ctx, "warm", imageName, "--wait")
		return err
	}), s.awaitPlacement(ctx), count(1))
	s.result.Warming, s.result.WarmingFromOrigins = fetched.Load(), fromOrigins.Load()
	return err
}

func (s *storm) awaitPlacement(ctx context.Context) error {
	if !s.Placed {
		return nil
	}
	s.Say("waiting for the hosts to place the image")
	return s.rig.Hosts.Each(func(m *rig.Machine) error {
		for retry.Sleep(ctx, watchInterval) {
			if status, err := m.Status(ctx); err != nil || len(status.Placing) == 0 {
				return err
			}
		}
		return ctx.Err()
	})
}

func (s *storm) bootUntimed(ctx context.Context, w *workload.Workload, name string) error {
	hosts, closeAll, err := s.hosts(ctx, w, name)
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
