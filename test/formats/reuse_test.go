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
)

func TestEveryEarlierVersionsPiecesAreReusedAndRepaired(t *testing.T) {
	for _, version := range must(os.ReadDir("testdata")) {
		dir := t.TempDir()
		check(os.CopyFS(dir, os.DirFS(filepath.Join("testdata", version.Name(), "store"))))
		st := must(store.Open(vfs.OS, dir))
		old := must(st.Image("rc"))
		image := make([]byte, old.Size)
		check(index.New(st, old.Digest, old.Size).Walk(t.Context(), piece.Bulk, nil, func(e index.Entry) error {
			copy(image[e.Offset:], must(piece.Decode(nil, must(st.Read(e.Ref.Name)))))
			return nil
		}))
		check(st.Close())
		var added int64
		again := must(publish.Run(t.Context(), publish.Config{Name: "again", Stream: bytes.NewReader(image), Store: dir,
			Progress: func(p publish.Progress) { added = p.Added }}))
		if again.Digest != old.Digest || added > 0 {
			t.Errorf("%s: the same bytes got the digest %s, and added %d bytes", version.Name(), again.Digest, added)
		}
		for _, pack := range must(filepath.Glob(filepath.Join(dir, "packs", "*"))) {
			data := must(os.ReadFile(pack))
			clear(data[:len(data)/2])
			check(os.WriteFile(pack, data, 0o600))
		}
		if _, err := publish.Run(t.Context(), publish.Config{Name: "rc", Stream: bytes.NewReader(image), Store: dir}); err != nil {
			t.Errorf("%s: publishing again does not repair the image: %v", version.Name(), err)
		}
	}
}
