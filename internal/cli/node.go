package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/coreos/go-systemd/v22/daemon"

	"swarmboot/internal/cli/config"
	"swarmboot/internal/image/store"
	"swarmboot/internal/monitor"
	"swarmboot/internal/node"
	"swarmboot/internal/node/memory"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/node/records"
	"swarmboot/internal/platform/awake"
	"swarmboot/internal/platform/goruntime"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/platform/pressure"
	"swarmboot/internal/platform/systemd"
	"swarmboot/internal/swarm/cache"
)

// leastSilence outlasts a restart of the origins.
const leastSilence = 5 * time.Second

type nodeCommand struct {
	dataFlag
	Listen    string   `default:":7401" placeholder:"IP:PORT" help:"Where peers connect (default: ${default})."`
	Advertise string   `placeholder:"HOST[:PORT]" help:"The address that peers dial (default: that of --listen, or else this machine's, as the network changes)."`
	Origins   []string `required:"" placeholder:"HOST:PORT" help:"The origins."`
	Key       string   `default:"/etc/swarmboot/swarm.key" placeholder:"FILE" help:"A node key or the farm key (default: ${default})."`
	// Site keeps reads off the links between data centres. It is off because only the operator knows where those links are, and
	// each site takes its own copy from the origins. Set it where the farm spans slow or distant links. See journal/sites.md.
	Site      string      `placeholder:"NAME" help:"This host's site. A piece enters each site once."`
	Rack      string      `help:"This host's rack. A piece enters each rack once (default: its subnet)."`
	CacheSize config.Size `help:"The most that the cache keeps on disk (default: half of the room on its disk, from 20GiB to 128GiB; on tmpfs, 20GiB)."`
	Memory    config.Size `help:"The most memory that the node uses, apart from the kernel's buffers and guests' own. It needs 64MiB, and 8MiB for each disk (default: an eighth of the machine's, from 256MiB to about 8GiB, and at most half of its cgroup's)."`
	// BackgroundRate leaves the link to other traffic. It is off because placement already yields to guests, and a cap leaves more
	// of a release to be fetched during its boots. Set it on a metered or shared link. See journal/filling-hosts.md.
	BackgroundRate config.Rate   `placeholder:"RATE" help:"The most that placing and warming on publish fetch, such as 10MB/s (default: no cap)."`
	ReadPatience   time.Duration `default:"10m" help:"How long a read waits, while no origin that has its piece can be reached, before it fails."`
	// TTL frees the space of disks that jobs have left behind. It is off because it deletes guests' writes. Set it where jobs keep
	// their disks on failure, and nobody clears those out. See journal/disks-that-end.md.
	TTL       time.Duration `name:"ttl" placeholder:"DURATION" help:"The --ttl of a new disk whose job gives none (default: it never expires)."`
	KeepAwake bool          `default:"true" negatable:"" help:"Keep idle processors out of deep sleep while guests make many requests (default: on)."`
	// ControlGroup lets jobs run without root. It is off because every member can read every image, and use up the host's space.
	// Set it to a group that holds only the users who run jobs. See journal/disk-life.md.
	ControlGroup string `placeholder:"GROUP" help:"Let this group's members have disks of their own, without root."`
	// GroupPrefix keeps teams on one host from each other's images. It is off because only the operator knows the teams. Set it on
	// hosts that several teams share. See journal/teams.md.
	GroupPrefix []string `placeholder:"GROUP=PREFIX" help:"Let this group's members use the images whose names start with PREFIX. The control group's members can then use no others. Repeat it for more groups or prefixes."`
	Monitor     string   `placeholder:"IP:PORT" help:"Where to serve metrics and health checks, or off (default: 127.0.0.1:7481, if it is free)."`

	// Ephemeral keeps a host that has gone from holding back gc. It is off because a host that is only cut off for EphemeralSilence
	// can lose a removed image under its guests. Turn it on for autoscaled hosts. See journal/departing-hosts.md.
	Ephemeral        bool          `help:"Declare that this host's disks die with it, so that the farm forgets it by itself."`
	EphemeralSilence time.Duration `default:"15m" placeholder:"DURATION" help:"How long the origins wait for an ephemeral host. Then gc may free its disks' images, even if it is only cut off (default: ${default})."`

	// Pprof and CPUProfile show where the node's time and memory go. They are off because profiling costs time, and the address asks
	// for no key. Set them while you measure. See journal/farm-costs.md.
	Pprof      string `hidden:"" placeholder:"IP:PORT" help:"Serve Go's profiles on this address."`
	CPUProfile string `hidden:"" name:"cpu-profile" placeholder:"DIR" help:"Write CPU and allocation profiles into this folder at exit."`
}

