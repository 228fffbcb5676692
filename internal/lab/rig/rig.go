// Package rig runs a farm of real swarmboot processes on one computer, and breaks it on request.
//
//	r := rigtest.New(t, rig.Config{Hosts: 8}) // or rig.New and Close
//	r.Publish(ctx, "rc", "gen:64MiB")
//	r.Up(ctx)
//	uri, err := r.Hosts[0].Attach(ctx, "rc", "vm0")
//	r.Rack(1).Pause()
package rig

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"

	"swarmboot/internal/lab/netlab"
	"swarmboot/internal/lab/probe"
	"swarmboot/internal/lab/shape"
)

const maxMachines = 2000

// Config describes a farm. Only Bin and Hosts are needed.
type Config struct {
	Bin      string // or "" if every machine is given a Daemon
	Hosts    int
	Origins  int // default 2
	RackSize int // default 20
	// Witnesses vote with the origins, and take OriginFlags too.
	Witnesses int
	// Dir holds the rig's own temporary folder. It must be short, as socket paths must be.
	Dir   string
	Logs  string // a folder that outlives the rig, for the daemons' logs; by default they go with it
	Tmpfs bool   // keep the hosts' data in memory; needs root

	// Namespaces gives each machine a network of its own, which rates and cuts need. It needs root.
	Namespaces           bool
	HostMbit, OriginMbit float64 // each link's rate; 0 is no limit
	// Network makes the links uneven, and may add origins at far sites.
	Network shape.Network

	NodeFlags, OriginFlags, Env []string
}

// Even is the farm without its Network.
func (c Config) Even() shape.Even {
	return shape.Even{Hosts: c.Hosts, Origins: c.Origins, RackSize: c.RackSize, HostMbit: c.HostMbit, OriginMbit: c.OriginMbit}
}

// Rig is a farm. Nothing runs in it until Up, or Start on some of its machines.
type Rig struct {
	Hosts, Origins, Witnesses Group

	Dir string // removed by Close
	Key string // the farm's key file
	// SpareAddr, on loopback, is an IP:PORT that no machine of this or any other rig has.
	SpareAddr string

	config    Config
	farm      *shape.Farm
	crossed   map[int]shape.SiteCrossing // by router, at the last call of Crossings
	publisher *Machine                   // has no daemon, and a link of no limit
	network   *netlab.Network            // nil on loopback
	undo      []func() error             // Close runs these, last first
}

// New lays out a farm and makes its key.
func New(ctx context.Context, c Config) (_ *Rig, err error) {
	c.Origins, c.RackSize = cmp.Or(c.Origins, 2), cmp.Or(c.RackSize, 20)
	if c.Hosts < 0 || c.Witnesses < 0 || c.Origins < 1 || c.RackSize < 1 || c.Origins+c.Hosts+c.Witnesses > maxMachines {
		return nil, fmt.Errorf("a rig needs an origin and a rack size, and has at most %d machines", maxMachines)
	}
	if !c.Namespaces && (c.HostMbit+c.OriginMbit != 0 || !c.Network.IsEven()) {
		return nil, ErrLoopback
	}
	farm, err := shape.Spec{Network: c.Network}.Lay(c.Even())
	if err != nil {
		return nil, err
	}
	r := &Rig{config: c, farm: farm, crossed: map[int]shape.SiteCrossing{}}
	defer func() {
		if err != nil {
			err = errors.Join(err, r.Close())
		}
	}()
	if err := r.makeFolders(); err != nil {
		return nil, err
	}
	address, err := r.makeNetwork()
	if err != nil {
		return nil, err
	}
	places := r.places()
	machines := len(places) - 1
	r.SpareAddr = address(machines) // the publisher's, which listens nowhere
	for i, place := range places[:machines] {
		m := &Machine{rig: r, number: i, Addr: address(i), Node: probe.Node{Bin: c.Bin}, Env: slices.Clone(c.Env)}
		m.Site, m.mbit = farm.Sites[place.Site].Name, place.Mbit
		switch host := i - len(farm.Origins); {
		case host < 0:
			m.Name, m.Flags = fmt.Sprint("origin", i), slices.Clone(c.OriginFlags)
			m.Data, r.Origins = filepath.Join(r.Dir, m.Name), append(r.Origins, m)
		case host >= c.Hosts:
			m.Name, m.Flags = fmt.Sprint("witness", host-c.Hosts), slices.Clone(c.OriginFlags)
			m.Data, r.Witnesses = filepath.Join(r.Dir, m.Name), append(r.Witnesses, m)
		default:
			m.Name, m.Flags = fmt.Sprint("host", host), slices.Clone(c.NodeFlags)
			m.Data, r.Hosts = filepath.Join(r.Dir, "h", strconv.Itoa(host)), append(r.Hosts, m)
			m.Rack = farm.Racks[place.Rack].Name
		}
		if err := os.Mkdir(m.Data, 0o700); err != nil {
			return nil, err
		}
	}
	r.undo = append(r.undo, func() error { return r.Hosts.Each((*Machine).removeSeal) }, r.All().Kill)
	r.publisher = &Machine{rig: r, number: machines, Node: probe.Node{Bin: c.Bin}, Env: c.Env}
	if c.Bin != "" {
		_, err = probe.Output(probe.Command(ctx, c.Bin, "keygen", "--out", r.Key))
	}
	return r, err
}

