package hypervisor

import (
	"encoding/xml"
	"strings"
	"testing"
)

var awkward = Export{Name: "vm", Socket: `/srv/a,readonly=off "b" <c> & 'd'/vm.sock`, ReadOnly: true}

func TestAPathStaysTextForQEMU(t *testing.T) {
	drive := awkward.QEMU()
	if !strings.Contains(drive, `,file.server.path=/srv/a,,readonly=off "b" <c> & 'd'/vm.sock,`) || !strings.HasSuffix(drive, ",readonly=on") {
		t.Error(drive)
	}
}

func TestAPathStaysTextForLibvirt(t *testing.T) {
	var disk struct {
		Host struct {
			Socket string `xml:"socket,attr"`
		} `xml:"source>host"`
		Reconnect struct {
			Delay int `xml:"delay,attr"`
		} `xml:"source>reconnect"`
		ReadOnly *struct{} `xml:"readonly"`
	}
	err := xml.Unmarshal([]byte(awkward.Libvirt()), &disk)
	if err != nil || disk.Host.Socket != awkward.Socket || disk.Reconnect.Delay == 0 || disk.ReadOnly == nil {
		t.Errorf("%s gave %+v, %v", awkward.Libvirt(), disk, err)
	}
}
