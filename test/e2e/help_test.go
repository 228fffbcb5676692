package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"swarmboot/internal/lab/rigtest"
	"swarmboot/test/must"
)

// inBash runs a script with the program on its PATH, and returns all that it printed.
func inBash(t *testing.T, script string) string {
	t.Helper()
	dir := t.TempDir()
	must.Pass(t, os.Symlink(rigtest.Binary(t), filepath.Join(dir, "swarmboot")))
	bash := exec.CommandContext(t.Context(), "bash", "-c", script)
	bash.Dir, bash.Env = dir, []string{"PATH=" + dir + ":" + os.Getenv("PATH"), "SWARMBOOT_CONFIG=" + os.DevNull}
	out, _ := bash.CombinedOutput() // a script that cares prints the status
	return string(out)
}

func TestTheUsualWaysToAskForHelpAndTheVersion(t *testing.T) {
	t.Parallel()
	for usual, same := range map[string]string{
		"--version": "version", "help": "--help", "help attach": "attach --help", "help lab storm": "lab storm --help",
	} {
		got := inBash(t, "SWARMBOOT_CONFIG=absent SWARMBOOT_DATA= swarmboot "+usual+"; echo $?")
		if want := inBash(t, "swarmboot "+same) + "0\n"; got != want || !strings.Contains(got, "swarmboot ") {
			t.Errorf("%s printed %q, want %q", usual, got, want)
		}
	}
	for script, want := range map[string]string{
		"swarmboot help atach; echo $?": `one of "attach", "detach"?` + "\n2\n",
		// Pipelines set such variables for ends of their own, and they must not turn every command into one that does nothing.
		"SWARMBOOT_VERSION=1 SWARMBOOT_CHECK_SETTINGS=1 COMP_LINE=s swarmboot status --data . 2>&-; echo $?": "75\n",
		"swarmboot keygen --out k --check-settings; echo $? k*":                                              "0 k*\n",
		"SWARMBOOT_RACK= swarmboot node --origins a:1 --check-settings; echo $?":                             "\n2\n",
	} {
		if got := inBash(t, script); !strings.HasSuffix(got, want) {
			t.Errorf("%s printed %q, want %q at the end", script, got, want)
		}
	}
}

func TestBashCompletesCommandsFlagsAndChoices(t *testing.T) {
	t.Parallel()
	for line, want := range map[string][]string{
		"swarmboot at": {"attach"}, "swarmboot lab s": {"simulate", "storm"}, "swarmboot attach rc --over": {"--overlay-limit"},
		"swarmboot attach rc --format q": {"qemu"},
	} {
		got := strings.Fields(inBash(t, `eval "$(swarmboot completion bash)"; eval "set -- $(complete -p swarmboot)"; COMP_LINE='`+line+`' ${@: -2:1}`))
		if slices.Sort(got); !slices.Equal(got, want) {
			t.Errorf("%q goes on with %q, want %q", line, got, want)
		}
	}
}
