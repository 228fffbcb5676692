package formats

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/publish"
	"swarmboot/internal/image/store"
	"swarmboot/internal/platform/vfs"
	"swarmboot/test/must"
)

func TestEveryEarlierVersionsPiecesAreReusedAndRepaired(t *testing.T) {
	for _, version := range must.Get(os.ReadDir("testdata")) {
		dir := t.TempDir()
		must.Do(os.CopyFS(dir, os.DirFS(filepath.Join("testdata", version.Name(), "store"))))
		st := must.Get(store.Open(vfs.OS, dir))
		old := must.Get(st.Image("rc"))
		image := make([]byte, old.Size)
		must.Do(index.New(st, old.Digest, old.Size).Walk(t.Context(), piece.Bulk, nil, func(e index.Entry) error {
			copy(image[e.Offset:], must.Get(piece.Decode(nil, must.Get(st.Read(e.Ref.Name)))))
			return nil
		}))
		must.Do(st.Close())
		var added int64
		again := must.Get(publish.Run(t.Context(), publish.Config{Name: "again", Stream: bytes.NewReader(image), Store: dir,
			Progress: func(p publish.Progress) { added = p.Added }}))
		if again.Digest != old.Digest || added > 0 {
			t.Errorf("%s: the same bytes got the digest %s, and added %d bytes", version.Name(), again.Digest, added)
		}
		for _, pack := range must.Get(filepath.Glob(filepath.Join(dir, "packs", "*"))) {
			data := must.Get(os.ReadFile(pack))
			clear(data[:len(data)/2])
			must.Do(os.WriteFile(pack, data, 0o600))
		}
		if _, err := publish.Run(t.Context(), publish.Config{Name: "rc", Stream: bytes.NewReader(image), Store: dir}); err != nil {
			t.Errorf("%s: publishing again does not repair the image: %v", version.Name(), err)
		}
	}
}
