package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"swarmboot/internal/lab/guest"
	"swarmboot/internal/lab/latency"
	"swarmboot/internal/lab/report"
	"swarmboot/internal/lab/synth"
	"swarmboot/internal/lab/trace"
)

type replayCommand struct {
	Trace      string        `arg:"" placeholder:"FILE" help:"CSV, gzipped or not, with the header think_us,op,offset,length."`
	URI        string        `arg:"" name:"uri" help:"A fresh disk, as attach prints it: an NBD URI, or the path of a vhost-user socket. The trace's writes overwrite its contents."`
	Image      string        `required:"" help:"What the disk must hold: a raw file, gen:SIZE[,seed=N][,release=N][,patch=N] or layout:FILE."`
	Depth      int           `default:"1" help:"Reads in flight."`
	ThinkScale float64       `default:"1" help:"Multiply think times by this (0.0417 for the recorded boots)."`
	Patience   time.Duration `default:"1m" help:"How long to try to reconnect."`
	// PowerLoss lets a replay go on through a power cut. It is off because a node that only restarts must lose no write. Turn it on
	// if the test cuts the host's power. See journal/overlay.md.
	PowerLoss bool `help:"Forgive losing unflushed writes when the connection breaks."`
}

func (c *replayCommand) Validate() error {
	if c.Depth < 1 || c.Depth > 256 || !(c.ThinkScale >= 0 && c.ThinkScale <= 1000) || c.Patience <= 0 {
		return errors.New("want a depth of 1 to 256, a think scale of 0 to 1000, and some patience")
	}
	return nil
}

func (c *replayCommand) Run(e *env) error {
	t, err := trace.Load(c.Trace)
	if err != nil {
		return err
	}
	image, err := synth.Open(c.Image)
	if err != nil {
		return err
	}
	if err := t.Fits(image.Size()); err != nil {
		return fmt.Errorf("trace %s: %w", c.Trace, err)
	}
	t.ScaleThink(c.ThinkScale)
	dialing, cancel := context.WithTimeout(e.ctx, c.Patience)
	defer cancel()
	client, err := guest.Dial(dialing, c.URI) // a wrong address is an error now, not after all patience
	if err != nil {
		return err
	}
	client.Close()

	r := guest.Boot(e.ctx, guest.Config{
		Image: image, Depth: c.Depth, Timeout: c.Patience, PowerLoss: c.PowerLoss, StopIfWrong: true,
		Attach: func(context.Context) (string, error) { return c.URI, nil },
	}, time.Now(), t)
	result := struct {
		guest.Result
		Reads latency.Summary `json:"reads"`
	}{r, r.Reads.Summary()}
	return errors.Join(r.Err(), e.print(result, func(w io.Writer) {
		fmt.Fprintf(w, "boot   %.2f s, of which %.2f s is think time\n", r.Boot.Seconds(), r.Think.Seconds())
		fmt.Fprintf(w, "reads  %d, %s: %v\n", result.Reads.Count, report.MB(r.BytesRead), result.Reads)
		fmt.Fprintf(w, "check  %d wrong bytes, %d failed requests, %d reconnects\n", r.WrongBytes, r.FailedReads+r.FailedWrites, r.Reconnects)
	}))
}
