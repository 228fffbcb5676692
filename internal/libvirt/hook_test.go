package libvirt

import (
	"strings"
	"testing"

	"swarmboot/internal/node/records"
	"swarmboot/test/must"
)

func TestEachDomainHasAVMNameOfItsOwn(t *testing.T) {
	long, seen := strings.Repeat("x", 200), map[string]bool{}
	for _, domain := range []string{"web", "Debian 12", "Debian+12", "Debian_12", "bücher", long + "1", long + "2"} {
		vm := VMName(domain)
		must.Pass(t, records.CheckName(vm))
		if seen[vm] {
			t.Errorf("two domains are called %s", vm)
		}
		seen[vm] = true
	}
	if !seen["libvirt-web"] {
		t.Errorf("a plain name has changed: %v", seen)
	}
}
