package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"golang.org/x/term"

	"swarmboot/internal/lab/demo"
	"swarmboot/internal/lab/report"
	"swarmboot/internal/lab/storm"
)

type demoCommand struct {
	Image string `arg:"" optional:"" default:"gen:512MiB" help:"A raw or qcow2 file, which is only read (default: a generated image)."`
	Hosts int    `default:"8" help:"Hosts in the farm. Each boots two guests."`
}

func (c *demoCommand) Run(e *env) error {
	bin, err := ownBinary("")
	if err != nil {
		return err
	}
	say("A farm of 2 origins and %d hosts, each a process of its own. Ctrl-C stops it and cleans up.", c.Hosts)
	ctx, stop := outliveTerminal(e.ctx)
	defer stop()
	watch, endLine := stormProgress()
	result, err := demo.Run(ctx, demo.Config{Image: c.Image, Hosts: c.Hosts, Bin: bin, Say: say, Watch: watch})
	endLine()
	if err != nil {
		return err
	}
	err = e.print(result, func(w io.Writer) {
		g := result.Guests
		fmt.Fprintf(w, "\n%d of %d guests booted. They read %s, and every byte was checked: %d wrong.\n\n",
			g.Count-g.Unfinished, g.Count, report.MB(g.BytesRead), g.WrongBytes)
		fmt.Fprintf(w, "  slowest boot  %.2f s (median %.2f s; a guest thinks for %.2f s of that)\n", g.Boot.Max, g.Boot.Median, g.Think.Median)
		fmt.Fprintf(w, "  reads         %v\n", g.Reads)
		fmt.Fprintf(w, "  from origins  %s, compressed; one copy of what the guests read is %s\n", report.MB(result.FromOrigins), report.MB(result.Distinct))
		fmt.Fprintf(w, "  from peers    %s\n", report.MB(result.FromPeers))
	})
	if !result.Passed() {
		return errors.New(strings.Join(result.Problems, "\n"))
	}
	return err
}

// stormProgress redraws one line on a terminal, and otherwise prints a line a second.
func stormProgress() (watch func(storm.Progress), endLine func()) {
	const width = 20
	terminal, drawn, next := term.IsTerminal(int(os.Stderr.Fd())), false, time.Second
	watch = func(p storm.Progress) {
		done := float64(p.Read) / float64(max(1, p.Planned))
		line := fmt.Sprintf("%5.1f s [%-*s] %3.0f%%  origins %s, peers %s", p.Elapsed.Seconds(),
			width, strings.Repeat("=", int(done*width)), 100*done, report.MB(p.FromOrigins), report.MB(p.FromPeers))
		if terminal {
			fmt.Fprint(os.Stderr, "\r", line)
			drawn = true
		} else if p.Elapsed >= next {
			fmt.Fprintln(os.Stderr, line)
			next += time.Second
		}
	}
	return watch, func() {
		if drawn {
			fmt.Fprintln(os.Stderr)
		}
	}
}
