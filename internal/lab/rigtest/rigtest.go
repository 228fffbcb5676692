// Package rigtest gives Go tests a farm of real processes, built from this checkout.
package rigtest

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"swarmboot/internal/lab/rig"
	"swarmboot/test/slow"
)

var errNoMain = errors.New("TestMain must go through rigtest.Main")

var (
	buildDir string
	built    sync.Map // a program and its build tags to a function that builds once
)

// Main runs a package's tests, and then removes the binaries that they built.
// Call it from TestMain, or through goleak.VerifyTestMain(rigtest.Main{M: m}).
type Main struct{ M *testing.M }

// Run returns the tests' exit code.
func (m Main) Run() int {
	var err error
	buildDir, err = os.MkdirTemp("", "swarmboot-test")
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		return 1
	}
	defer os.RemoveAll(buildDir)
	return m.M.Run()
}

// Binary builds swarmboot with these build tags, once for all of a package's tests. A -short run skips the test.
func Binary(t testing.TB, tags ...string) string {
	t.Helper()
	return Program(t, "swarmboot/cmd/swarmboot", tags...)
}

// Program is Binary for any main package of this module, or any of its tools.
func Program(t testing.TB, importPath string, tags ...string) string {
	t.Helper()
	slow.Test(t)
	list := strings.Join(tags, ",")
	build, _ := built.LoadOrStore(importPath+list, sync.OnceValues(func() (string, error) {
		if buildDir == "" {
			return "", errNoMain
		}
		path := filepath.Join(buildDir, filepath.Base(importPath)+list)
		if out, err := exec.Command("go", "build", "-buildvcs=false", "-tags", list, "-o", path, importPath).CombinedOutput(); err != nil {
			return "", fmt.Errorf("%w: %s", err, out)
		}
		return path, nil
	}))
	path, err := build.(func() (string, error))()
	if err != nil {
		t.Fatalf("building %s: %v", importPath, err)
	}
	return path
}

// NeedRoot skips a test that needs network namespaces, or fails it in CI.
func NeedRoot(t testing.TB) {
	t.Helper()
	slow.Test(t)
	_, ipErr := exec.LookPath("ip")
	_, nftErr := exec.LookPath("nft")
	if os.Geteuid() != 0 || ipErr != nil || nftErr != nil {
		SkipOutsideCI(t, "this test needs root, iproute2 and nftables")
	}
}

// SkipOutsideCI ends a test that this machine cannot run. In CI it fails, since a skip there would drop a check unnoticed.
func SkipOutsideCI(t testing.TB, format string, args ...any) {
	t.Helper()
	if os.Getenv("CI") == "true" {
		t.Fatalf(format, args...)
	}
	t.Skipf(format, args...)
}

// New makes a rig that goes when the test ends. A daemon that ended by itself fails the test,
// and a failed test shows the end of each log.
func New(t testing.TB, c rig.Config) *rig.Rig {
	t.Helper()
	slow.Test(t)
	if c.Namespaces || c.Tmpfs {
		NeedRoot(t)
	}
	if c.Bin == "" {
		c.Bin = Binary(t)
	}
	r, err := rig.New(t.Context(), c)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := r.All().Crashes(); err != nil {
			t.Error(err)
		}
		for _, m := range r.All() {
			if log := m.Log(); t.Failed() && log != "" {
				t.Logf("the log of %s ends:\n%s", m.Name, log[max(0, len(log)-1500):])
			}
		}
		if err := r.Close(); err != nil {
			t.Error(err)
		}
	})
	return r
}
