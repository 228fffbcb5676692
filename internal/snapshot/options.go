package snapshot

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"swarmboot/internal/node/hypervisor"
	"swarmboot/internal/platform/lazy"
)

const (
	// prefix begins the ID of everything that is added to a machine.
	prefix   = "swarmboot-"
	memoryID = prefix + "memory"
	// defaultMemory is what QEMU gives a guest without -m, and memoryUnit what it rounds a size up to.
	defaultMemory, memoryUnit = 128 << 20, 8 << 10
	agentPort                 = "org.qemu.guest_agent.0"
	// agentSlot is above the slots that QEMU hands out first, and below those of q35's own devices. So no device of the user's moves.
	agentSlot = "0x18"
)

// options are a QEMU's arguments, without the program.
type options []option

// An option is a word such as -m, with the word after it if that is its value.
type option []string

func (o option) name() string { return strings.TrimLeft(o[0], "-") }

func (o option) value() string { return strings.Join(o[1:], "") }

// parseOptions needs no list of QEMU's options, since the only value that often begins with a dash is the kernel's command line.
func parseOptions(arguments []string) (all options) {
	for _, word := range arguments {
		if n := len(all); n > 0 && len(all[n-1]) == 1 && (!strings.HasPrefix(word, "-") || all[n-1].name() == "append") {
			all[n-1] = append(all[n-1], word)
		} else {
			all = append(all, option{word})
		}
	}
	return all
}

// firstKeys names the key that the first item of an option's list may leave out.
var firstKeys = map[string]string{"m": "size", "machine": "type", "M": "type", "object": "qom-type", "device": "driver", "chardev": "backend", "netdev": "type", "numa": "type", "fw_cfg": "name"}

// fields reads the value as a list of KEY=VALUE, or as JSON.
func (o option) fields() map[string]string {
	fields := map[string]string{}
	var members map[string]json.RawMessage
	if json.Unmarshal([]byte(o.value()), &members) == nil {
		for key, text := range members {
			value := string(text)
			_ = json.Unmarshal(text, &value) // what is no string stays as it was written
			fields[key] = value
		}
		return fields
	}
	for i, item := range hypervisor.SplitOptions(o.value()) {
		key, value, found := strings.Cut(strings.ReplaceAll(item, ",,", ","), "=")
		if !found && i == 0 {
			key, value = firstKeys[o.name()], key
		} else if !found {
			value = "on"
		}
		fields[key] = value
	}
	return fields
}

func (all options) named(names ...string) options {
	return slices.DeleteFunc(slices.Clone(all), func(o option) bool { return !slices.Contains(names, o.name()) })
}

func (all options) has(names ...string) bool { return len(all.named(names...)) > 0 }

// last returns the value that the options leave a key with.
func (all options) last(key string) (value string) {
	for _, o := range all {
		value = cmp.Or(o.fields()[key], value)
	}
	return value
}

// find returns the fields of the option with that name whose key has that value, or nil.
func (all options) find(name, key, value string) map[string]string {
	for _, o := range all.named(name) {
		if fields := o.fields(); fields[key] == value {
			return fields
		}
	}
	return nil
}

func (all options) machineType() string { return all.named("machine", "M").last("type") }

func (o option) isMemory() bool {
	return o.name() == "object" && strings.HasPrefix(o.fields()["qom-type"], "memory-backend-")
}

func (o option) isGenerationID() bool {
	return o.name() == "device" && o.fields()["driver"] == "vmgenid"
}

func (o option) usesStdio() bool { return strings.Contains(o.value(), "stdio") }

// check refuses a command that no snapshot can come from or go into.
func (all options) check(program string) error {
	if name := filepath.Base(program); strings.HasPrefix(name, "qemu-system-") && name != "qemu-system-x86_64" {
		return fmt.Errorf("only x86-64 guests have snapshots, and the command runs %s", name)
	}
	machine := all.named("machine", "M")
	if kind := all.machineType(); kind == "microvm" || kind == "isapc" || machine.last("acpi") == "off" || all.has("no-acpi") {
		return errors.New("clones need a generation ID, which only the machine types pc and q35 can give, with ACPI")
	}
	if clock := all.named("rtc").last("clock"); clock != "" && clock != "host" {
		return fmt.Errorf("with -rtc clock=%s, a clone's hardware clock would be wrong: leave it out", clock)
	}
	memories := 0
	for _, o := range all {
		switch name := o.name(); {
		case name == "loadvm" || name == "preconfig" || name == "incoming":
			return fmt.Errorf("%s also decides how the guest starts: leave it out", o[0])
		case name == "readconfig":
			return errors.New("-readconfig may have options that cannot be compared, such as -fw_cfg: put its settings in the command")
		case name == "snapshot":
			return errors.New("-snapshot keeps the guest's writes from its disk, which is a private copy already: leave it out")
		case name == "device" && strings.HasPrefix(o.fields()["driver"], "vhost-user"), name == "netdev" && o.fields()["type"] == "vhost-user":
			return errors.New("a vhost-user device needs memory that it can write to, and a clone's is private: use {drive} for a disk")
		case o.isMemory():
			memories++
		}
	}
	if memories > 1 {
		return fmt.Errorf("a snapshot holds one memory backend, and the command has %d", memories)
	} else if memories == 1 && all.mainMemory() == nil {
		return errors.New("a snapshot holds only the guest's main memory, and the command has a memory backend for something else")
	}
	return nil
}

