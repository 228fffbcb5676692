// Command year measures how the work of origins grows with all that they have stored. It makes old stores from tiny pieces, runs
// each build's real programs on them, and prints one table. Size 1 is the size that each trial names, and 0.1 is a tenth of it.
//
//	unshare --net sh -c 'ip link set lo up && go run ./bench/year -stores /var/tmp/year BUILD...'
//
// An "image of 80 GB" has as many pieces as a real one, and as large an index and as many packs. So the figures show the bookkeeping,
// and leave out the time that real pieces take to read. At size 1 the stores take 8 GB of disk. The hosts' jobs need qemu-io.
package main

import (
	"flag"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
)

var (
	stores  = flag.String("stores", "", "keep the stores here for the next run (default: a temporary folder)")
	sizes   = flag.String("sizes", "0.1,1", "the sizes to measure")
	only    = flag.String("only", "publish,upkeep,backup,commit,names,huge,join", "the trials to run; also there: year")
	rounds  = flag.Int("rounds", 1, "how often the builds take turns")
	logs    = flag.String("logs", "", "keep the daemons' logs here")
	scale   = flag.Float64("new", realShare, "the share of a release's pieces that are new, in upkeep, backup and year")
	sharing = flag.Int("sharing", 16, "how many commits share a pack, in names; real ones have a pack each, with which 0.6.0 starts too slowly to measure")
	runs    = flag.Int("runs", 4, "the stretches in which a release's new pieces lie; few let releases share most of their index pages")
)

var trials = map[string]func(*trial){
	"publish": (*trial).publishBesideReleases, "upkeep": (*trial).upkeep, "backup": (*trial).backup, "commit": (*trial).commit,
	"names": (*trial).names, "huge": (*trial).hugeImage, "join": (*trial).join, "year": (*trial).year,
}

func main() {
	flag.Parse()
	if err := measure(flag.Args()); err != nil {
		log.Fatal(err)
	}
}

func measure(builds []string) (err error) {
	if len(builds) == 0 {
		return fmt.Errorf("usage: %s [FLAGS] BUILD [BUILD]", filepath.Base(os.Args[0]))
	}
	if *stores == "" {
		*stores, err = os.MkdirTemp("", "year")
		if err != nil {
			return err
		}
		defer os.RemoveAll(*stores)
	}
	results := table{columns: builds, cells: map[[2]string][]string{}}
	defer results.print()
	for name := range strings.SplitSeq(*only, ",") {
		for word := range strings.SplitSeq(*sizes, ",") {
			size, err := strconv.ParseFloat(word, 64)
			if err != nil || size <= 0 || trials[name] == nil {
				return fmt.Errorf("there is no trial %q of size %q", name, word)
			}
			for _, build := range slices.Repeat(builds, *rounds) {
				t := &trial{build: build, size: size, results: &results}
				if err := t.run(trials[name]); err != nil {
					return fmt.Errorf("%s, size %v, %s: %w", name, size, build, err)
				}
			}
		}
	}
	return nil
}

// A table has a row for each figure and a column for each build. A cell has the figure of each round.
type table struct {
	rows, columns []string
	cells         map[[2]string][]string
}

func (t *table) add(row, build, figure string) {
	log.Printf("%s: %s (%s)", row, figure, build)
	if !slices.Contains(t.rows, row) {
		t.rows = append(t.rows, row)
	}
	t.cells[[2]string{row, build}] = append(t.cells[[2]string{row, build}], figure)
}

func (t *table) print() {
	w := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	defer w.Flush()
	fmt.Fprintln(w, "\t"+strings.Join(t.columns, "\t"))
	for _, row := range t.rows {
		line := []string{row}
		for _, build := range t.columns {
			line = append(line, strings.Join(t.cells[[2]string{row, build}], ", "))
		}
		fmt.Fprintln(w, strings.Join(line, "\t"))
	}
}

// check ends a trial. It panics, so that the deferred calls stop the daemons.
func check(err error) {
	if err != nil {
		panic(failure{err})
	}
}

type failure struct{ error }

func must[T any](value T, err error) T {
	check(err)
	return value
}
