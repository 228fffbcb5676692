package overlay

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"swarmboot/internal/platform/vfs"
	"swarmboot/test/must"
)

// One flipped bit in an inode can add a terabyte to a file. Reading all that would exhaust the memory, or the test's time.
func TestAFileOfAbsurdLengthIsNotReadWhole(t *testing.T) {
	for _, name := range []string{firstSegment, markName, checkpointName} {
		folder := t.TempDir()
		must.Pass(t, Create(vfs.OS, folder))
		d, err := Open(vfs.OS, folder, image, Options{})
		must.Pass(t, err)
		must.Pass(t, d.WriteAt(noise(1, 512), 0))
		want := contents(t, d)
		must.Pass(t, d.Close())
		info, err := os.Stat(filepath.Join(folder, name))
		must.Pass(t, err)
		must.Pass(t, os.Truncate(filepath.Join(folder, name), info.Size()|1<<42))
		d, err = Open(vfs.OS, folder, image, Options{})
		if name == checkpointName && errors.Is(err, ErrDamaged) {
			continue
		}
		must.Pass(t, err)
		expectContents(t, d, want)
		must.Pass(t, d.Close())
	}
}
