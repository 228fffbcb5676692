// Package bubble runs tests of whole daemons on a clock that moves only while every goroutine waits, so a busy machine cannot make them late.
//
// The clock stands still while a goroutine computes, is in a system call, or waits for a mutex or for a socket that package network did not make.
// So a test hangs if it holds up a mutex's owner until a later time while another goroutine wants that mutex, or if it waits for another process
// that needs the daemon. The stacks that a hung test prints show the culprit: it is the goroutine whose wait is not marked "durable".
// Package longlock has a mutex that does not stop the clock.
package bubble

import (
	"bytes"
	"flag"
	"os"
	"os/exec"
	"regexp"
	"runtime/debug"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"swarmboot/internal/platform/network"
	"swarmboot/test/memnet"
)

// chosen is the variable that tells a process which test it is for.
const chosen = "SWARMBOOT_TEST_IN_BUBBLE"

// Test runs a test in parallel with others, in a synctest bubble and on package memnet's network. The test can have no subtests,
// but a subtest can call Test. The clock starts years ahead, so a time that the kernel gives to a file is long ago however slowly the test runs.
//
// It runs in a process of its own, because pools such as those of zstd hold channels, and a channel must stay in the bubble that made it.
// That process runs the enclosing tests again, so they must only choose cases, and name them the same each time.
func Test(t *testing.T, test func(*testing.T)) {
	t.Helper()
	if os.Getenv(chosen) == t.Name() {
		runHere(t, test)
		return
	}
	t.Parallel()
	child := exec.CommandContext(t.Context(), os.Args[0], arguments(t)...)
	child.Env, child.SysProcAttr = append(os.Environ(), chosen+"="+t.Name()), &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if detectsRaces() {
		// Go's runtime runs all of a bubble's timers in one context of the race detector, and crashes if two threads use that at once.
		// The detector goes by what orders two accesses, and not by whether they overlap, so it still finds races on one thread.
		child.Env = append(child.Env, "GOMAXPROCS=1")
	}
	out, err := child.CombinedOutput()
	reported := func(verdict string) bool { return bytes.Contains(out, []byte("--- "+verdict+": "+t.Name()+" (")) }
	switch {
	case err == nil && reported("SKIP"):
		t.Skipf("%s", out)
	case err == nil && reported("PASS"):
		t.Logf("%s", out)
	default:
		t.Errorf("the test's process ended with %v:\n%s", child.ProcessState, out)
	}
}

func detectsRaces() bool {
	build, ok := debug.ReadBuildInfo()
	return ok && slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

func runHere(t *testing.T, test func(*testing.T)) {
	network.Current = memnet.Network{}
	start := time.Now().AddDate(10, 0, 0)
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(start))
		t.Cleanup(func() { time.Sleep(time.Minute) }) // a goroutine that outlasts this has leaked, and fails the test
		test(t)
	})
}

// arguments has a process run only this test. Its time ends just before ours, so that its stacks are the ones that get printed.
func arguments(t *testing.T) []string {
	levels := strings.Split(t.Name(), "/")
	for i, name := range levels {
		levels[i] = "^" + regexp.QuoteMeta(name) + "$"
	}
	args := []string{"-test.v", "-test.run=" + strings.Join(levels, "/")}
	if deadline, limited := t.Deadline(); limited {
		args = append(args, "-test.timeout="+(time.Until(deadline)*9/10).String())
	}
	flag.Visit(func(f *flag.Flag) {
		if !strings.HasPrefix(f.Name, "test.") || f.Name == "test.short" || f.Name == "test.gocoverdir" {
			args = append(args, "-"+f.Name+"="+f.Value.String())
		}
	})
	return args
}
