package storm

import (
	"context"
	"time"

	"swarmboot/internal/lab/host"
	"swarmboot/internal/lab/probe"
	"swarmboot/internal/lab/rig"
	"swarmboot/internal/lab/shape"
	"swarmboot/internal/lab/workload"
)

// Config describes a storm. Its tags make it command-line flags too.
type Config struct {
	Train          string `enum:"same,previous,stale,none" default:"same" help:"What booted before: this image, the previous release, this image under another job, or nothing (${enum})."`
	TrainBoots     int    `default:"3" help:"How many boots came before."`
	PreviousImage  string `placeholder:"IMAGE" help:"For --train=previous (default: a generated image's release before)."`
	PreviousTraces string `placeholder:"DIR" help:"With --traces: the boots for --train=previous or stale."`
	Warm           bool   `xor:"hosts" help:"Every host boots the training image first, and warms this one."`
	Placed         bool   `help:"With --warm: wait until the racks hold each release."`
	AtPublish      bool   `help:"With --warm and --train=previous: publish to the running origins, and start the guests as that ends."`
	ColdJoin       bool   `xor:"hosts" help:"Start the nodes at the same moment as their guests."`
	Local          bool   `xor:"hosts" help:"The yardstick: no farm, and every guest boots from the image itself."`

	Origins    int        `default:"2" env:"SWARMBOOT_LAB_ORIGINS" config:"table" help:"Origins at the main site."`
	RackSize   int        `default:"20" help:"Hosts in a rack."`
	HostMbit   float64    `placeholder:"MBIT" help:"Each host's link rate. Rates, sites and network faults need root."`
	OriginMbit float64    `placeholder:"MBIT" help:"Those origins' link rates together. One at a far site gets as much as each of them."`
	Shape      shape.Spec `embed:""`

	Bin         string        `placeholder:"FILE" help:"The build to run (default: this one)."`
	NodeFlags   []string      `name:"node-flag" sep:"none" placeholder:"FLAG" help:"Pass this to every node, as in --node-flag=--cache-size=1GiB."`
	OriginFlags []string      `name:"origin-flag" sep:"none" placeholder:"FLAG" help:"Pass this to every origin."`
	Dir         string        `placeholder:"DIR" help:"Where to make the farm's temporary folder. Keep it short."`
	Tmpfs       bool          `help:"Keep the hosts' data in memory (needs root)."`
	Idle        time.Duration `placeholder:"DURATION" help:"Before the storm, watch the joined nodes do nothing for this long."`
	Grace       time.Duration `default:"5m" help:"How long past its think time a guest may take."`

	Rival Rival                            `kong:"-"` // if set, it runs in Swarmboot's place
	Logs  string                           `kong:"-"` // keeps the daemons' logs, if set
	Say   func(format string, args ...any) `kong:"-"` // announces each stage
	Watch func(Progress)                   `kong:"-"` // if set, called a few times a second while guests boot
}

// Rival is another system, to be measured with the same guests and network. bench/libtorrent is one.
type Rival interface {
	// Prepare brings the rig to the moment before the storm, and returns how long publishing took. training may be nil.
	Prepare(ctx context.Context, r *rig.Rig, storm, training *workload.Workload) (time.Duration, error)
	Server(*rig.Machine) host.Server
}

// Progress is a storm so far.
type Progress struct {
	Elapsed       time.Duration
	Read, Planned int64 // bytes
	probe.Counters
}
