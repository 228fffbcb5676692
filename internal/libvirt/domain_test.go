package libvirt

import (
	"strings"
	"testing"

	"swarmboot/test/must"
)

func TestADomainDoesNotStartUnderASnapshot(t *testing.T) {
	const (
		source = `<source protocol="nbd"><host transport="unix" socket="/run/vms//s"/></source>`
		ours   = `<disk type="network"><driver type="raw"/>` + source + `</disk>`
		qcow2  = `<disk type="file"><driver type="qcow2"/>`
	)
	for disks, refused := range map[string]bool{
		ours:                             false,
		ours + qcow2 + `</disk>`:         false,
		qcow2 + `<backingStore/></disk>`: false,
		qcow2 + `</disk>`:                true,
		ours + qcow2 + `<backingStore type="file"><backingStore type="network">` + source + `<backingStore/></backingStore></backingStore></disk>`: true,
	} {
		domain := must.Get(ReadDomain(strings.NewReader(`<domain><metadata><disk xmlns="urn:swarmboot:libvirt:1" image="rc" socket="/run/vms/s"/></metadata>` +
			`<devices>` + disks + `</devices></domain>`)))
		if err := domain.CheckStart(); (err != nil) != refused {
			t.Errorf("%s gave %v", disks, err)
		}
	}
}

func TestADiskAmongQEMUsArgumentsIsNoSnapshot(t *testing.T) {
	domain := must.Get(ReadDomain(strings.NewReader(`<domain xmlns:qemu="http://libvirt.org/schemas/domain/qemu/1.0">` +
		`<metadata><disk xmlns="urn:swarmboot:libvirt:1" image="rc" socket="/run/vms/s"/></metadata>` +
		`<devices><disk type="file"><driver type="qcow2"/></disk></devices>` +
		`<qemu:commandline><qemu:arg value="-blockdev"/><qemu:arg value="driver=nbd,server.path=/run/vms/s"/></qemu:commandline></domain>`)))
	must.Pass(t, domain.CheckStart())
}
