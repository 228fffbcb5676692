// Package known shows the bugs that are still open, each by a script that is expected to fail.
//
// A script is named after its bug's ID and takes the path of swarmboot. It exits 1 on the bug, 0 when the product is right,
// and 2 if its own set-up failed. With CONTROL=1 it leaves the trigger out, and exits 0.
package known

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"swarmboot/internal/lab/rigtest"
	"swarmboot/test/must"
)

const (
	root = "../.."
	// tries is how often a script must pass before its bug counts as gone.
	tries      = 3
	scriptTime = 5 * time.Minute
	// A script with this line depends on a race or on the machine's speed, so its passing proves nothing.
	sometimes = "\n# Shows only sometimes.\n"
	// A script with this line measures time or takes the whole machine.
	alone = "\n# Runs alone.\n"
)

func TestMain(m *testing.M) { os.Exit(rigtest.Main{M: m}.Run()) }

func scripts() []string { return must.Get(filepath.Glob("*.sh")) }

// idOf makes N73 of n073-hung-cache.sh.
func idOf(script string) string {
	name, _, _ := strings.Cut(strings.ToUpper(script), "-")
	return name[:1] + strings.TrimLeft(name[1:], "0")
}

func TestTheKnownIssuesAreThoseWithAScript(t *testing.T) {
	_, section, _ := strings.Cut(string(must.Get(os.ReadFile(root+"/README.md"))), "\n## Known issues\n")
	section, _, _ = strings.Cut(section, "\n## ")
	listed := regexp.MustCompile(`\b[NX]\d+\b`).FindAllString(section, -1)
	var shown []string
	for _, script := range scripts() {
		shown = append(shown, idOf(script))
		if !slices.Contains(listed, idOf(script)) {
			t.Errorf("the README's known issues lack %s", idOf(script))
		}
	}
	for _, id := range listed {
		if !slices.Contains(shown, id) {
			t.Errorf("no script shows the known issue %s", id)
		}
	}
}

func TestEachKnownBugStillShows(t *testing.T) {
	rigtest.NeedRoot(t)
	binary := rigtest.Binary(t)
	eachScript(t, scripts(), max(2, runtime.NumCPU()/4), func(t *testing.T, script, text string) {
		for range tries {
			switch code, out := run(t, script, binary); {
			case code == 1:
				t.Logf("it fails, as expected:\n%s", out)
				return
			case code != 0:
				t.Skipf("it could not be set up here (exit code %d):\n%s", code, out)
			case strings.Contains(text, sometimes):
				t.Skipf("it did not show this time, and may be gone:\n%s", out)
			}
		}
		t.Errorf("%s is gone: give it a test of its own and a file in journal/bugs, and remove %s and its known issue", idOf(script), script)
	})
}

// eachScript makes a test of each script. Those that run alone come first, while no test is parallel yet.
// Of the others it runs so many together, beside those of other tests.
func eachScript(t *testing.T, scripts []string, together int, test func(t *testing.T, script, text string)) {
	places := make(chan struct{}, together)
	for _, script := range scripts {
		text := string(must.Get(os.ReadFile(script)))
		t.Run(idOf(filepath.Base(script)), func(t *testing.T) {
			if !strings.Contains(text, alone) {
				t.Parallel()
			}
			places <- struct{}{}
			defer func() { <-places }()
			test(t, script, text)
		})
	}
	t.Parallel() // the subtests that have paused go on only once this test returns
}

// The scripts in fixed need a sick device, or an earlier release, that only they know how to make.
func TestEachFixedBugStaysFixed(t *testing.T) {
	rigtest.NeedRoot(t)
	binary := rigtest.Binary(t)
	eachScript(t, must.Get(filepath.Glob("fixed/*.sh")), max(1, runtime.NumCPU()/8), func(t *testing.T, script, _ string) {
		if code, out := run(t, script, binary); code == 1 {
			t.Error(out)
		} else if code != 0 {
			t.Skipf("it could not be set up here (exit code %d):\n%s", code, out)
		}
	})
}

// run gives a script a network and mounts of its own, since scripts use fixed ports.
func run(t *testing.T, script, binary string) (code int, output string) {
	ctx, cancel := context.WithTimeout(t.Context(), scriptTime)
	defer cancel()
	log := must.Get(os.Create(filepath.Join(t.TempDir(), "log")))
	defer log.Close()
	cmd := exec.CommandContext(ctx, "unshare", "--net", "--mount", "sh", "-c", `ip link set lo up && exec bash "$@"`, "sh", must.Get(filepath.Abs(script)), binary)
	cmd.Dir, cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = root, log, log, &syscall.SysProcAttr{Setpgid: true}
	cmd.Cancel, cmd.WaitDelay = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGTERM) }, 20*time.Second
	if err := cmd.Run(); err != nil && !errors.As(err, new(*exec.ExitError)) {
		return -1, err.Error()
	}
	return cmd.ProcessState.ExitCode(), string(must.Get(os.ReadFile(log.Name())))
}
