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
)

var newFixture = flag.String("write", "", "add a fixture of this name to testdata")

// mixedImage has a hole, and data for each codec.
func mixedImage() []byte {
	noise := make([]byte, 16<<10)
	must(rand.NewChaCha8([32]byte{}).Read(noise))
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
	check(must(keys.Generate()).Save(filepath.Join(dir, "test-only.key")))
	for _, c := range []publish.Config{ // the second reuses the first one's pieces
		{Name: "old", Stream: bytes.NewReader(image[:1<<20]), Codec: piece.LZ4},
		{Name: "rc", Stream: bytes.NewReader(image), Codec: piece.Zstd},
	} {
		c.Store = filepath.Join(dir, "store")
		must(publish.Run(t.Context(), c))
	}
	n, operator, stop := start(t, dir)
	read(t, must(n.Attach(t.Context(), nodeapi.Attach{VM: "booted", Image: "rc"})))
	must(n.Detach(t.Context(), nodeapi.Detach{VM: "booted"}))
	must(n.Attach(t.Context(), nodeapi.Attach{VM: "holder", Image: "old"}))

	written, mark := append(bytes.Clone(image), make([]byte, 4096)...), bytes.Repeat([]byte("guest's!"), 128)
	client := must(nbd.Dial(t.Context(), must(n.Attach(t.Context(), nodeapi.Attach{VM: "written", Image: "rc", Size: int64(len(written))})).URI))
	for _, off := range []int{512, 100 << 10, len(image)} {
		copy(written[off:], mark)
		check(client.WriteAt(mark, int64(off)))
	}
	clear(written[1024:8192])
	check(errors.Join(client.Zero(1024, 8192-1024), client.Flush(), client.Close()))
	must(operator.Tag(t.Context(), catalog.Tagging{Tag: "latest", Image: catalog.Ref{Name: "rc"}}, 0))
	must(operator.Remove(t.Context(), []string{"old"}))
	stop()
	check(os.RemoveAll(filepath.Join(dir, "store", "reserve")))

	for _, name := range []string{"cache", "nbd", "lock", "control.sock", "roster.json"} {
		check(os.RemoveAll(filepath.Join(dir, "node", name)))
	}
	check(os.WriteFile(filepath.Join(dir, "image.sha256"), sumLine(image), 0o644))
	check(os.WriteFile(filepath.Join(dir, "written.sha256"), sumLine(written), 0o644))
	check(os.CopyFS(filepath.Join("testdata", *newFixture), os.DirFS(dir)))
}