func (c *nodeCommand) Validate() error {
	if len(c.Origins) == 0 {
		return errors.New("name the origins with --origins")
	}
	if err := checkCacheSize(c.CacheSize); err != nil {
		return err
	}
	if c.Memory != 0 && memory.Budget(c.Memory) < memory.Least {
		return errors.New("--memory must be at least 128MiB")
	}
	if c.EphemeralSilence < leastSilence {
		return fmt.Errorf("--ephemeral-silence must be at least %v", leastSilence)
	}
	if c.TTL < 0 {
		return errNegativeTTL
	}
	if c.ReadPatience <= 0 {
		return errors.New("--read-patience must be positive")
	}
	return nil
}

func checkCacheSize(size config.Size) error {
	if size != 0 && size < cache.MinLimit {
		return errors.New("--cache-size must be at least 1MiB")
	}
	return nil
}

func (c *nodeCommand) Run(e *env) (err error) {
	ring, err := keys.Load(c.Key)
	if err != nil {
		return err
	}
	var controllers *nodeapi.Owner
	if c.ControlGroup != "" {
		controllers, err = lookupOwner(e.ctx, ":"+c.ControlGroup)
		if err != nil {
			return wrongValue{fmt.Errorf("--control-group: %w", err)}
		}
	}
	prefixes, err := c.groupPrefixes(e.ctx)
	if err != nil {
		return wrongValue{fmt.Errorf("--group-prefix: %w", err)}
	}
	budget := cmp.Or(memory.Budget(c.Memory), memory.Default())
	processors := goruntime.NewProcessors(budget.Processors())
	go pressure.Watch(e.ctx, awake.FitTurns, func(wait time.Duration) {
		processors.SetWait(wait)
		processors.SetBusy(pressure.Busy())
		processors.SetShared(pressure.Shared())
	})
	goruntime.Collector(budget.Heap())
	go goruntime.ReturnMemory(e.ctx)
	stopProfiling, err := goruntime.Profile(c.Pprof, c.CPUProfile)
	if err != nil {
		return cannotStart(err)
	}
	defer func() { err = errors.Join(err, stopProfiling()) }()
	var silence time.Duration
	if c.Ephemeral {
		silence = c.EphemeralSilence
	}
	n, err := node.Start(node.Config{
		Data: c.Data, Listen: c.Listen, Advertise: c.Advertise, Origins: c.Origins, Site: c.Site, Rack: c.Rack, Keys: ring, Ephemeral: silence,
		CacheLimit: int64(c.CacheSize), Memory: budget, BackgroundRate: int64(c.BackgroundRate), Timeout: c.ReadPatience, TTL: c.TTL,
		KeepAwake: c.KeepAwake, Controllers: controllers, GroupPrefixes: prefixes, SharedMemory: records.SharedMemory, LastWord: 500 * time.Millisecond,
		OnVMs: processors.SetDisks, Sockets: systemd.Inherit(e.log), Version: version, Log: e.log,
	})
	if err != nil {
		return cannotStart(err)
	}
	stopMonitor, err := monitor.Serve(c.Monitor, monitor.Node(n.Status), e.log)
	if err != nil {
		return errors.Join(cannotStart(err), n.Close())
	}
	e.ready()
	<-e.ctx.Done()
	stopMonitor()
	return n.Close()
}

// ready tells systemd, if it started this daemon, that it serves.
func (e *env) ready() {
	if _, err := daemon.SdNotify(false, daemon.SdNotifyReady); err != nil {
		e.log.Warn("could not notify systemd", "err", err)
	}
}

func (c *nodeCommand) groupPrefixes(ctx context.Context) (all []node.GroupPrefix, _ error) {
	for _, setting := range c.GroupPrefix {
		name, prefix, cut := strings.Cut(setting, "=")
		if !cut || name == "" || prefix == "" {
			return nil, fmt.Errorf("%.80q is not GROUP=PREFIX: for every image, give the prefix *", setting)
		} else if prefix == "*" {
			prefix = ""
		} else if err := store.CheckName(prefix); err != nil {
			return nil, err
		}
		group, err := lookupOwner(ctx, ":"+name)
		if err != nil {
			return nil, err
		}
		all = append(all, node.GroupPrefix{GID: group.GID, Prefix: prefix})
	}
	return all, nil
}
