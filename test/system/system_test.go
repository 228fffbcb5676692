// Package system runs the scripts in its folders, each against real daemons in a sandbox of its own.
// A script is SUBJECT/NAME.sh, and its subtest is SUBJECT/NAME. ../README.md says how to write and run one.
package system

import (
	"context"
	"flag"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"swarmboot/internal/lab/rigtest"
	"swarmboot/test/must"
	"swarmboot/test/sandbox"
)

const (
	root = "../.."
	// tries is how often an open bug's script must pass before the bug counts as gone.
	tries      = 3
	scriptTime = 5 * time.Minute
)

// A mark is a line in a script's first comment that tells the runner how to treat it.
type mark string

const (
	openBug     mark = "Open bug."             // expected to fail, and listed in the known issues
	statedLimit mark = "Stated limit."         // expected to fail, as the manual says
	timed       mark = "Timed."                // holds real processes to a deadline
	sometimes   mark = "Shows only sometimes." // depends on a race or on the machine's speed, so its passing proves nothing
	alone       mark = "Runs alone."           // measures time or takes the whole machine
)

var (
	// Off by default, because these scripts hold real processes to deadlines, which they miss beside other tests.
	// Turn it on where nothing else uses the cores, as CI's lane does. See journal/ci-lanes.md.
	runTimed = flag.Bool("timed", false, "run the scripts that need cores of their own, instead of the others")
	program  = flag.String("program", "", "test the program at this absolute path, instead of building the checkout")
	together = flag.Int("together", max(3, runtime.NumCPU()), "how many scripts run at once; they mostly wait")
)

func TestMain(m *testing.M) {
	sandbox.Keep()
	flag.Parse()
	must.Do(flag.Set("test.parallel", strconv.Itoa(*together)))
	os.Exit(rigtest.Main{M: m}.Run())
}

type script struct{ name, text string }

func scripts() (all []script) {
	for _, path := range must.Get(filepath.Glob("*/*.sh")) {
		all = append(all, script{strings.TrimSuffix(path, ".sh"), string(must.Get(os.ReadFile(path)))})
	}
	return all
}

func (s script) is(m mark) bool { return strings.Contains(s.text, "\n# "+string(m)+"\n") }

func (s script) needsQuietCores() bool { return s.is(timed) || s.is(sometimes) }

var bugID = regexp.MustCompile(`\b[NX]\d+\b`)

// id is that of the bug which the script was written for.
func (s script) id() string { return bugID.FindString(s.text) }

