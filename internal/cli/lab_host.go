package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"swarmboot/internal/lab/host"
	"swarmboot/internal/lab/probe"
	"swarmboot/internal/lab/record"
	"swarmboot/internal/lab/report"
	"swarmboot/internal/lab/workload"
	"swarmboot/internal/platform/retry"
)

type labHostCommand struct {
	Workload  workload.Spec `embed:""`
	Index     int           `required:"" help:"This host's number, from 0."`
	Start     moment        `required:"" placeholder:"TIME" help:"When the storm starts on every host: Unix seconds, or RFC 3339."`
	Data      string        `required:"" placeholder:"DIR" help:"The node's data folder."`
	Out       string        `required:"" placeholder:"FILE" help:"Where to write this host's record; end it in .json."`
	Name      string        `default:"rc" help:"The name under which the image is published."`
	ImageWait time.Duration `help:"Have each attach wait this long for the image. If its publish begins at --start, the slowest boot is the whole wait."`
	Linger    time.Duration `help:"Go on sampling the node until this long after the start, so that what it sends to later guests counts."`
	Grace     time.Duration `default:"5m" help:"How long past its think time a guest may take."`
	PowerLoss bool          `help:"Forgive losing unflushed writes when the node dies."`
	Journal   string        `placeholder:"DIR" xor:"journal" help:"Note the guests' progress here, so that the same command goes on after a power loss."`
	Local     bool          `xor:"journal" help:"The yardstick: boot from the image itself, with no node and the writes under --data."`
	Bin       string        `placeholder:"FILE" help:"The build whose attach and detach to run (default: this one)."`
}

// moment is a time given as Unix seconds or in RFC 3339.
type moment struct{ at time.Time }

func (m *moment) UnmarshalText(text []byte) error {
	if seconds, err := strconv.ParseFloat(string(text), 64); err == nil {
		m.at = time.UnixMilli(int64(seconds * 1000))
		return nil
	}
	return m.at.UnmarshalText(text)
}

func (c *labHostCommand) Run(e *env) error {
	start := c.Start.at
	if wait := time.Until(start); wait < -c.Grace || wait > 24*time.Hour {
		return fmt.Errorf("--start is %s: want a time in the next 24 hours", start.Format(time.RFC3339))
	}
	w, err := workload.New(c.Workload)
	if err != nil {
		return err
	}
	c.Bin, err = ownBinary(c.Bin)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(c.Out), 0o755); err != nil {
		return err
	}
	if c.Journal != "" {
		c.Journal = filepath.Join(c.Journal, strconv.FormatInt(start.UnixMilli(), 10))
	}
	h, err := host.New(e.ctx, host.Config{
		Workload: w, Index: c.Index, Node: probe.Node{Bin: c.Bin, Data: c.Data, Wait: c.ImageWait}, Name: c.Name, Grace: c.Grace, PowerLoss: c.PowerLoss, Local: c.Local,
		Journals: c.Journal,
	})
	if err != nil {
		return err
	}
	defer h.Close()
	h.Boot(e.ctx, start)
	retry.SleepUntil(e.ctx, start.Add(c.Linger))
	r, detachErr := h.Finish(e.ctx)
	err = errors.Join(record.Save(c.Out, r), detachErr)
	var slowest time.Duration
	for _, g := range r.Guests {
		slowest, err = max(slowest, g.Boot), errors.Join(err, g.Err())
	}
	return errors.Join(err, e.print(r, func(w io.Writer) {
		fmt.Fprintf(w, "slowest boot %.2f s; reads %v; %s from origins\n", slowest.Seconds(), r.Reads.Summary(), report.MB(r.Last().FromOrigins))
	}))
}
