package cli

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"

	"swarmboot/internal/lab/record"
	"swarmboot/internal/lab/report"
	"swarmboot/internal/lab/storm"
	"swarmboot/internal/lab/workload"
)

type labStormCommand struct {
	Workload workload.Spec `embed:""`
	Storm    storm.Config  `embed:""`
	Out      string        `placeholder:"DIR" help:"Keep result.json, chart.svg, the hosts' records and the daemons' logs here."`
}

func (c *labStormCommand) Run(e *env) error {
	w, err := workload.New(c.Workload)
	if err != nil {
		return err
	}
	c.Storm.Bin, err = ownBinary(c.Storm.Bin)
	if err != nil {
		return err
	}
	c.Storm.Say = say
	if c.Out != "" {
		c.Storm.Logs = filepath.Join(c.Out, "logs")
	}
	ctx, stop := outliveTerminal(e.ctx)
	defer stop()
	result, err := storm.Run(ctx, c.Storm, w)
	if err != nil {
		return err
	}
	if c.Out != "" {
		err = errors.Join(record.Save(filepath.Join(c.Out, "result.json"), result), saveChart(filepath.Join(c.Out, "chart.svg"), result.Report),
			record.Save(filepath.Join(c.Out, "distinct.json"), result.Records.Distinct))
		for _, h := range result.Records.Hosts {
			err = errors.Join(err, record.Save(filepath.Join(c.Out, fmt.Sprintf("host%d.json", h.Index)), h))
		}
	}
	return errors.Join(err, e.verdict(result, result.Report, func(w io.Writer) {
		if !result.Local {
			fmt.Fprintf(w, "set-up: publish %.1f s, join %.1f s, %s fetched in warming; the origins then used %.2f CPU-seconds, and each at most %s\n",
				result.Publish, result.Join, report.MB(result.Warming), result.OriginCPU, report.MB(result.OriginRSS))
		}
		if result.Idle != nil {
			fmt.Fprintln(w, "idle:", result.Idle)
		}
		result.WriteText(w)
	}))
}
