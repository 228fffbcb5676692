// Package workload says what each guest of a storm does and when it starts. Guest i's trace is
// a function of the Spec and i alone, so every machine can make its own guests' traces.
package workload

import (
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strings"
	"time"

	"swarmboot/internal/lab/synth"
	"swarmboot/internal/lab/trace"
)

// MaxHosts bounds a workload.
const MaxHosts = 100_000

// Spec is a whole workload. Its tags make it command-line flags too.
type Spec struct {
	Image   string        `json:"image" default:"gen:4GiB" help:"The image: gen:SIZE[,seed=N][,release=N][,patch=N], layout:FILE or a raw file."`
	Traces  string        `json:"traces,omitempty" placeholder:"DIR" help:"Boot these recorded traces, in turn, instead of generated ones."`
	Think   float64       `json:"think_scale" name:"think-scale" default:"1" help:"Multiply think times by this (0.0417 for the recorded boots)."`
	Hosts   int           `json:"hosts" default:"8" help:"Hosts in the farm."`
	Guests  int           `json:"guests" default:"2" help:"Guests on each host."`
	Scale   float64       `json:"scale" default:"1" help:"Size of a generated boot; 1 reads 700 MB and thinks for 3.3 s."`
	Private float64       `json:"private" default:"0.03" help:"Share of a generated boot that it alone reads."`
	Added   float64       `json:"added_private,omitempty" name:"add-private" placeholder:"SHARE" help:"Add this share of reads, at each guest's own random places, to a recorded boot."`
	Seed    uint64        `json:"seed" default:"1" help:"Another seed gives other guests of the same image."`
	Job     uint64        `json:"job" help:"Another job reads other files of the same image."`
	Spread  time.Duration `json:"spread_ns" help:"Spread the guests' starts over this long."`
	Waves   int           `json:"waves" help:"Start in this many waves of hosts, first to last within --spread, instead of at random."`
	Depth   int           `json:"depth" default:"1" help:"Reads in flight for each guest."`

	Images       int `json:"images,omitempty" default:"1" help:"Boot this many generated images. The Nth is 1/N as popular as the first."`
	FewestGuests int `json:"fewest_guests,omitempty" placeholder:"N" help:"Let hosts differ: each has from this many guests to --guests."`
}

// Small is a workload for tests: a 64 MiB image and boots that read 14 MB.
func Small(hosts int) Spec {
	return Spec{Image: "gen:64MiB", Think: 1, Hosts: hosts, Guests: 2, Scale: 0.02, Private: 0.03, Seed: 1, Depth: 1}
}

// Check refuses values that make no sense.
func (s Spec) Check() error {
	switch {
	case s.Hosts < 1 || s.Hosts > MaxHosts || s.Guests < 1 || s.Guests > 256:
		return errors.New("want 1 to 100000 hosts and 1 to 256 guests on each")
	case s.FewestGuests < 0 || s.FewestGuests > s.Guests:
		return errors.New("--fewest-guests must be from 1 to --guests")
	case s.Images < 0 || s.Images > maxImages:
		return fmt.Errorf("want 1 to %d images", maxImages)
	case !(s.Scale > 0 && s.Scale <= 1):
		return errors.New("the scale must be above 0 and at most 1")
	case !(s.Private >= 0 && s.Private <= 1 && s.Added >= 0 && s.Added <= 1):
		return errors.New("the private share must be 0 to 1")
	case s.Added > 0 && s.Traces == "":
		return errors.New("--add-private needs --traces: a generated boot has --private")
	case !(s.Think >= 0 && s.Think <= 1000):
		return errors.New("the think scale must be 0 to 1000")
	case s.Spread < 0 || s.Waves < 0 || s.Waves > 1 && s.Spread == 0:
		return errors.New("waves need a spread, and neither may be negative")
	case s.Depth < 1 || s.Depth > 256:
		return errors.New("the depth must be 1 to 256")
	}
	return nil
}

