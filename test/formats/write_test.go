package formats

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"swarmboot/internal/disk/nbd"
	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/publish"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/platform/keys"
	"swarmboot/test/must"
)

var newFixture = flag.String("write", "", "add a fixture of this name to testdata")

// mixedImage has a hole, and data for each codec.
func mixedImage() []byte {
	noise := make([]byte, 16<<10)
	must.Get(rand.NewChaCha8([32]byte{}).Read(noise))
	var text []byte
	for line := 0; len(text) < 64<<10; line++ {
		text = fmt.Appendf(text, "line %d\n", line)
	}
	hole := make([]byte, 512<<10)
	return slices.Concat(noise, hole, text[:64<<10], hole, bytes.Repeat([]byte("swarmboot"), 4096))
}

func TestWriteFixture(t *testing.T) {
	if *newFixture == "" {
		t.Skip("only with -write NAME")
	}
	dir, image := scratch(t), mixedImage()
	must.Do(must.Get(keys.Generate()).Save(filepath.Join(dir, "test-only.key")))
	for _, c := range []publish.Config{ // the second reuses the first one's pieces
		{Name: "old", Stream: bytes.NewReader(image[:1<<20]), Codec: piece.LZ4},
		{Name: "rc", Stream: bytes.NewReader(image), Codec: piece.Zstd},
	} {
		c.Store = filepath.Join(dir, "store")
		must.Get(publish.Run(t.Context(), c))
	}
	n, operator, stop := start(t, dir)
	read(t, must.Get(n.Attach(t.Context(), nodeapi.Attach{VM: "booted", Image: "rc"})))
	must.Get(n.Detach(t.Context(), nodeapi.Detach{VM: "booted"}))
	must.Get(n.Attach(t.Context(), nodeapi.Attach{VM: "holder", Image: "old"}))

	written, mark := append(bytes.Clone(image), make([]byte, 4096)...), bytes.Repeat([]byte("guest's!"), 128)
	client := must.Get(nbd.Dial(t.Context(), must.Get(n.Attach(t.Context(), nodeapi.Attach{VM: "written", Image: "rc", Size: int64(len(written))})).URI))
	for _, off := range []int{512, 100 << 10, len(image)} {
		copy(written[off:], mark)
		must.Do(client.WriteAt(mark, int64(off)))
	}
	clear(written[1024:8192])
	must.Do(errors.Join(client.Zero(1024, 8192-1024), client.Flush(), client.Close()))
	must.Get(operator.Tag(t.Context(), catalog.Tagging{Tag: "latest", Image: catalog.Ref{Name: "rc"}}, 0))
	must.Get(operator.Remove(t.Context(), []string{"old"}))
	stop()
	must.Do(os.RemoveAll(filepath.Join(dir, "store", "reserve")))

	for _, name := range []string{"cache", "nbd", "lock", "control.sock", "roster.json"} {
		must.Do(os.RemoveAll(filepath.Join(dir, "node", name)))
	}
	must.Do(os.WriteFile(filepath.Join(dir, "image.sha256"), sumLine(image), 0o644))
	must.Do(os.WriteFile(filepath.Join(dir, "written.sha256"), sumLine(written), 0o644))
	must.Do(os.CopyFS(filepath.Join("testdata", *newFixture), os.DirFS(dir)))
}
