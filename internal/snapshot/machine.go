package snapshot

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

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
