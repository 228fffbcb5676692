package clients

import (
	"fmt"
	"math"

	"swarmboot/internal/platform/process"
)

// marker is an empty file whose name says who uses the disk; see docs/formats/vm.md.
type marker struct {
	id   process.ID
	role Role
}

const (
	markerName   = "v2 %d %d %d %s %s"
	markerNameV1 = "v1 %d %d %s %s"
	// visitName is the file that stands for visits under way.
	visitName = "visit"
	// touchName is made and removed at once, to set the folder's time.
	touchName = "touch"
	// unknownNamespace is that of a process which version 1 noted without a PID, because the node could not see it.
	unknownNamespace = math.MaxUint32
)

func (m marker) name() string {
	return fmt.Sprintf(markerName, m.id.Namespace, m.id.PID, m.id.Start, m.role, m.id.Boot)
}

// parseMarker reads a file's name, whose last field is empty if the boot ID was hidden. Version 1 names no namespace, so the caller does.
func parseMarker(name string, v1Namespace uint64) (m marker, ok bool) {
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