func TestTheKnownIssuesAreThoseWithAScript(t *testing.T) {
	_, section, _ := strings.Cut(string(must.Get(os.ReadFile(root+"/README.md"))), "\n## Known issues\n")
	section, _, _ = strings.Cut(section, "\n## ")
	// The README has the issues that can lose data or answer wrongly, and this page has the rest.
	page := string(must.Get(os.ReadFile(root + "/docs/known-issues.md")))
	listed := bugID.FindAllString(section+"\n"+page, -1)
	var shown []string
	for _, s := range scripts() {
		if s.is(openBug) || s.is(statedLimit) {
			shown = append(shown, s.id())
		}
		if s.is(openBug) && !slices.Contains(listed, s.id()) {
			t.Errorf("neither the README's known issues nor docs/known-issues.md list %s, which %s shows", s.id(), s.name)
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

func TestEachStatedLimitNamesItsPlaceInThePromises(t *testing.T) {
	page := string(must.Get(os.ReadFile(root + "/docs/promises.md")))
	place := regexp.MustCompile(`\n# docs/promises\.md states it under "(.+)"\.\n`)
	for _, s := range scripts() {
		if match := place.FindStringSubmatch(s.text); s.is(statedLimit) && (match == nil || !strings.Contains(page, "# "+match[1]+"\n")) {
			t.Errorf("%s names no heading of docs/promises.md", s.name)
		}
	}
}

// TestScripts makes a test of each script. Those that run alone come first, while no test is parallel yet.
func TestScripts(t *testing.T) {
	rigtest.NeedRoot(t)
	for _, s := range scripts() {
		t.Run(s.name, func(t *testing.T) {
			if s.needsQuietCores() != *runTimed {
				t.Skipf("it runs with -timed=%v", s.needsQuietCores())
			}
			if !s.is(alone) {
				t.Parallel()
			}
			if s.is(openBug) || s.is(statedLimit) {
				s.expectFailure(t)
			} else {
				s.expectPass(t)
			}
		})
	}
}

func TestOnlyAScriptThatFindsNothingWrongPasses(t *testing.T) {
	rigtest.NeedRoot(t)
	for text, want := range map[string]int{
		"right yes":                       0,
		"wrong no":                        1,
		"true | wrong no; right yes":      1,
		"in_python <<<'wrong(0)'":         1,
		"broken set-up":                   sandbox.Broken,
		"false":                           sandbox.Broken,
		"echo $unset; right yes":          sandbox.Broken,
		"kill -KILL $$":                   sandbox.Broken,
		"in_python <<<'1 / 0; right(0)'":  sandbox.Broken,
		"mkdir fs; own fs; right mounted": sandbox.Broken,
	} {
		s := script{name: filepath.Join(t.TempDir(), "script")}
		must.Do(os.WriteFile(s.name+".sh", []byte(`. "$LIB/preamble.bash"; `+text), 0o600))
		if code, output := s.run(t); code != want {
			t.Errorf("%q gave %d, and not %d:\n%s", text, code, want, output)
		}
	}
}

func (s script) expectPass(t *testing.T) {
	switch code, out := s.run(t); code {
	case 0:
		t.Log(out) // which shows how near it came to its limits
	case 1:
		t.Errorf("the script has failed:\n%s", out) // .ci/run repeats what follows these words
	default:
		rigtest.SkipOutsideCI(t, "it could not be set up here (exit code %d):\n%s", code, out)
	}
}

// expectFailure runs the script until it shows its bug. A bug that fails to show is only reported, since that can be chance.
// The test fails if the script can never be set up, since it would otherwise watch nothing.
func (s script) expectFailure(t *testing.T) {
	for passed, unset := 0, 0; ; {
		code, out := s.run(t)
		t.Logf("exit code %d:\n%s", code, out)
		switch code {
		case 1:
			return
		case 0:
			passed++
		default:
			unset++
		}
		if unset == tries {
			rigtest.SkipOutsideCI(t, "it could not be set up here")
		}
		if passed == tries || passed > 0 && s.is(sometimes) {
			t.Skipf("NOT SHOWN: %s, by %s. If it is fixed, remove the script's mark and the known issue", s.id(), s.name)
		}
	}
}

// run returns the script's verdict. Only one that says WRONG has judged the program, since a shell's own errors exit with 1 too.
// That word outweighs an exit code of 0, since in a subshell or a pipeline, wrong does not end the script.
func (s script) run(t *testing.T) (code int, output string) {
	checkout, binary := must.Get(filepath.Abs(root)), *program
	if binary == "" {
		binary = rigtest.Binary(t)
	}
	env := []string{"SB=" + binary, "SRC=" + checkout, "LIB=" + must.Get(filepath.Abs("lib"))}
	for _, call := range releaseCall.FindAllStringSubmatch(s.text, -1) {
		env = append(env, "RELEASE_"+call[1]+"="+rigtest.Release(t, call[1]))
	}
	work := must.Get(filepath.EvalSymlinks(must.Get(os.MkdirTemp("", "sb")))) // short, since scripts put sockets there
	defer os.RemoveAll(work)
	log := must.Get(os.Create(filepath.Join(t.TempDir(), "log")))
	defer log.Close()

	ctx, cancel := context.WithTimeout(t.Context(), scriptTime)
	defer cancel()
	cmd := sandbox.Command(ctx, checkout, work, "bash", must.Get(filepath.Abs(s.name+".sh")))
	cmd.Env = slices.Concat(cmd.Environ(), env, []string{"W=" + work})
	cmd.Stdout, cmd.Stderr = log, log
	if err := cmd.Run(); cmd.ProcessState == nil {
		return sandbox.Broken, err.Error()
	}
	code, output = cmd.ProcessState.ExitCode(), string(must.Get(os.ReadFile(log.Name())))
	if saysWrong := strings.Contains(output, "WRONG: "); code == 0 && saysWrong {
		code = 1
	} else if code == 1 && !saysWrong {
		code = sandbox.Broken
	}
	return code, output
}

// releaseCall matches a script's request for an earlier release, which is built before the script's time begins.
var releaseCall = regexp.MustCompile(`\brelease[ ("]+([0-9a-f]{7,})\b`)
