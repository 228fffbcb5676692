package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"time"

	"swarmboot/internal/disk/nbd"
	"swarmboot/internal/lab/host"
	"swarmboot/internal/lab/probe"
	"swarmboot/internal/lab/rig"
	"swarmboot/internal/lab/synth"
	"swarmboot/internal/lab/workload"
	"swarmboot/internal/platform/retry"
)

const readyLimit = 5 * time.Minute

// swarm runs a seed on each origin, and nbdkit with the plugin on each host.
type swarm struct {
	programs string // a folder
	settings map[string]int
}

// Prepare counts as publishing all that needs the new image: carrying the profile over, making the torrent, and starting the seeds.
func (s *swarm) Prepare(ctx context.Context, r *rig.Rig, w, training *workload.Workload) (time.Duration, error) {
	if synth.Generated(w.Image) {
		return 0, errors.New(`the seeds need an image file: write one with "swarmboot lab image"`)
	}
	known, err := learn(training, w.Image)
	if err != nil {
		return 0, err
	}
	began := time.Now()
	torrent, profile := filepath.Join(r.Dir, "torrent"), filepath.Join(r.Dir, "profile")
	if err := s.publish(ctx, known, w, torrent, profile); err != nil {
		return 0, err
	}
	for _, m := range r.Origins {
		m.Daemon = s.withOptions(m, torrent, s.program("seed"), "image="+w.Image)
	}
	if err := start(ctx, r.Origins); err != nil {
		return 0, err
	}
	took := time.Since(began)

	dials, links := drawPeers(r, s.settings["peers"])
	for _, m := range r.Hosts {
		m.Daemon = s.withOptions(m, torrent, "sh", "-c", `rm -f "$0" && exec nbdkit --unix "$0" "$@"`, server{m}.socket(), // a kill leaves the socket
			"--foreground", "--threads=1", s.program("plugin"), "data="+m.Data, "profile="+profile,
			"dial="+strings.Join(dials[m], ","), fmt.Sprint("links=", links[m]), fmt.Sprint("origins=", len(r.Origins)))
	}
	return took, start(ctx, r.Hosts)
}

// publish makes the torrent, and lists the pieces to prefetch, one a line.
func (s *swarm) publish(ctx context.Context, known *profile, w *workload.Workload, torrent, list string) error {
	pieceBytes := int64(s.settings["piece_kib"]) << 10
	pieces, err := known.order(w.Source, pieceBytes)
	if err != nil {
		return err
	}
	var text []byte
	for _, piece := range pieces {
		text = fmt.Appendln(text, piece)
	}
	_, err = probe.Output(probe.Command(ctx, s.program("maketorrent"), w.Image, fmt.Sprint(pieceBytes), torrent))
	return errors.Join(err, os.WriteFile(list, text, 0o644))
}

func (s *swarm) program(name string) string { return filepath.Join(s.programs, name) }

// withOptions adds to a command what seeds and hosts both take.
func (s *swarm) withOptions(m *rig.Machine, torrent string, argv ...string) []string {
	for name, value := range s.settings {
		argv = append(argv, fmt.Sprint(name, "=", value))
	}
	return append(argv, "torrent="+torrent, "ip="+ip(m), "ready="+readyFile(m))
}

func ip(m *rig.Machine) string {
	address, _, _ := strings.Cut(m.Addr, ":")
	return address
}

func readyFile(m *rig.Machine) string { return filepath.Join(m.Data, "ready") }

// start returns once each machine seeds, or has all its links.
func start(ctx context.Context, machines rig.Group) error {
	ctx, cancel := context.WithTimeout(ctx, readyLimit)
	defer cancel()
	if err := machines.Start(); err != nil {
		return err
	}
	err := machines.Each(func(m *rig.Machine) error {
		for retry.Sleep(ctx, 20*time.Millisecond) {
			if _, err := os.Stat(readyFile(m)); err == nil || m.PID() == 0 {
				return nil
			}
		}
		return fmt.Errorf("it never became ready: %w", ctx.Err())
	})
	return errors.Join(machines.Crashes(), err)
}

// drawPeers links every host to the origins, and at random to about that many hosts.
// It returns whom each host dials, and how many links it ends up with.
func drawPeers(r *rig.Rig, peers int) (dials map[*rig.Machine][]string, links map[*rig.Machine]int) {
	dials, links = map[*rig.Machine][]string{}, map[*rig.Machine]int{}
	link := func(from, to *rig.Machine) {
		dials[from], links[from], links[to] = append(dials[from], ip(to)), links[from]+1, links[to]+1
	}
	random := rand.New(rand.NewPCG(1, 2))
	for i, m := range r.Hosts {
		for _, origin := range r.Origins {
			link(m, origin)
		}
		for _, other := range r.Hosts[:i] {
			switch {
			case random.IntN(len(r.Hosts)-1) >= peers:
			case random.IntN(2) == 0:
				link(other, m)
			default:
				link(m, other)
			}
		}
	}
	return dials, links
}

func (*swarm) Server(m *rig.Machine) host.Server { return server{m} }

// server is a host's nbdkit, in which every export name is a disk. Attaching therefore costs nothing.
type server struct{ machine *rig.Machine }

func (s server) socket() string { return filepath.Join(s.machine.Data, "nbd") }

func (s server) Attach(_ context.Context, _, vm string) (string, error) {
	return nbd.URI(vm, s.socket()), nil
}

func (server) Detach(context.Context, string) error { return nil }

func (s server) Read(context.Context) (probe.Reading, error) {
	return probe.ReadProcesses(s.machine.PID())
}
