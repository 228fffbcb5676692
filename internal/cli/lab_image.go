package cli

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
	"golang.org/x/term"

	"swarmboot/internal/lab/local"
	"swarmboot/internal/lab/synth"
	"swarmboot/internal/lab/workload"
)

type labImageCommand struct {
	Image string `arg:"" help:"gen:SIZE[,seed=N][,release=N][,patch=N] or layout:FILE."`
	Out   string `placeholder:"FILE" help:"A new file to write (default: standard output)."`
}

func (c *labImageCommand) Run(e *env) error {
	if !synth.Generated(c.Image) {
		return fmt.Errorf("%.80q is not a generated image: want gen:SIZE[,seed=N][,release=N][,patch=N] or layout:FILE", c.Image)
	}
	image, err := synth.Open(c.Image)
	if err != nil {
		return err
	}
	if c.Out == "" || c.Out == "-" {
		if term.IsTerminal(int(os.Stdout.Fd())) {
			return errors.New("an image is not for a terminal: give --out, or a pipe")
		}
		_, _ = unix.FcntlInt(os.Stdout.Fd(), unix.F_SETPIPE_SZ, 1<<20) // only faster, and only for a pipe
		return synth.Stream(e.ctx, os.Stdout, image)
	}
	file, err := os.OpenFile(c.Out, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return err
	}
	if err := errors.Join(synth.Stream(e.ctx, file, image), file.Close()); err != nil {
		return errors.Join(err, os.Remove(c.Out))
	}
	return nil
}

type labTraceCommand struct {
	Guest    int           `arg:"" help:"The guest's number, from 0."`
	Workload workload.Spec `embed:""`
}

func (c *labTraceCommand) Run(*env) error {
	if c.Guest < 0 {
		return errors.New("guests are numbered from 0")
	}
	w, err := workload.New(c.Workload)
	if err != nil {
		return err
	}
	return w.Trace(c.Guest).WriteCSV(os.Stdout)
}

type labServeCommand struct {
	Image string `arg:""`
	Dir   string `required:"" placeholder:"DIR"`
}

func (c *labServeCommand) Run(e *env) error {
	image, err := synth.Open(c.Image)
	if err != nil {
		return err
	}
	return local.Serve(e.ctx, image, c.Dir)
}
