// Package known shows the bugs that are still open, each by a script that is expected to fail.
//
// A script is named after its bug's ID and takes the path of swarmboot. It exits 1 on the bug, 0 when the product is right,
// and 2 if its own set-up failed. With CONTROL=1 it leaves the trigger out, and exits 0.
package known

import (
	"context"
	"errors"
	"flag"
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

// Off by default, because these scripts hold real processes to deadlines, which they miss beside other tests.
// Turn it on where nothing else uses the cores, as CI's lanes do. See journal/ci-lanes.md.
var runTimed = flag.Bool("timed", false, "also run the scripts that need cores of their own")

func needQuietCores(t *testing.T) {
	if !*runTimed {
		t.Skip("run with -timed on cores that nothing else uses")
	}
}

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
	// The README has the issues that can lose data or answer wrongly, and this page has the rest.
	page := string(must.Get(os.ReadFile(root + "/docs/known-issues.md")))
	listed := regexp.MustCompile(`\b[NX]\d+\b`).FindAllString(section+"\n"+page, -1)
	var shown []string
	for _, script := range scripts() {
		shown = append(shown, idOf(script))
		if !slices.Contains(listed, idOf(script)) {
			t.Errorf("neither the README's known issues nor docs/known-issues.md list %s", idOf(script))
		}
	}
	for i, id := range listed {
		if slices.Contains(listed[:i], id) {
			t.Errorf("the known issue %s is listed twice", id)
		}
		if !slices.Contains(shown, id) {
			t.Errorf("no script shows the known issue %s", id)
		}
	}
}

func TestEachKnownBugStillShows(t *testing.T) {
	eachScript(t, slices.DeleteFunc(scripts(), showsSometimes), func(t *testing.T, script string) {
		if !bugShows(t, script, tries) {
			t.Errorf("%s is gone: give it a file in journal/bugs, move %s to fixed, and remove its known issue", idOf(script), script)
		}
	})
}

func TestBugsThatShowOnlySometimes(t *testing.T) {
	needQuietCores(t)
	eachScript(t, slices.DeleteFunc(scripts(), func(script string) bool { return !showsSometimes(script) }), func(t *testing.T, script string) {
		if !bugShows(t, script, 1) {
			t.Skip("it did not show this time, and may be gone")
		}
	})
}

// The scripts in fixed need a sick device, or an earlier release, that only they know how to make.
func TestEachFixedBugStaysFixed(t *testing.T) { eachPasses(t, "fixed/*.sh") }

// The scripts in timed need quiet cores. Each of their bugs also has a test that does not depend on time.
func TestEachTimedBugStaysFixed(t *testing.T) {
	needQuietCores(t)
	eachPasses(t, "timed/*.sh")
}

func eachPasses(t *testing.T, pattern string) {
	eachScript(t, must.Get(filepath.Glob(pattern)), func(t *testing.T, script string) {
		if code, out := run(t, script); code == 1 {
			t.Error(out)
		} else if code != 0 {
			rigtest.SkipOutsideCI(t, "it could not be set up here (exit code %d):\n%s", code, out)
		} else {
			t.Log(out) // which shows how near it came to its limits
		}
	})
}

func hasLine(script, line string) bool {
	return strings.Contains(string(must.Get(os.ReadFile(script))), line)
}

func showsSometimes(script string) bool { return hasLine(script, sometimes) }

// bugShows runs an open bug's script until it shows the bug, or has passed so many times.
// The test ends if the script can never be set up, since it would otherwise watch nothing.
func bugShows(t *testing.T, script string, passes int) bool {
	for unset := 0; passes > 0; {
		code, out := run(t, script)
		t.Logf("exit code %d:\n%s", code, out)
		switch code {
		case 0:
			passes--
		case 1:
			return true
		default:
			unset++
			if unset == tries {
				rigtest.SkipOutsideCI(t, "it could not be set up here")
			}
		}
	}
	return false
}

// places limits how many scripts run together. A script mostly waits, and has two cores for its bursts.
var places = make(chan struct{}, max(2, runtime.NumCPU()/2))

// eachScript makes a test of each script. Those that run alone come first, while no test is parallel yet.
func eachScript(t *testing.T, scripts []string, test func(t *testing.T, script string)) {
	rigtest.NeedRoot(t)
	for _, script := range scripts {
		t.Run(idOf(filepath.Base(script)), func(t *testing.T) {
			if !hasLine(script, alone) {
				t.Parallel()
			}
			places <- struct{}{}
			defer func() { <-places }()
			test(t, script)
		})
	}
	t.Parallel() // the subtests that have paused go on only once this test returns
}

// run gives a script a network and mounts of its own, since scripts use fixed ports.
func run(t *testing.T, script string) (code int, output string) {
	binary := rigtest.Binary(t)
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
