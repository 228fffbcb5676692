package libvirt

import (
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"syscall"

	"swarmboot/internal/platform/process"
)

// stampNamespace is not that of the request for a disk, since libvirt replaces a namespace's element as a whole.
const stampNamespace = "urn:swarmboot:libvirt:run:1"

// stamp has the driver put a new stamp into the XML of the domain's present run. The driver does that only once the hook and the start
// have ended, so virsh is left to wait for it. Each stamp is asked for once, so no two runs get the same one, however late that is.
//
// A failure must not stop the guest. It leaves the run without a stamp of its own, and a restore then says so.
func (d Driver) stamp(domain Domain) {
	if !slices.ContainsFunc(d.processes(), func(id process.ID) bool { return id.PID == os.Getpid() }) { // the domain is another driver's
		return
	}
	virsh := exec.Command("virsh", "--connect", d.URI, "metadata", "--domain", domain.UUID, "--live",
		"--uri", stampNamespace, "--key", "swarmbootrun", "--set", fmt.Sprintf("<run stamp='%s'/>", rand.Text()))
	virsh.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if virsh.Start() == nil {
		_ = virsh.Process.Release()
	}
}

// ownStamp returns the stamp that only this run of the domain has had. If it has none, that is one that no file has.
func ownStamp(domain Domain, inherited string) string {
	if stamp := domain.stamp(); stamp != "" && stamp != inherited {
		return stamp
	}
	return rand.Text()
}
