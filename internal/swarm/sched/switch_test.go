package sched

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"swarmboot/test/must"
)

// This proves that each scenario needs its rule. It is off because it builds the package once for each rule. Turn it on after changing
// a rule or a scenario, as CI's lane lint does. See journal/scheduler.md.
var switchOff = flag.Bool("switch-off", false, "build the scheduler once without each rule, and check that its scenario fails")

// ruleSwitch matches a scenario's "off" comment and its name.
var ruleSwitch = regexp.MustCompile(`(?m)^(?:# off: (\S+): (.+) => ?(.*)\n)?rule (\S+)$`)

func TestEachScenarioFailsWithoutItsRule(t *testing.T) {
	if !*switchOff {
		t.Skip("builds the package once for each rule; run with -switch-off, as CI does")
	}
	for _, path := range must.Get(filepath.Glob("testdata/scenarios/*")) {
		for _, match := range ruleSwitch.FindAllStringSubmatch(string(must.Get(os.ReadFile(path))), -1) {
			file, on, off, rule := match[1], match[2], match[3], match[4]
			t.Run(rule, func(t *testing.T) {
				t.Parallel()
				source, err := os.ReadFile(file)
				if err != nil || strings.Count(string(source), on) != 1 {
					t.Fatalf("the file %q must have %q exactly once", file, on)
				}
				out := playWith(t, file, strings.Replace(string(source), on, off, 1), rule)
				if !strings.Contains(out, "--- FAIL: TestScenarios") || strings.Contains(out, "panic:") {
					t.Errorf("the transcript must differ, but the run said:\n%s", out)
				}
			})
		}
	}
}

// playWith plays one scenario on a scheduler in which one file has other contents.
func playWith(t *testing.T, file, source, rule string) string {
	changed, overlay := filepath.Join(t.TempDir(), "changed.go"), filepath.Join(t.TempDir(), "overlay.json")
	replace := must.Get(json.Marshal(map[string]any{"Replace": map[string]string{must.Get(filepath.Abs(file)): changed}}))
	for path, data := range map[string][]byte{changed: []byte(source), overlay: replace} {
		if err := os.WriteFile(path, data, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	out, _ := exec.Command("go", "test", "-vet=off", "-gcflags=-N -l", "-ldflags=-s -w", "-overlay", overlay, "-run", "TestScenarios", ".", "-only", rule).CombinedOutput()
	return string(out)
}
