package cli

import (
	"bytes"
	"io/fs"
	"path/filepath"
	"sync"
	"testing"

	"swarmboot/internal/image/publish"
	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/offline"
	"swarmboot/internal/platform/statefile"
	"swarmboot/internal/platform/vfs"
	"swarmboot/test/must"
)

// watchedPacks calls opening before it opens a pack.
type watchedPacks struct {
	vfs.FS
	opening func()
}

func (w *watchedPacks) OpenFile(path string, flag int, perm fs.FileMode) (vfs.File, error) {
	if filepath.Ext(path) == ".pack" {
		w.opening()
	}
	return w.FS.OpenFile(path, flag, perm)
}

func TestVerifyDoesNotMissWhatGCFreesMeanwhile(t *testing.T) {
	dir := t.TempDir()
	must.Get(publish.Run(t.Context(), publish.Config{Stream: bytes.NewReader(bytes.Repeat([]byte("image"), 4096)), Name: "old", Store: dir}))
	hosts := map[string]catalog.Host{"host": {Statement: catalog.Statement{Addr: "h:1"}, Horizon: 1}}
	must.Pass(t, statefile.Write(vfs.OS, filepath.Join(dir, "hosts.json"), 1, hosts))
	disk := &watchedPacks{vfs.OS, func() {}}
	checked, collected := must.Get(store.Open(disk, dir)), must.Get(store.Open(vfs.OS, dir))
	defer checked.Close()
	defer collected.Close()
	var report store.Report
	disk.opening = sync.OnceFunc(func() {
		must.Do(collected.Remove("old"))
		report = must.Get(collected.Collect(t.Context(), store.Plan{Free: []string{"old"}}))
	})
	found := must.Get(offline.Folder{FS: vfs.OS, Dir: dir}.Inspect(t.Context(), checked)).Damaged
	if len(found) > 0 || report.Freed == 0 {
		t.Errorf("gc freed %d bytes, and verify found %+v", report.Freed, found)
	}
}
