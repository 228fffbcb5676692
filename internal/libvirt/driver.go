package libvirt

import (
	"encoding/xml"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"swarmboot/internal/platform/process"
)

// Driver is where libvirt's QEMU driver keeps its state. libvirt does not tell a hook why a domain starts or stops,
// and a hook that waited for a call to libvirt would deadlock, so the hook looks there.
type Driver struct {
	URI       string
	Run       string // the folder for the running domains
	Snapshots string // has a folder for each domain, with a record of each snapshot
}

// SystemDriver is the only one under which guests can be saved.
var SystemDriver = Driver{"qemu:///system", "/run/libvirt/qemu", "/var/lib/libvirt/qemu/snapshot"}

// DomainStatus is what the driver has noted of a domain. It lasts from before the hook `started` until after `stopped`.
type DomainStatus struct {
	PID int `xml:"pid,attr"`
	Job struct {
		Kind        string `xml:"async,attr"`
		BeganMillis int64  `xml:"asyncStarted,attr"`
	} `xml:"job"`
}

// Status reads a domain's status.
func (d Driver) Status(domain string) (status DomainStatus, _ error) {
	path := filepath.Join(d.Run, domain+".xml")
	info, err := os.Stat(path)
	if err != nil {
		return status, err
	}
	// An older libvirt does not say when a job began. It has written the status since, so that time can only refuse too much.
	status.Job.BeganMillis = info.ModTime().UnixMilli()
	err = readXML(path, &status)
	return status, err
}

// Saving reports whether the guest's memory is being saved, and since when.
func (s DomainStatus) Saving() (began time.Time, _ bool) {
	return time.UnixMilli(s.Job.BeganMillis), s.Job.Kind == "save"
}

// HasOldMemory reports whether the guest goes on from saved memory, and so did not boot.
func (s DomainStatus) HasOldMemory() bool {
	return slices.ContainsFunc(process.Of(s.PID).Arguments(), func(word string) bool { return word == "-incoming" || word == "-loadvm" })
}

// processes returns the driver and its descendants, or none if it does not run.
func (d Driver) processes() []process.ID {
	text, _ := os.ReadFile(filepath.Join(d.Run, "driver.pid")) // without it, no number is found
	pid, err := strconv.Atoi(strings.TrimSpace(string(text)))
	if err != nil {
		return nil
	}
	driver := process.Of(pid)
	return append(driver.Descendants(), driver)
}

// openFiles includes those of the driver's helpers, one of which reads a saved file under --bypass-cache.
func (d Driver) openFiles() (files []string) {
	for _, id := range d.processes() {
		open, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", id.PID)) // the pattern is sound
		files = append(files, open...)
	}
	return files
}

// snapshot is the driver's record of one.
type snapshot struct {
	Name   string `xml:"name"`
	Memory struct {
		File string `xml:"file,attr"` // "" unless the memory is in a file of its own
	} `xml:"memory"`
	Domain Domain `xml:"domain"`
}

// memorySnapshots returns those with a file of memory that were taken while a domain had the stamp.
func (d Driver) memorySnapshots(domain, stamp string) (found []snapshot, _ error) {
	folder := filepath.Join(d.Snapshots, domain)
	entries, err := os.ReadDir(folder)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) != ".xml" {
			continue
		}
		var s snapshot
		if err := readXML(filepath.Join(folder, entry.Name()), &s); err != nil {
			return nil, fmt.Errorf("reading libvirt's snapshot %s: %w", entry.Name(), err)
		} else if s.Memory.File != "" && s.Domain.stamp() == stamp {
			found = append(found, s)
		}
	}
	return found, nil
}

func readXML(path string, into any) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return xml.Unmarshal(text, into)
}
