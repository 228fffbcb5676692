package cli

import (
	"os"
	"strings"
	"testing"

	"swarmboot/test/must"
)

func TestSystemdLetsAStartTakeAsLongAsItNeeds(t *testing.T) {
	for _, daemon := range []string{"node", "origin"} {
		_, service, _ := strings.Cut(string(must.Get(os.ReadFile("../../packaging/swarmboot-"+daemon+".service"))), "[Service]")
		if !strings.Contains(service, "\nTimeoutStartSec=infinity\n") {
			t.Errorf("systemd kills the %s if it is not ready in 90 s", daemon)
		}
	}
}
