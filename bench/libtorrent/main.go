// Command libtorrent is "swarmboot lab storm --json" with a BitTorrent swarm in Swarmboot's place.
// It needs root, nbdkit, and the programs that its Makefile builds. internal/lab/README.md describes it.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"log"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"

	"swarmboot/internal/lab/storm"
	"swarmboot/internal/lab/workload"
)

type command struct {
	Workload workload.Spec  `embed:""`
	Storm    storm.Config   `embed:""`
	Programs string         `type:"existingdir" default:"bin/libtorrent" help:"Where make put the plugin, seed and maketorrent."`
	Set      map[string]int `placeholder:"NAME=NUMBER" help:"Change one of the settings in settings.go."`
	Logs     string         `placeholder:"DIR" help:"Keep the daemons' logs here."`
}

func (c *command) run(ctx context.Context) (*storm.Result, error) {
	if s := c.Storm; s.Local || s.Warm || s.ColdJoin || s.Bin != "" || len(s.NodeFlags)+len(s.OriginFlags) > 0 {
		return nil, errors.New("--local, --warm, --cold-join, --bin, --node-flag and --origin-flag are for swarmboot lab storm")
	}
	settings, err := settingsWith(c.Set)
	if err != nil {
		return nil, err
	}
	w, err := workload.New(c.Workload)
	if err != nil {
		return nil, err
	}
	c.Storm.Rival, c.Storm.Say, c.Storm.Logs = &swarm{programs: c.Programs, settings: settings}, log.Printf, c.Logs
	return storm.Run(ctx, c.Storm, w)
}

func main() {
	var c command
	parser := kong.Parse(&c)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP, syscall.SIGPIPE)
	result, err := c.run(ctx)
	stop()
	parser.FatalIfErrorf(err)
	parser.FatalIfErrorf(json.NewEncoder(os.Stdout).Encode(result))
	if !result.Passed() {
		parser.Fatalf("%s", result.Problems[0])
	}
}