func (r *Rig) makeFolders() error {
	parent, err := filepath.Abs(cmp.Or(r.config.Dir, shortTempDir()))
	if err != nil {
		return err
	}
	r.Dir, err = os.MkdirTemp(parent, "sb")
	if err != nil {
		return err
	}
	r.undo = append(r.undo, func() error { return os.RemoveAll(r.Dir) })
	r.Key, r.config.Logs = filepath.Join(r.Dir, "farm.key"), cmp.Or(r.config.Logs, r.Dir)
	hosts := filepath.Join(r.Dir, "h")
	if err := errors.Join(os.Mkdir(hosts, 0o700), os.MkdirAll(r.config.Logs, 0o755)); err != nil || !r.config.Tmpfs {
		return err
	}
	if err := syscall.Mount("swarmlab", hosts, "tmpfs", 0, "size=75%"); err != nil {
		return fmt.Errorf("mounting a tmpfs (this needs root): %w", err)
	}
	r.undo = append(r.undo, func() error { return syscall.Unmount(hosts, syscall.MNT_DETACH) })
	return nil
}

// shortTempDir leaves room for the rest of a socket's path, which may have 107 bytes.
func shortTempDir() string {
	if dir := os.TempDir(); len(dir) <= 40 {
		return dir
	}
	return "/tmp"
}

// Close kills every process, and removes the network and the folders.
func (r *Rig) Close() (err error) {
	for _, undo := range slices.Backward(r.undo) {
		err = errors.Join(err, undo())
	}
	r.undo = nil
	return err
}

// All is the origins, the witnesses and the hosts.
func (r *Rig) All() Group { return slices.Concat(r.Members(), r.Hosts) }

// Members is the origins and the witnesses, which keep the farm's log.
func (r *Rig) Members() Group { return slices.Concat(r.Origins, r.Witnesses) }

// Rack is the hosts of rack i.
func (r *Rig) Rack(i int) (hosts Group) {
	for n, m := range r.Hosts {
		if r.farm.Hosts[n].Rack == i {
			hosts = append(hosts, m)
		}
	}
	return hosts
}

// Up starts whatever is not running, and waits until the members serve and every host knows all the others.
func (r *Rig) Up(ctx context.Context) error {
	if err := r.All().Start(); err != nil {
		return err
	}
	if err := r.Members().AwaitServing(ctx); err != nil {
		return err
	}
	return r.Hosts.Await(ctx, len(r.Hosts))
}
