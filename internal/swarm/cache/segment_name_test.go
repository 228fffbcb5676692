package cache

import (
	"path/filepath"
	"testing"
	"testing/synctest"

	"swarmboot/internal/platform/vfs"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/must"
)

func TestAFileThatTheCacheDidNotNameIsLeftAlone(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		disk := crashfs.New(1)
		r := openRig(t, disk, 4<<20)
		path := filepath.Join(r.config.Dir, "survey.seg")
		must.Pass(t, r.Close(), disk.MkdirAll(r.config.Dir, 0o700), vfs.ReplaceFile(disk, path, []byte("mine"), 0o600))
		openRig(t, disk, 4<<20)
		settle()
		if data, err := vfs.ReadFile(disk, path); string(data) != "mine" {
			t.Errorf("the file has %q: %v", data, err)
		}
	})
}
