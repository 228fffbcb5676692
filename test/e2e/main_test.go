// Package e2e tests the real binary, as its users run it.
package e2e

import (
	"os"
	"os/exec"
	"testing"

	"swarmboot/internal/lab/probe"
	"swarmboot/internal/lab/rigtest"
)

func TestMain(m *testing.M) { os.Exit(rigtest.Main{M: m}.Run()) }

// tool runs another project's program, and returns its output. Outside CI, a missing one skips the test.
func tool(t *testing.T, argv ...string) string {
	t.Helper()
	if _, err := exec.LookPath(argv[0]); err != nil {
		rigtest.SkipOutsideCI(t, "this test needs %s", argv[0])
	}
	cmd := probe.Command(t.Context(), argv...)
	cmd.Dir = t.TempDir()
	out, err := probe.Output(cmd)
	if err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	return out
}
