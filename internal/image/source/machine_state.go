package source

import (
	"bytes"
	"encoding/binary"
	"io"
	"strings"

	"swarmboot/internal/platform/streams"
)

const (
	// uefiVariables is the GUID of the firmware volume in which UEFI keeps its variables.
	uefiVariables = "\x8d\x2b\xf1\xff\x96\x76\x8b\x4c\xa9\x85\x27\x47\x07\x5b\x4f\x50"
	// largestFlash is the flash memory of QEMU's Arm machine.
	largestFlash = 64 << 20
	// firstClusterWithin is room for all that QEMU puts before the first cluster of so small a qcow2 image.
	firstClusterWithin = 1 << 20
)

// isMachineState reports whether an archive's file is one that a hypervisor keeps beside a VM's disk, in a disk's format or under a disk's name.
// It goes only by the names that hypervisors reserve, and by UEFI's own mark. It replaces the file's content with the same bytes.
func isMachineState(file *archivedFile, head []byte) (bool, error) {
	switch {
	case extensionOf(file.name) == ".vmgs": // Hyper-V's firmware and TPM, in a VHD with a GPT
		return true, nil
	case strings.HasSuffix(strings.ToLower(file.name), "-ctk.vmdk"): // VMware's list of changed blocks
		return !startsLikeDisk(head), nil
	case !isQcow2(head):
		return file.size <= largestFlash && isUEFIVariables(head), nil
	case len(head) < sectorSize || binary.BigEndian.Uint64(head[24:]) > largestFlash:
		return false, nil
	}
	start := make([]byte, firstClusterWithin)
	n, err := streams.Fill(file.content, start)
	switch {
	case streams.Failed(err):
		return false, err
	case err != nil:
		file.content = bytes.NewReader(start[:n])
	default:
		file.content = io.MultiReader(bytes.NewReader(start), file.content)
	}
	return isUEFIVariables(firstCluster(start[:n])), nil
}

func isUEFIVariables(head []byte) bool { return has(head, 16, uefiVariables) && has(head, 40, "_FVH") }

// firstCluster returns the start of a qcow2 image's disk, or nil unless that is uncompressed among the given bytes of the file.
func firstCluster(image []byte) []byte {
	const copiedFlag = 1 << 63 // Any other flag puts an offset out of range, or off its sector.
	at := uint64(40)           // The header has the L1 table's offset, that has the L2 table's, and that the cluster's.
	for range 3 {
		at = binary.BigEndian.Uint64(image[at:]) &^ copiedFlag
		if at == 0 || at%sectorSize != 0 || at > uint64(len(image)-sectorSize) {
			return nil
		}
	}
	return image[at:]
}
