package snapshot

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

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

// machine is all that a guest relies on, and that its memory and its devices' state do not hold.
type machine struct {
	Type        string `json:"type"`
	Accelerator string `json:"accelerator"`
	Memory      int64  `json:"memory"`
	LowMemory   int64  `json:"low_memory"` // what lies below 4 GiB, which decides each page's address
	Processors  int    `json:"processors"`
	Processor   string `json:"processor"`
	// Features has the bits that are set in the registers of CPUID, by leaf, subleaf and register.
	Features map[string]uint32 `json:"features"`
	Devices  []string          `json:"devices"` // sorted
	Kernel   string            `json:"kernel,omitempty"`
	Initrd   string            `json:"initrd,omitempty"`
	Append   string            `json:"append,omitempty"`
	// FirmwareFiles has the content of each -fw_cfg, by its name.
	FirmwareFiles map[string]string `json:"fw_cfg,omitempty"`
}

// differsFrom returns the first way in which a command's machine is not the saved one, or nil.
func (m machine) differsFrom(saved machine) error {
	for _, d := range []struct {
		what        string
		here, there any
	}{
		{"machine type", m.Type, saved.Type},
		{"accelerator", m.Accelerator, saved.Accelerator},
		{"memory below 4 GiB", m.LowMemory, saved.LowMemory},
		{"number of processors", m.Processors, saved.Processors},
		{"processor", m.Processor, saved.Processor},
		{"-kernel", m.Kernel, saved.Kernel},
		{"-initrd", m.Initrd, saved.Initrd},
		{"-append", m.Append, saved.Append},
	} {
		if d.here != d.there {
			return fmt.Errorf("its %s is %#v, and this command's is %#v", d.what, d.there, d.here)
		}
	}
	if word, found := firstDifference(m.Features, saved.Features); found {
		return fmt.Errorf("its processor has other features than this command's has on this host: CPUID %s was %#x, and is %#x", word, saved.Features[word], m.Features[word])
	}
	if name, found := firstDifference(m.FirmwareFiles, saved.FirmwareFiles); found {
		return fmt.Errorf("its -fw_cfg %s is %q, and this command's is %q", name, saved.FirmwareFiles[name], m.FirmwareFiles[name])
	}
	var differences []string
	if lacking := without(saved.Devices, m.Devices); len(lacking) > 0 {
		differences = append(differences, "only the snapshot has "+strings.Join(lacking, " and "))
	}
	if extra := without(m.Devices, saved.Devices); len(extra) > 0 {
		differences = append(differences, "only this command has "+strings.Join(extra, " and "))
	}
	if len(differences) > 0 {
		return fmt.Errorf("the devices differ: %s", strings.Join(differences, "; "))
	}
	return nil
}

// firstDifference returns the least key whose values differ.
func firstDifference[V comparable](a, b map[string]V) (key string, found bool) {
	for _, key := range slices.Sorted(slices.Values(slices.AppendSeq(slices.Collect(maps.Keys(a)), maps.Keys(b)))) {
		if a[key] != b[key] {
			return key, true
		}
	}
	return "", false
}

// without takes one item out of all for each of some.
func without(all, some []string) []string {
	all = slices.Clone(all)
	for _, item := range some {
		if i := slices.Index(all, item); i >= 0 {
			all = slices.Delete(all, i, i+1)
		}
	}
	return all
}

// A survey asks QEMU about its machine. After its first error, it does nothing more.
type survey struct {
	*guest
	disks []Disk
	parts string // the folder with the image's parts, or ""
	err   error
}

func (s *survey) ask(command string, arguments object, result any) {
	if s.err == nil {
		s.err = s.monitor.call(command, arguments, result)
	}
}

func (s *survey) refuse(format string, values ...any) {
	s.err = cmp.Or(s.err, error(Refusal{fmt.Errorf(format, values...)}))
}

// property returns a string as it is, and any other value as JSON.
func (s *survey) property(of, name string) string {
	var value json.RawMessage
	s.ask("qom-get", object{"path": of, "property": name}, &value)
	text := string(value)
	_ = json.Unmarshal(value, &text) // what is no string stays as it is
	return text
}

type member struct{ Name, Type string }

func (s *survey) members(of string) (members []member) {
	s.ask("qom-list", object{"path": of}, &members)
	return members
}

// machine also refuses a machine that has state which no snapshot holds.
func (s *survey) machine() (machine, error) {
	var kvm struct{ Enabled bool }
	var memories []struct{ Size int64 }
	var processors []struct {
		Path string `json:"qom-path"`
	}
	s.ask("query-kvm", nil, &kvm)
	s.ask("query-memdev", nil, &memories)
	s.ask("query-cpus-fast", nil, &processors)
	if len(memories) != 1 || len(processors) == 0 {
		s.refuse("a snapshot holds one memory backend, and the machine has %d", len(memories))
		return machine{}, s.err
	}
	first := processors[0].Path
	m := machine{
		Type: strings.TrimSuffix(s.property("/machine", "type"), "-machine"), Accelerator: map[bool]string{true: "kvm", false: "tcg"}[kvm.Enabled],
		Memory: memories[0].Size, Processors: len(processors), Features: s.features(first), Devices: s.devices(),
		Processor: s.property(first, "vendor") + " " + strings.TrimSuffix(s.property(first, "type"), "-x86_64-cpu"),
		Kernel:    s.content(s.property("/machine", "kernel")), Initrd: s.content(s.property("/machine", "initrd")), Append: s.property("/machine", "append"),
		FirmwareFiles: s.firmwareFiles(),
	}
	s.ask("qom-get", object{"path": "/machine/unattached/ram-below-4g[0]", "property": "size"}, &m.LowMemory)
	return m, s.err
}

