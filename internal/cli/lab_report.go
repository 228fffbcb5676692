package cli

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"

	"swarmboot/internal/lab/record"
	"swarmboot/internal/lab/report"
	"swarmboot/internal/lab/shape"
	"swarmboot/internal/lab/workload"
	"swarmboot/internal/origin/pieceserver"
)

type labReportCommand struct {
	Dirs        []string `arg:"" name:"dir" placeholder:"DIR" help:"Folders that hold one storm's records, at any depth, or the records themselves."`
	Faulted     []string `placeholder:"N[-M]" help:"Hosts to report apart, such as 3,40-59."`
	OriginsLost bool     `help:"At some time no origin was there, so reads may take over 2 s."`
	Farm        string   `placeholder:"FILE" help:"What \"swarmboot farm --json\" printed after the storm, for the origins' own counts."`
	Chart       string   `placeholder:"FILE" help:"Draw boots and traffic over time, as SVG."`
}

func (c *labReportCommand) Run(e *env) error {
	set, err := record.Load(c.Dirs...)
	if err != nil {
		return err
	}
	options := report.Options{OriginsLost: c.OriginsLost}
	if c.Farm != "" {
		options.Served, err = servedIn(c.Farm)
		if err != nil {
			return fmt.Errorf("--farm: %w", err)
		}
	}
	for _, text := range c.Faulted {
		first, last, err := shape.ParseRange(text, workload.MaxHosts)
		if err != nil {
			return fmt.Errorf("--faulted: %w", err)
		}
		for host := first; host <= last; host++ {
			options.Faulted = append(options.Faulted, host)
		}
	}
	r, err := report.New(set, options)
	if err != nil {
		return err
	}
	if c.Chart != "" {
		err = saveChart(c.Chart, r)
	}
	return errors.Join(err, e.verdict(r, r, r.WriteText))
}

func servedIn(path string) ([]pieceserver.Stats, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return report.ParseServed(data)
}

func saveChart(path string, r *report.Report) error {
	var svg bytes.Buffer
	return errors.Join(r.WriteChart(&svg), os.WriteFile(path, svg.Bytes(), 0o644))
}

// verdict prints a storm's result. If the storm failed, so does the command, with the summary as its last words.
func (e *env) verdict(result any, r *report.Report, text func(io.Writer)) error {
	if err := e.print(result, text); err != nil || r.Passed() {
		return err
	}
	return errors.New(r.Summary())
}

type labDistinctCommand struct {
	Workload workload.Spec `embed:""`
	Store    string        `required:"" placeholder:"DIR" help:"A store that holds the image."`
	Name     string        `default:"rc" help:"The name under which the image is published."`
	RackSize int           `default:"20" help:"Hosts in a rack: host N is in rack N divided by this."`
	Out      string        `placeholder:"FILE" help:"Write a record for the report; end it in .json."`
}

func (c *labDistinctCommand) Run(e *env) error {
	w, err := workload.New(c.Workload)
	if err != nil {
		return err
	}
	if c.RackSize < 1 {
		return fmt.Errorf("a rack cannot have %d hosts", c.RackSize)
	}
	d, err := record.CountDistinct(e.ctx, c.Store, c.Name, w, func(host int) int { return host / c.RackSize })
	if err == nil && c.Out != "" {
		err = record.Save(c.Out, d)
	}
	if err != nil {
		return err
	}
	return e.print(d, func(w io.Writer) {
		fmt.Fprintf(w, "%s in the farm; %s, counted rack by rack\n", report.MB(d.Farm), report.MB(d.Racks))
	})
}
