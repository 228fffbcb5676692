package e2e

import (
	"bytes"
	"os"
	"os/exec"
	"strings"
	"testing"

	"swarmboot/test/must"
)

func TestABrokenLibvirtHookFailsOnlyItsOwnDomainsStart(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 1)
	o.write("typo.toml", []byte("[node]\ncache-sise = '1GiB'\n"))
	o.write("uninstalled", bytes.ReplaceAll(must.Get(os.ReadFile("../../packaging/libvirt-hook")), []byte("/usr/bin/swarmboot"), []byte(o.path("gone"))))
	const ours = `<domain><metadata><s:disk xmlns:s="urn:swarmboot:libvirt:1" image="rc" socket="/s"/></metadata></domain>`
	const other = `<domain><description>not on urn:swarmboot:libvirt:1</description></domain>`
	for _, domain := range []string{ours, other} {
		for _, operation := range []string{"prepare", "start", "started", "reconnect", "attach", "stopped"} {
			mistyped := o.command(t.Context(), "libvirt-hook -- web "+operation+" begin -")
			mistyped.Env = append(mistyped.Environ(), "SWARMBOOT_CONFIG="+o.path("typo.toml"))
			for _, hook := range []*exec.Cmd{mistyped, exec.CommandContext(t.Context(), "sh", o.path("uninstalled"), "web", operation, "begin", "-")} {
				hook.Stdin = strings.NewReader(domain)
				if out, err := hook.CombinedOutput(); (err != nil) != (domain == ours && operation == "prepare") {
					t.Errorf("%v on %s: %v: %s", hook.Args, domain, err, out)
				}
			}
		}
	}
}
