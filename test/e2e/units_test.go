package e2e

import (
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"swarmboot/test/must"
)

// Go's runtime chooses how a crash ends, with exit code 2 or by a signal, so a unit may make no exception.
func TestTheUnitsRestartADaemonHoweverItEnds(t *testing.T) {
	for _, daemon := range []string{"node", "origin"} {
		unit := string(must.Get(os.ReadFile("../../packaging/swarmboot-" + daemon + ".service")))
		lines := strings.Split(unit, "\n")
		if !slices.Contains(lines, "Restart=always") || !slices.Contains(lines, "StartLimitIntervalSec=0") {
			t.Errorf("the %s's unit does not restart it without end", daemon)
		}
		if exception := regexp.MustCompile(`(?m)^RestartPrevent.*`).FindString(unit); exception != "" {
			t.Errorf("the %s's unit has %s", daemon, exception)
		}
	}
}
