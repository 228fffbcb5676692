package snapshot

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"strings"

	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/platform/lazy"
)

// Disk is one of the job's disks. The first is the one that the snapshot's image holds.
type Disk struct {
	Name string // of a further disk
	// Content says what a further disk held when it was made, in words that are the same for the same bytes.
	Content string
	Sockets []string // paths whose last names no other socket has
	File    string   // an absolute path, if the disk is also a file
}

// isNamedIn reports whether a command may be meant for the disk.
func (d Disk) isNamedIn(arguments []string) bool {
	return slices.ContainsFunc(append([]string{d.File}, d.Sockets...), func(path string) bool { return nodeapi.NamesSocket(strings.Join(arguments, " "), path) })
}

// writeBack gives the node what a script has stored in a mapping of the disk's file, which QEMU would read too.
func (d Disk) writeBack() error {
	if d.File == "" {
		return nil
	}
	file, err := openUnpolled(d.File)
	if err != nil {
		return err
	}
	defer file.Close()
	return file.Sync()
}

// drive is what query-block says of one.
type drive struct {
	Name     string `json:"device"`
	Device   string `json:"qdev"`
	Inserted *struct {
		File     string
		ReadOnly bool   `json:"ro"`
		Format   string `json:"drv"`
		Backings int    `json:"backing_file_depth"`
		Image    struct {
			Size     int64 `json:"virtual-size"`
			Specific struct {
				Data struct {
					DataFile *string `json:"data-file"`
					// IsRaw is there whenever a qcow2 has a data file, even one that only the command names.
					IsRaw *bool `json:"data-file-raw"`
				}
			} `json:"format-specific"`
		}
	}
}

// isOneFile reports whether the drive's own file decides all that the guest reads, given that it has no backing file.
func (d drive) isOneFile() bool {
	qcow2 := d.Inserted.Image.Specific.Data
	return slices.Contains(plainFormats, d.Inserted.Format) || d.Inserted.Format == "qcow2" && qcow2.DataFile == nil && qcow2.IsRaw == nil
}

// devicePath is that of the device which the user knows.
func (d drive) devicePath() string {
	if !strings.HasPrefix(d.Device, "/") {
		return "/machine/peripheral/" + d.Device
	}
	return strings.TrimSuffix(d.Device, "/virtio-backend")
}

// diskOf returns the index of the job's disk that a drive's file is, or -1.
func (s *survey) diskOf(d drive) int {
	best, length := -1, 0
	for i, disk := range s.disks {
		if disk.File != "" && isSameFile(disk.File, s.resolve(d.Inserted.File)) {
			return i
		}
		for _, socket := range disk.Sockets { // a further disk's name may contain the first's
			if nodeapi.NamesSocket(d.Inserted.File, socket) && len(socket) > length {
				best, length = i, len(socket)
			}
		}
	}
	return best
}

// layerOption matches what tells of a layer, in the JSON that QEMU gives as the name of a file with such options.
var layerOption = lazy.Regexp(`"offset": |"driver": "[^"]*"`)

// isWhole reports whether a drive's file shows each of a disk's bytes in its own place.
func isWhole(file string) bool {
	return !slices.ContainsFunc(layerOption().FindAllString(file, -1), func(option string) bool {
		return !slices.Contains(plainFormats, strings.Trim(strings.TrimPrefix(option, `"driver": `), `"`))
	})
}

var plainFormats = []string{"raw", "nbd", "file"}

func isSameFile(a, b string) bool {
	first, firstErr := os.Stat(a)
	second, secondErr := os.Stat(b)
	return firstErr == nil && secondErr == nil && os.SameFile(first, second)
}

// loadedDrives lists the drives that the guest can read.
func (s *survey) loadedDrives() (all []drive) {
	s.ask("query-block", nil, &all)
	return slices.DeleteFunc(all, func(d drive) bool { return d.Device == "" || d.Inserted == nil })
}

// drives says what each drive holds, by its device's path.
func (s *survey) drives() map[string]string {
	contents, hasDisk := map[string]string{}, false
	for _, d := range s.loadedDrives() {
		in, disk := d.Inserted, s.diskOf(d)
		var content string
		switch {
		case strings.HasPrefix(d.Device, "/machine/system.flash"):
			content = "firmware" // the stream has all of it, and QEMU writes that to the file
		case in.Backings > 0, disk >= 0 && !slices.Contains(plainFormats, in.Format):
			s.refuse("the drive %s reads through a backing file or the format %s, so what it holds is out of sight: give QEMU the disk itself", cmp.Or(d.Name, d.Device), in.Format)
		case disk >= 0 && !isWhole(in.File):
			s.refuse("the drive %s reads through an offset or another layer, so what it holds is out of sight: give QEMU the disk itself", cmp.Or(d.Name, d.Device))
		case disk == 0:
			content, hasDisk = "the image's disk", true
		case disk > 0:
			content = s.disks[disk].Content
		case !in.ReadOnly:
			s.refuse("the guest may write to %s, which is no part of a snapshot: give that drive readonly=on, or leave it out", in.File)
		case !d.isOneFile():
			s.refuse("the drive %s is a %s that may keep its data in other files, which cannot be compared: make it one raw or qcow2 file with qemu-img convert", in.File, in.Format)
		default:
			content = s.content(in.File)
		}
		contents[d.devicePath()] = fmt.Sprintf("%s, of %d bytes%s", content, in.Image.Size, map[bool]string{true: ", read-only"}[in.ReadOnly])
	}
	if !hasDisk {
		s.refuse("none of the guest's devices has the job's disk")
	}
	return contents
}
