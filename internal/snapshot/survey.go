package snapshot

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/platform/lazy"
)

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
