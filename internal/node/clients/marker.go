package clients

import (
	"fmt"
	"math"
	"strconv"
	"strings"

	"swarmboot/internal/platform/process"
)

// marker is an empty file whose name says who uses the disk; see docs/formats/vm.md.
type marker struct {
	id   process.ID
	role Role
	// disks has a bit for each slot that the process is connected to or cut off from. It is 0 for a VM with one disk.
	disks uint64
}

const (
	markerName   = "v2 %d %d %d %s %s"
	markerNameV1 = "v1 %d %d %s %s"
	disksField   = " disks="
	// visitName is the file that stands for visits under way.
	visitName = "visit"
	// touchName is made and removed at once, to set the folder's time.
	touchName = "touch"
	// unknownNamespace is that of a process which version 1 noted without a PID, because the node could not see it.
	unknownNamespace = math.MaxUint32
)

func (m marker) name() string {
	name := fmt.Sprintf(markerName, m.id.Namespace, m.id.PID, m.id.Start, m.role, m.id.Boot)
	if m.disks != 0 {
		name += disksField + strconv.FormatUint(m.disks, 16)
	}
	return name
}

// parseMarker reads a file's name, whose last field is empty if the boot ID was hidden. Version 1 names no namespace, so the caller does.
func parseMarker(name string, v1Namespace uint64) (m marker, ok bool) {
	name, disks, _ := strings.Cut(name, disksField)
	m.disks, _ = strconv.ParseUint(disks, 16, 64) // it is 0 without the field
	if fields, _ := fmt.Sscanf(name, markerName, &m.id.Namespace, &m.id.PID, &m.id.Start, &m.role, &m.id.Boot); fields >= 4 {
		return m, true
	}
	fields, _ := fmt.Sscanf(name, markerNameV1, &m.id.PID, &m.id.Start, &m.role, &m.id.Boot)
	m.id.Namespace = v1Namespace
	if m.id.PID == 0 {
		m.id.Namespace = unknownNamespace
	}
	return m, fields >= 3
}
