// Package demo is a storm small enough for a laptop, that needs no root and no set-up.
package demo

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"swarmboot/internal/image/source"
	"swarmboot/internal/lab/storm"
	"swarmboot/internal/lab/synth"
	"swarmboot/internal/lab/workload"
)

// Config describes a demo.
type Config struct {
	Image string // a raw or qcow2 file, or a generated image
	Hosts int
	Bin   string
	Say   func(format string, args ...any)
	Watch func(storm.Progress)
}

// Run boots two guests on each host, after one boot to learn from. A boot is a fifth of a real
// one, or less if the image is small.
func Run(ctx context.Context, c Config) (*storm.Result, error) {
	image, err := open(ctx, &c.Image)
	if err != nil {
		return nil, err
	}
	spec := workload.Spec{Image: c.Image, Think: 1, Hosts: c.Hosts, Guests: 2, Scale: 0.2, Private: 0.03, Seed: 1, Depth: 1}
	w, err := workload.On(spec, image)
	for small := (workload.TooSmallError{}); errors.As(err, &small); w, err = workload.On(spec, image) {
		spec.Scale = small.Scale
	}
	if err != nil {
		return nil, err
	}
	return storm.Run(ctx, storm.Config{
		Train: "same", TrainBoots: 1, Origins: 2, RackSize: 20, Grace: 2 * time.Minute, Bin: c.Bin, Say: c.Say, Watch: c.Watch,
	}, w)
}

// open returns the image as a guest sees it, and makes a file's path absolute.
func open(ctx context.Context, ref *string) (_ synth.Source, err error) {
	if synth.Generated(*ref) {
		return synth.Open(*ref)
	}
	*ref, err = filepath.Abs(*ref)
	if err != nil {
		return nil, err
	}
	if info, err := os.Stat(*ref); err == nil && !info.Mode().IsRegular() {
		return nil, fmt.Errorf("%s is not a file", *ref)
	}
	disk, err := source.OpenDisk(ctx, source.Options{Path: *ref})
	if err != nil {
		return nil, fmt.Errorf("a plain publish refuses this image: %w", err)
	}
	return disk, nil
}
