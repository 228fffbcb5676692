package libvirt

import (
	"bytes"
	"encoding/xml"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"swarmboot/internal/platform/process"
)

// Driver is the folder in which libvirt's QEMU driver keeps its state. libvirt does not tell a hook why a domain starts or stops,
// and a hook that called libvirt would deadlock, so the hook looks there.
type Driver string

// SystemDriver is that of qemu:///system.
const SystemDriver Driver = "/run/libvirt/qemu"

// DomainStatus is what the driver has noted of a domain. It lasts from before the hook `started` until after `stopped`.
type DomainStatus struct {
	PID int `xml:"pid,attr"`
	Job struct {
		Kind        string `xml:"async,attr"`
		BeganMillis int64  `xml:"asyncStarted,attr"` // 0 under an older libvirt
	} `xml:"job"`
}

// Status reads a domain's status.
func (d Driver) Status(domain string) (status DomainStatus, _ error) {
	text, err := os.ReadFile(filepath.Join(string(d), domain+".xml"))
	if err == nil {
		err = xml.Unmarshal(text, &status)
	}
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

// CheckRestore refuses a file of the domain's memory that the driver has open, if it was written before the last save began.
// Only its time tells one save's file from another's.
func (d Driver) CheckRestore(domain Domain, lastSave time.Time) error {
	for _, file := range d.openFiles() {
		info, err := os.Stat(file)
		if err == nil && info.Mode().IsRegular() && writtenBefore(info.ModTime(), lastSave) && isMemoryOf(domain, file) {
			name, _ := os.Readlink(file) // it is only for the message
			return fmt.Errorf("%s is older than the domain's last save, at %s, so it does not match the Swarmboot disk; restore that save's file",
				name, lastSave.Format(time.RFC3339))
		}
	}
	return nil
}

// openFiles includes those of the driver's helpers, one of which reads a saved file under --bypass-cache.
func (d Driver) openFiles() (files []string) {
	text, _ := os.ReadFile(filepath.Join(string(d), "driver.pid")) // without it, no file is found
	pid, err := strconv.Atoi(strings.TrimSpace(string(text)))
	if err != nil {
		return nil
	}
	driver := process.Of(pid)
	for _, id := range append(driver.Descendants(), driver) {
		open, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", id.PID)) // the pattern is sound
		files = append(files, open...)
	}
	return files
}

// writtenBefore allows for a file's time that lags the clock by a tick, or that a copy has cut to whole seconds.
func writtenBefore(written, moment time.Time) bool {
	slack := 20 * time.Millisecond
	if written.Nanosecond() == 0 {
		slack += time.Second
	}
	return written.Add(slack).Before(moment)
}

func isMemoryOf(domain Domain, path string) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	head := make([]byte, 4096)
	_, _ = file.ReadAt(head, 0) // what is not read matches nothing
	return bytes.HasPrefix(head, []byte("LibvirtQemudSave")) && bytes.Contains(head, []byte("<uuid>"+domain.UUID+"</uuid>"))
}