// Start is when guest i starts, after the storm's own start. It runs on host i / Guests.
func (s Spec) Start(i int) time.Duration {
	if s.Waves > 0 {
		return s.Spread * time.Duration(i/s.Guests%s.Waves) / time.Duration(max(1, s.Waves-1))
	}
	return time.Duration(float64(s.Spread) * float64(synth.Mix(synth.Mix(s.Seed)+uint64(i))) / math.MaxUint64)
}

// Workload is a Spec made ready. It is safe for concurrent use.
type Workload struct {
	Spec
	Source synth.Source // the first image

	others    []*Workload // one for each further image
	recorded  []trace.Trace
	generator *generator  // nil if there are recorded traces
	data      *dataChunks // nil unless reads must be moved onto the image's data
}

// New opens the spec's image and traces.
func New(s Spec) (*Workload, error) {
	source, err := synth.Open(s.Image)
	if err != nil {
		return nil, err
	}
	return On(s, source)
}

// On is New for an image that is already open.
func On(s Spec, source synth.Source) (*Workload, error) {
	if err := s.Check(); err != nil {
		return nil, err
	}
	w := &Workload{Spec: s, Source: source}
	if err := w.addImages(); err != nil {
		return nil, err
	}
	if s.Traces != "" {
		err := w.load()
		if err == nil && s.Added > 0 {
			w.data, err = findData(source)
		}
		return w, err
	}
	files, generated, err := synth.SpecOf(s.Image)
	if err != nil {
		return nil, err
	}
	if !generated {
		w.data, err = findData(source)
		if err != nil {
			return nil, err
		}
		files = w.data.packed()
	}
	w.generator, err = newGenerator(s, files)
	return w, err
}

func (w *Workload) load() error {
	entries, err := os.ReadDir(w.Traces)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if !strings.HasSuffix(strings.TrimSuffix(strings.ToLower(entry.Name()), ".gz"), ".csv") {
			continue
		}
		t, err := trace.Load(filepath.Join(w.Traces, entry.Name()))
		if err != nil {
			return err
		}
		if err := t.Fits(w.Source.Size()); err != nil {
			return fmt.Errorf("trace %s: %w", entry.Name(), err)
		}
		t.ScaleThink(w.Think)
		w.recorded = append(w.recorded, t)
	}
	if len(w.recorded) == 0 {
		return fmt.Errorf("%s holds no .csv or .csv.gz trace", w.Traces)
	}
	return nil
}

// Trace is guest i's boot. Callers must not change it.
func (w *Workload) Trace(i int) trace.Trace {
	if image := w.ImageOf(i); image > 0 {
		return w.others[image-1].Trace(i)
	}
	if w.generator == nil {
		return w.addPrivate(w.recorded[i%len(w.recorded)], i)
	}
	t := w.generator.boot(i)
	t.ScaleThink(w.Think)
	if w.data != nil {
		w.data.place(t)
	}
	return t
}

// Training splits off n boots to train on, as guests 0 to n-1 of the first result. The second is
// the workload without them: recorded traces are held out as long as one is left.
// With several images, train on each of the first result's PerImage.
func (w *Workload) Training(n int) (training, rest *Workload) {
	a, b := *w, *w
	a.Hosts, a.Guests, a.Spread, a.Waves, a.Added, a.FewestGuests, a.others = 1, n, 0, 0, 0, 0, nil
	for _, other := range w.others {
		training, _ := other.Training(n)
		a.others = append(a.others, training)
	}
	if w.generator != nil {
		other := *w.generator
		other.seed = ^other.seed
		a.generator = &other
	} else if n < len(w.recorded) {
		a.recorded, b.recorded = w.recorded[:n], w.recorded[n:]
	}
	return &a, &b
}

// ReadsAs reports whether two specs' guests read the same ranges, whenever they do so.
func (s Spec) ReadsAs(other Spec) bool {
	s.Think, s.Spread, s.Waves, s.Depth = other.Think, other.Spread, other.Waves, other.Depth
	return s == other
}
