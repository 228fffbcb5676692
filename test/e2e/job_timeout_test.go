package e2e

import (
	"strings"
	"testing"
)

func TestAJobThatRunsOutOfTimeHasAVerdictOfItsOwn(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 1).up()
	o.publish("rc", "gen:16MiB")
	// Each command gets the same verdict, even if it is ended before it has set its trap.
	for name, script := range map[string]string{
		"obedient": "exec sleep 1000",
		"content":  "trap 'exit 0' TERM; sleep 1000 & wait",
		"deaf":     "trap '' TERM; sleep 1000",
		"stopped":  "kill -STOP $$",
	} {
		run := o.command(t.Context(), "run rc --json --timeout 1s --keep-on-failure --vm "+name+" -- sh -c")
		run.Args = append(run.Args, script)
		output, _ := run.CombinedOutput() // returns only once no process of the job has the pipe
		for _, want := range []string{`"exit_code":124,"timed_out":true`, "timed out after 1s"} {
			if !strings.Contains(string(output), want) || run.ProcessState.ExitCode() != 124 {
				t.Errorf("the %s job ended with %v, and said %s, not %s", name, run.ProcessState, output, want)
			}
		}
	}
	o.wantDisks("content* deaf* obedient* stopped*")
	o.startJob("--timeout 7d").exit(0)

	own := o.command(t.Context(), "run rc --json --timeout 7d -- sh -c")
	own.Args = append(own.Args, ": {drive}; exit 124")
	output, _ := own.CombinedOutput()
	if strings.Contains(string(output), "timed") || own.ProcessState.ExitCode() != 124 {
		t.Errorf("a command's own 124 gave %v: %s", own.ProcessState, output)
	}
	if !strings.Contains(string(output), "finds it in $SWARMBOOT_DRIVE") {
		t.Errorf("a placeholder inside a script passed in silence: %s", output)
	}
}
