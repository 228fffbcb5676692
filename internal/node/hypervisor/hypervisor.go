// Package hypervisor describes a disk to QEMU and to libvirt.
package hypervisor

import (
	"encoding/json"
	"encoding/xml"
	"fmt"
	"strings"
)

// ReconnectSeconds is how long a guest waits for its node to come back before its requests fail.
const ReconnectSeconds = 600

// openSeconds is how long QEMU waits for the node at its start. Its tries come after 1, 3, 7 and 15 s.
const openSeconds = 20

// Export is an NBD export on a Unix socket.
type Export struct {
	Name, Socket string
	ReadOnly     bool
	Index        int // among its VM's disks, below 26. After the first, Name is the disk's own
}

// Blockdev is the argument of QEMU's -blockdev and of QMP's blockdev-add, lacking only a node-name.
type Blockdev map[string]any

// Blockdev describes the export in QEMU's JSON.
func (e Export) Blockdev() Blockdev {
	return Blockdev{
		"driver": "nbd", "export": e.Name, "server": map[string]string{"type": "unix", "path": e.Socket},
		"open-timeout": openSeconds, "reconnect-delay": ReconnectSeconds, "read-only": e.ReadOnly, "discard": "unmap",
	}
}

// NamedBlockdev is the value of a -blockdev option, for QEMU or its storage daemon. The node's name is "disk",
// or "disk-NAME" for a further disk.
func (e Export) NamedBlockdev() string {
	blockdev := e.Blockdev()
	blockdev["node-name"] = "disk"
	if e.Index > 0 {
		blockdev["node-name"] = "disk-" + e.Name
	}
	text, _ := json.Marshal(blockdev) // it holds only strings, numbers and booleans
	return string(text)
}

// Device is the argument of QEMU's -device and of QMP's device_add, lacking only a drive.
type Device map[string]any

// Device describes the guest's side of the disk in QEMU's JSON. Like every form here, it passes a failed write
// on to the guest, where QEMU would by default pause the VM on ENOSPC.
func (Export) Device() Device {
	return Device{"driver": "virtio-blk", "werror": "report", "rerror": "report"}
}

// QEMU is the value of a -drive option: one argument, not quoted for a shell.
// The format is stated, so that a guest cannot write a header that QEMU would later believe.
func (e Export) QEMU() string {
	drive := fmt.Sprintf("if=virtio,werror=report,rerror=report,format=raw,discard=unmap,"+
		"file.driver=nbd,file.server.type=unix,file.server.path=%s,file.export=%s,file.open-timeout=%d,file.reconnect-delay=%d",
		OptionValue(e.Socket), OptionValue(e.Name), openSeconds, ReconnectSeconds)
	if e.ReadOnly {
		drive += ",readonly=on"
	}
	return drive
}

// OptionValue keeps text one value in a list of QEMU's options.
func OptionValue(text string) string { return strings.ReplaceAll(text, ",", ",,") }

// Libvirt is a <disk> element of a domain's XML.
func (e Export) Libvirt() string {
	more := ""
	if e.Index > 0 {
		more += "\n  <serial>" + escapeXML(e.Name) + "</serial>"
	}
	if e.ReadOnly {
		more += "\n  <readonly/>"
	}
	return fmt.Sprintf(`<disk type="network" device="disk">
  <driver name="qemu" type="raw" discard="unmap" error_policy="report"/>
  <source protocol="nbd" name="%s">
    <host transport="unix" socket="%s"/>
    <reconnect delay="%d"/>
  </source>
  <target dev="vd%c" bus="virtio"/>%s
</disk>`, escapeXML(e.Name), escapeXML(e.Socket), ReconnectSeconds, 'a'+e.Index, more)
}

func escapeXML(text string) string {
	var out strings.Builder
	_ = xml.EscapeText(&out, []byte(text)) // a Builder takes every write
	return out.String()
}
