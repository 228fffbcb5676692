// Package record is the files that a storm's machines write, and that a report is made from.
package record

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"swarmboot/internal/lab/guest"
	"swarmboot/internal/lab/latency"
	"swarmboot/internal/lab/probe"
	"swarmboot/internal/lab/workload"
	"swarmboot/internal/platform/vfs"
)

// The formats, as each file names its own.
const (
	HostFormat     = "swarmboot-lab-host/1"
	DistinctFormat = "swarmboot-lab-distinct/1"
	formatPrefix   = "swarmboot-lab-"

	maxFileBytes = 1 << 20
)

// Host is what one host saw of a storm.
type Host struct {
	Format   string        `json:"format"`
	Workload workload.Spec `json:"workload"`
	Index    int           `json:"host"`
	Start    time.Time     `json:"start"`
	Late     time.Duration `json:"late_ns"` // how long after Start this host was ready
	Local    bool          `json:"local,omitempty"`

	Guests []guest.Result    `json:"guests"`
	Reads  latency.Histogram `json:"reads"`

	Samples  []Sample `json:"samples"` // in time order
	Links    int      `json:"most_links"`
	PeakRSS  int64    `json:"peak_rss"`
	Restarts int      `json:"restarts"`
}

// Sample is a node's totals since the storm's start, over any restarts.
type Sample struct {
	At int64 `json:"ms"`
	probe.Counters
	CPU         float64 `json:"cpu_s"`
	RSS         int64   `json:"rss"`
	Descriptors int     `json:"fds"`
}

// Last is the newest sample, or zero if there is none.
func (h *Host) Last() Sample {
	if len(h.Samples) == 0 {
		return Sample{}
	}
	return h.Samples[len(h.Samples)-1]
}

// Distinct is the least that a cold storm can move: the stored bytes of the distinct pieces that
// its guests' reads overlap, and of the image's index.
type Distinct struct {
	Format   string        `json:"format"`
	Workload workload.Spec `json:"workload"`
	Farm     int64         `json:"farm_bytes"`
	Racks    int64         `json:"rack_bytes"` // the same for each rack's own guests, summed
}

// Save writes a record, or anything else, as JSON. A reader never sees part of it.
func Save(path string, value any) error {
	data, err := json.Marshal(value)
	if err == nil {
		err = os.MkdirAll(filepath.Dir(path), 0o755)
	}
	if err != nil {
		return err
	}
	return vfs.ReplaceFile(vfs.OS, path, append(data, '\n'), 0o644)
}

// Set is the records of one storm.
type Set struct {
	Hosts    []Host
	Distinct *Distinct // nil if nobody counted
}

// Load reads the records among the .json files in and under these paths.
func Load(paths ...string) (set Set, err error) {
	for _, root := range paths {
		err = errors.Join(err, filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() || path != root && filepath.Ext(path) != ".json" {
				return err
			}
			if info, err := entry.Info(); err != nil || info.Size() > maxFileBytes {
				return err
			}
			data, err := os.ReadFile(path)
			if err == nil {
				err = set.Add(data)
			}
			if err != nil {
				return fmt.Errorf("%s: %w", path, err)
			}
			return nil
		}))
	}
	return set, err
}

// Add takes in one file. It ignores one that does not begin as a record does.
func (s *Set) Add(data []byte) error {
	if !strings.Contains(string(data[:min(len(data), 64)]), `"`+formatPrefix) {
		return nil
	}
	var head struct{ Format string }
	if err := json.Unmarshal(data, &head); err != nil {
		return err
	}
	switch head.Format {
	case HostFormat:
		s.Hosts = append(s.Hosts, Host{})
		return json.Unmarshal(data, &s.Hosts[len(s.Hosts)-1])
	case DistinctFormat:
		if s.Distinct != nil {
			return errors.New("a second count of distinct bytes: give the records of one storm")
		}
		return json.Unmarshal(data, &s.Distinct)
	}
	return fmt.Errorf("this version cannot read the format %.60q", head.Format)
}
