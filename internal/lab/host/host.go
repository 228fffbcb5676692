// Package host plays one host's part in a storm: it boots that host's guests through the real
// command line, watches the node, and makes the host's record. It talks to no other machine.
package host

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"swarmboot/internal/lab/guest"
	"swarmboot/internal/lab/local"
	"swarmboot/internal/lab/probe"
	"swarmboot/internal/lab/record"
	"swarmboot/internal/lab/trace"
	"swarmboot/internal/lab/workload"
)

// Server gives a host's guests their disks: a node, or something that stands in its place.
type Server interface {
	Attach(ctx context.Context, image, vm string) (uri string, err error)
	Detach(ctx context.Context, vm string) error
	Read(context.Context) (probe.Reading, error)
}

// Config describes one host's part.
type Config struct {
	Workload  *workload.Workload
	Index     int
	Node      probe.Node
	Server    Server        // by default, Node
	Name      string        // under which the first image is published
	Delay     time.Duration // from the storm's start until this host's own
	Grace     time.Duration // how long past its think time a guest may take
	Interval  time.Duration // between samples of the node, at first; at least 250 ms
	PowerLoss bool          // as in guest.Config
	Local     bool          // boot from the image itself, with the writes under Node.Data
	// Journals, if set, is a folder for this storm alone. Guests go on from the journals in it.
	Journals string
}

// Host is one host's part. Call Boot, then Finish, and Close in any case.
type Host struct {
	config  Config
	vms     []*vm
	start   time.Time
	late    time.Duration
	read    atomic.Int64
	planned int64 // bytes that the guests will read
	watch   watcher
	stops   []func()
}

type vm struct {
	*guest.Guest
	id      int
	name    string
	trace   trace.Trace
	result  guest.Result
	journal string // its path, if it has one
}

// New does the work that must precede the start: the traces, and any local servers.
func New(ctx context.Context, c Config) (*Host, error) {
	w := c.Workload
	if c.Index < 0 || c.Index >= w.Hosts {
		return nil, fmt.Errorf("there is no host %d: the workload has hosts 0 to %d", c.Index, w.Hosts-1)
	}
	h, disks := &Host{}, local.New()
	if c.Local {
		c.Server, h.stops = disks, append(h.stops, disks.Close)
	} else if c.Server == nil {
		c.Server = c.Node
	}
	h.config, h.watch.node = c, c.Server
	run := time.Now().UnixMilli() % 1e9 // a VM left by an earlier run holds that run's writes
	if c.Journals != "" {
		run = int64(crc32.ChecksumIEEE([]byte(filepath.Base(c.Journals))))
	}
	for id := range w.GuestsOf(c.Index) {
		image := w.PerImage()[w.ImageOf(id)]
		v := &vm{id: id, name: fmt.Sprintf("g%d-%x", id, run), trace: w.Trace(id)}
		attach := func(ctx context.Context) (string, error) { return h.attach(ctx, v) }
		if c.Local {
			if err := disks.Add(ctx, c.Node, image.Image, v.name); err != nil {
				h.Close()
				return nil, err
			}
		}
		v.Guest = guest.New(guest.Config{ID: id, Image: image.Source, Depth: w.Depth, Attach: attach, PowerLoss: c.PowerLoss, Progress: &h.read})
		if err := h.resume(v); err != nil {
			h.Close()
			return nil, err
		}
		h.planned += v.trace.BytesRead()
		h.vms, h.stops = append(h.vms, v), append(h.stops, v.Close)
	}
	return h, nil
}

// attach gives a guest with a journal the disk that it wrote to before the power was cut, if there is one.
func (h *Host) attach(ctx context.Context, v *vm) (string, error) {
	c := h.config
	image := workload.ImageName(c.Name, c.Workload.ImageOf(v.id))
	uri, err := c.Server.Attach(ctx, image, v.name)
	if err == nil || v.journal == "" {
		return uri, err
	}
	uri, resumeErr := c.Node.Run(ctx, "attach", image, "--vm", v.name, "--resume")
	if resumeErr != nil {
		return "", errors.Join(err, resumeErr)
	}
	return uri, nil
}

func (h *Host) resume(v *vm) error {
	if h.config.Journals == "" {
		return nil
	}
	if err := os.MkdirAll(h.config.Journals, 0o755); err != nil {
		return err
	}
	journal, err := os.OpenFile(filepath.Join(h.config.Journals, v.name), os.O_CREATE|os.O_RDWR|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	h.stops, v.journal = append(h.stops, func() { journal.Close() }), journal.Name()
	v.trace, err = v.Resume(journal, v.trace)
	return err
}

// Boot returns when every guest has finished or run out of time. Watching goes on until Finish.
func (h *Host) Boot(ctx context.Context, start time.Time) {
	h.start, h.late = start, max(0, time.Since(start))
	h.watch.begin(ctx, start, max(minInterval, h.config.Interval))
	h.eachVM(func(v *vm) {
		start := start.Add(h.config.Delay + h.config.Workload.Start(v.id))
		ctx, cancel := context.WithDeadlineCause(ctx, start.Add(v.trace.Think()+h.config.Grace), errors.New("out of time"))
		defer cancel()
		v.result = v.Replay(ctx, start, v.trace)
	})
}

// Progress is the bytes that the guests have read and will read, and what the node has moved.
func (h *Host) Progress() (read, planned int64, moved probe.Counters) {
	return h.read.Load(), h.planned, h.watch.moved()
}

// StopWatching takes the last sample, if Finish is to come later.
func (h *Host) StopWatching() { h.watch.end() }

// Finish has the guests read back their writes, and detaches them. The error is only of detaching.
func (h *Host) Finish(ctx context.Context) (record.Host, error) {
	h.StopWatching()
	c := h.config
	errs := make([]error, len(h.vms))
	h.eachVM(func(v *vm) {
		ctx, cancel := context.WithTimeout(ctx, c.Grace)
		defer cancel()
		v.result = v.Audit(ctx)
		v.Close()
		if v.result.Finished {
			var err error
			if v.journal != "" { // it must not outlive the disk
				err = os.Remove(v.journal)
			}
			errs[v.id%len(errs)] = errors.Join(err, c.Server.Detach(ctx, v.name))
		}
	})
	return h.Record(), errors.Join(errs...)
}

// Record is what has happened so far. Watching must have stopped.
func (h *Host) Record() record.Host {
	c, r := h.config, h.watch.record
	r.Format, r.Workload, r.Index, r.Start, r.Late, r.Local = record.HostFormat, c.Workload.Spec, c.Index, h.start, h.late, c.Local
	for _, v := range h.vms {
		r.Guests = append(r.Guests, v.result)
		r.Reads.Merge(v.result.Reads)
	}
	return r
}

// Close releases what is left.
func (h *Host) Close() {
	h.StopWatching()
	for _, stop := range h.stops {
		stop()
	}
	h.stops = nil
}

func (h *Host) eachVM(do func(*vm)) {
	var all sync.WaitGroup
	for _, v := range h.vms {
		all.Go(func() { do(v) })
	}
	all.Wait()
}