// mainMemory returns the fields of the user's own backend for the guest's memory, or nil.
func (all options) mainMemory() map[string]string {
	if id := cmp.Or(all.named("machine", "M").last("memory-backend"), all.named("numa").last("memdev")); id != "" {
		return all.find("object", "id", id)
	}
	return nil
}

var sizeText = lazy.Regexp(`^(?i)(\d+(?:\.\d*)?)([bkmgt]?)$`)

func (all options) memorySize() (int64, error) {
	text, unit := "", "m"
	for _, o := range all {
		if size := o.fields()["size"]; size != "" && o.name() == "m" {
			text, unit = size, "m"
		} else if size := (options{o}).named("machine", "M").last("memory.size"); size != "" {
			text, unit = size, "b"
		}
	}
	if text == "" {
		text, unit = all.mainMemory()["size"], "b"
	}
	if text == "" {
		return defaultMemory, nil
	}
	if match := sizeText().FindStringSubmatch(text); match != nil {
		number, _ := strconv.ParseFloat(match[1], 64) // the pattern has seen to that
		size := math.Ldexp(number, 10*strings.Index("bkmgt", strings.ToLower(cmp.Or(match[2], unit))))
		if size >= 1 && size < 1<<50 {
			return (int64(size) + memoryUnit - 1) / memoryUnit * memoryUnit, nil
		}
	}
	return 0, fmt.Errorf("%.40q is not a size of memory, such as 512M or 2G", text)
}

// additions are what a machine gains, both to be saved and to resume.
type additions struct {
	memoryPath     string
	memorySize     int64
	memoryAccess   string // the backend's options for that
	monitor, agent int    // QEMU's descriptors
}

// with returns the arguments of a machine whose memory is a file, and which has a monitor, a generation ID and a port for a guest agent.
func (all options) with(a additions) (arguments []string) {
	inNode := false
	for _, o := range all {
		switch {
		case o.isMemory(), o.isGenerationID(), o.name() == "mem-path", o.name() == "mem-prealloc": // the last would copy every page
			continue
		case o.name() == "numa" && o.fields()["memdev"] != "":
			o, inNode = option{o[0], strings.Replace(o.value(), "memdev="+o.fields()["memdev"], "memdev="+memoryID, 1)}, true
		}
		arguments = append(arguments, o...)
	}
	add := func(name, format string, values ...any) {
		arguments = append(arguments, name, fmt.Sprintf(format, values...))
	}
	add("-object", "memory-backend-file,id=%s,size=%d,mem-path=%s,%s", memoryID, a.memorySize, hypervisor.OptionValue(a.memoryPath), a.memoryAccess)
	if !inNode {
		add("-machine", "memory-backend=%s", memoryID)
	}
	add("-device", "vmgenid,id=%sgeneration,guid=auto", prefix)
	if all.ownAgent() == nil {
		add("-chardev", "socket,id=%sagent,fd=%d", prefix, a.agent)
		add("-device", "virtio-serial-pci,id=%sports,addr=%s,max_ports=2", prefix, agentSlot)
		add("-device", "virtserialport,id=%[1]sport,bus=%[1]sports.0,chardev=%[1]sagent,name=%s", prefix, agentPort)
	}
	// Any monitor turns off the one that -nographic puts on the console, and Ctrl-A x with it.
	if all.has("nographic") && !all.has("nodefaults", "serial", "monitor", "qmp", "qmp-pretty", "mon") && all.find("device", "driver", "isa-serial") == nil {
		add("-serial", "mon:stdio")
	}
	add("-chardev", "socket,id=%smonitor,fd=%d", prefix, a.monitor)
	add("-mon", "chardev=%smonitor,mode=control", prefix)
	return arguments
}

// ownAgent returns the fields of the -chardev on which the user's command has a guest agent, or nil.
func (all options) ownAgent() map[string]string {
	port := all.find("device", "name", agentPort)
	if port == nil {
		return nil
	} else if chardev := all.find("chardev", "id", port["chardev"]); chardev != nil {
		return chardev
	}
	return map[string]string{}
}

// standsFor reports whether the command leaves the version of its machine type to QEMU, and that type is one of the versions.
func (all options) standsFor(versioned string) bool {
	family := map[string]string{"": "pc-i440fx-", "pc": "pc-i440fx-", "q35": "pc-q35-"}[all.machineType()]
	return family != "" && strings.HasPrefix(versioned, family)
}
