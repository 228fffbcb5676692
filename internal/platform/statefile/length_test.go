package statefile

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"swarmboot/internal/platform/vfs"
	"swarmboot/test/must"
)

func TestAFileOfAbsurdLengthIsDamaged(t *testing.T) {
	path := filepath.Join(t.TempDir(), "vm.json")
	must.Pass(t, Write(vfs.OS, path, 1, true), os.Truncate(path, 1<<42))
	if _, err := Read[bool](vfs.OS, path, 1); !errors.Is(err, ErrDamaged) {
		t.Fatal(err)
	}
}
