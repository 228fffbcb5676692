package rigtest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"swarmboot/test/slow"
)

var releases sync.Map // a commit to a function that builds it once

// Release builds the program of an earlier commit, once for all of a package's tests. A -short run skips the test.
func Release(t testing.TB, commit string) string {
	t.Helper()
	slow.Test(t)
	source := filepath.Join(buildDir, commit)
	build, _ := releases.LoadOrStore(commit, sync.OnceValue(func() error {
		if buildDir == "" {
			return errNoMain
		}
		if err := os.Mkdir(source, 0o700); err != nil {
			return err
		}
		const script = `git -C "$(git rev-parse --show-toplevel)" archive "$1" | tar -x -C "$2"; go build -C "$2" -trimpath -o swarmboot ./cmd/swarmboot`
		if out, err := exec.Command("sh", "-ec", script, "sh", commit, source).CombinedOutput(); err != nil {
			return fmt.Errorf("%w: %s", err, out)
		}
		return nil
	}))
	if err := build.(func() error)(); err != nil {
		t.Fatalf("building %s: %v", commit, err)
	}
	return filepath.Join(source, "swarmboot")
}