// firmwareFiles goes by the command, since QMP does not show them. The stream has none of their bytes, and a guest keeps their sizes and places.
func (s *survey) firmwareFiles() map[string]string {
	files := map[string]string{}
	for _, o := range s.options.named("fw_cfg") {
		fields := o.fields()
		files[fields["name"]] = cmp.Or(s.content(fields["file"]), hashText(xxh3.HashString(fields["string"]+fields["gen_id"])))
	}
	return files
}

func (s *survey) features(processor string) map[string]uint32 {
	var words []struct {
		Leaf     uint32 `json:"cpuid-input-eax"`
		Subleaf  uint32 `json:"cpuid-input-ecx"`
		Register string `json:"cpuid-register"`
		Features uint64
	}
	s.ask("qom-get", object{"path": processor, "property": "feature-words"}, &words)
	features := map[string]uint32{}
	for _, w := range words {
		if w.Features != 0 {
			features[fmt.Sprintf("%#x.%d.%s", w.Leaf, w.Subleaf, w.Register)] = uint32(w.Features)
		}
	}
	return features
}

var (
	// chosenDevice matches the devices that options such as -nic, -serial and -vga make. They lie among the board's own, which differ
	// between releases of QEMU that can load each other's streams.
	chosenDevice = lazy.Regexp(`^(isa-serial|virtio-|e1000|rtl8139|vmxnet|ne2k|pcnet|i825[56]|VGA|cirrus|qxl|vmware-svga)`)
	// telling are the properties by which a guest tells like devices apart. It keeps the values that it has read.
	telling = []string{"addr", "channel", "scsi-id", "lun", "unit", "port", "nr", "index", "mac", "serial", "logical_block_size", "mount_tag"}
)

// devices describes each device that the command has chosen, with what its drive holds.
func (s *survey) devices() (all []string) {
	drives := s.drives()
	for _, container := range []string{"/machine/peripheral", "/machine/peripheral-anon", "/machine/unattached"} {
		for _, m := range s.members(container) {
			device := container + "/" + m.Name
			kind, isChild := strings.CutPrefix(m.Type, "child<")
			if isChild && drives[device] == "" && !strings.HasPrefix(m.Name, prefix) && (container != "/machine/unattached" || chosenDevice().MatchString(kind)) {
				all = append(all, s.describe(device))
			}
		}
	}
	for device, content := range drives {
		all = append(all, s.describe(device)+" with "+content)
	}
	slices.Sort(all)
	return all
}

var userDevice = lazy.Regexp(`^/machine/peripheral(-anon)?/[^/]+`)

// describe says what a device is, and where the guest finds it. Its ID and its place in the command play no part.
func (s *survey) describe(device string) string {
	var details []string
	for _, m := range s.members(device) {
		if m.Name == "parent_bus" {
			bus := s.property(device, m.Name)
			if controller := userDevice().FindString(bus); controller != "" {
				details = append(details, "on "+s.describe(controller))
			} else if bus != "" {
				details = append(details, "bus="+path.Base(bus))
			}
		} else if slices.Contains(telling, m.Name) && !strings.HasPrefix(m.Type, "child<") {
			if value := s.property(device, m.Name); value != "" {
				details = append(details, m.Name+"="+value)
			}
		}
	}
	slices.Sort(details)
	return fmt.Sprintf("%s (%s)", s.property(device, "type"), strings.Join(details, " "))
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

// content names the bytes of one of QEMU's files. It guards against mistakes only, so a quick hash will do.
func (s *survey) content(name string) string {
	if name == "" || s.err != nil {
		return ""
	} else if part := filepath.Base(name); s.parts != "" && filepath.Dir(name) == s.parts && !IsOwnPart(part) && part != nodeapi.SharedDisk {
		return "part:" + part // the snapshot has it as the image that booted did
	}
	sum, err := hashFile(s.resolve(name))
	if err != nil {
		s.refuse("the guest relies on a file that cannot be compared: %w", err)
	}
	return sum
}

func hashFile(name string) (string, error) {
	if info, err := os.Stat(name); err != nil {
		return "", err
	} else if !info.Mode().IsRegular() {
		return "", fmt.Errorf("%s is not a regular file", name)
	}
	file, err := openUnpolled(name)
	if err != nil {
		return "", err
	}
	defer file.Close()
	hash := xxh3.New()
	_, err = io.CopyBuffer(hash, struct{ io.Reader }{file}, make([]byte, 256<<10))
	return hashText(hash.Sum64()), err
}

func hashText(sum uint64) string { return fmt.Sprintf("xxh3:%016x", sum) }
