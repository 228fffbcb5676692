// Package holds is an origin's durable record of which hosts have VMs on which images.
// A hold outlives its host's death and the origin's restart; only the host or an operator ends it.
package holds

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"swarmboot/internal/farm"
	"swarmboot/internal/piece"
	"swarmboot/internal/statefile"
	"swarmboot/internal/vfs"
)

// File is the name of the VMs' table in a store's folder.
const File = "holds.json"

const (
	fileVersion = 1
	maxHosts    = 1 << 16
	maxPerHost  = 4096
)

type hold struct {
	added uint64 // the table's version that first had it
	// The latest query for the image, and when it came. Zero if there has been none since the start.
	by farm.Holder
	at time.Time
}

// Table holds the holds.
type Table struct {
	disk vfs.FS
	path string

	mu      sync.Mutex
	hosts   map[string]map[piece.Name]hold // no inner map is empty
	version uint64                         // counts changes
	saved   uint64                         // the version on disk
	saving  *save                          // non-nil while the file is being written
}

type save struct {
	done chan struct{}
	err  error
}

// Open reads the table at path. A missing or damaged file is an empty table.
func Open(disk vfs.FS, path string, log *slog.Logger) (*Table, error) {
	t := &Table{disk: disk, path: path, hosts: map[string]map[piece.Name]hold{}}
	stored, err := statefile.ReadOrSetAside[farm.Holds](disk, path, fileVersion, log)
	if err != nil {
		return nil, err
	}
	err = t.addAll(stored)
	t.saved = t.version
	return t, err
}

// Digests lists the images held in a store's folder. Its origin may be running.
func Digests(disk vfs.FS, store string) ([]piece.Name, error) {
	stored, err := statefile.Read[farm.Holds](disk, filepath.Join(store, File), fileVersion)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return slices.Collect(maps.Keys(stored)), err
}

// CheckComplete fails if damage has cost the table holds, until the operator accepts the loss.
func (t *Table) CheckComplete() error { return statefile.CheckIntact(t.disk, t.path) }

// Add records a hold, and returns once it is durable.
func (t *Table) Add(by farm.Holder, digest piece.Name) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if err := t.add(by.Host, digest); err != nil {
		return err
	}
	h := t.hosts[by.Host][digest]
	if h.by.Run != by.Run || h.by.Ticket < by.Ticket {
		h.by, h.at = by, time.Now()
		t.hosts[by.Host][digest] = h
	}
	return t.await(h.added)
}

// Update makes a host's holds match its pulse, which came in a check-in that began at opened.
// It keeps those that the pulse is too old to know of.
func (t *Table) Update(hello farm.Hello, opened time.Time, pulse farm.Pulse) error {
	host := hello.Self.Addr
	t.mu.Lock()
	defer t.mu.Unlock()
	for digest, h := range t.hosts[host] {
		covered := h.at.Before(opened)
		if h.by.Run == hello.Run {
			covered = h.by.Ticket <= pulse.Ticket
		}
		if covered && !pulse.Resolving && !slices.Contains(pulse.Holds, digest) {
			delete(t.hosts[host], digest)
			t.version++
		}
	}
	if len(t.hosts[host]) == 0 {
		delete(t.hosts, host)
	}
	for _, digest := range pulse.Holds {
		if err := t.add(host, digest); err != nil {
			return err
		}
	}
	return t.await(t.version)
}

// Adopt durably adds another origin's holds.
func (t *Table) Adopt(holds farm.Holds) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if err := t.addAll(holds); err != nil {
		return err
	}
	return t.await(t.version)
}

// Forget durably ends a host's holds, and reports whether it had any.
func (t *Table) Forget(host string) (bool, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	_, had := t.hosts[host]
	if had {
		delete(t.hosts, host)
		t.version++
	}
	return had, t.await(t.version)
}

// All returns every hold.
func (t *Table) All() farm.Holds {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.all()
}

func (t *Table) all() farm.Holds {
	all := farm.Holds{}
	for _, host := range slices.Sorted(maps.Keys(t.hosts)) {
		for digest := range t.hosts[host] {
			all[digest] = append(all[digest], host)
		}
	}
	return all
}

func (t *Table) addAll(holds farm.Holds) error {
	for digest, hosts := range holds {
		for _, host := range hosts {
			if err := t.add(host, digest); err != nil {
				return err
			}
		}
	}
	return nil
}

func (t *Table) add(host string, digest piece.Name) error {
	held := t.hosts[host]
	if _, has := held[digest]; has {
		return nil
	}
	if len(held) >= maxPerHost || held == nil && len(t.hosts) >= maxHosts {
		return fmt.Errorf("%w: at most %d hosts can hold images, %d each", farm.ErrRefused, maxHosts, maxPerHost)
	}
	if held == nil {
		held = map[piece.Name]hold{}
		t.hosts[host] = held
	}
	t.version++
	held[digest] = hold{added: t.version}
	return nil
}

// await returns once a version is on disk. It releases mu meanwhile, and all who wait share one write.
func (t *Table) await(version uint64) error {
	for t.saved < version {
		current := t.saving
		if current == nil {
			current = &save{done: make(chan struct{})}
			t.write(current)
		} else {
			t.mu.Unlock()
			<-current.done
			t.mu.Lock()
		}
		if current.err != nil {
			return fmt.Errorf("recording which images are in use: %w", current.err)
		}
	}
	return nil
}

func (t *Table) write(s *save) {
	t.saving = s
	version, all := t.version, t.all()
	t.mu.Unlock()
	err := statefile.Write(t.disk, t.path, fileVersion, all)
	t.mu.Lock()
	if s.err, t.saving = err, nil; err == nil {
		t.saved = version
	}
	close(s.done)
}
