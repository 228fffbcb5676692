package publish

import (
	"errors"
	"slices"
	"testing"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/source"
	"swarmboot/internal/image/store"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/imagetest"
)

func TestOnlyItsOwnBytesRepairACommit(t *testing.T) {
	data := slices.Concat(imagetest.Content(1, 2<<20), make([]byte, 3<<20), imagetest.Content(2, 1<<20), make([]byte, 1<<20))
	file := func(name string, data []byte) Config {
		return Config{Name: name, Options: source.Options{Path: imagetest.WriteSparse(t, data), ForceRaw: true}}
	}
	for _, source := range []func(string, []byte) Config{stream, file} {
		disk := crashfs.New(1)
		want, _ := mustRun(t, disk, Config{Name: "commit", Patch: &Patch{Size: int64(len(data)), Read: sparseDisk(data).Read, Confirm: func() error { return nil },
			Data: []index.Range{{Length: 8192}, {Offset: 8192, Length: 6<<20 - 8192}}}})
		others := [][]byte{data[:len(data)-512], slices.Concat(data, make([]byte, 512))}
		for _, at := range []int{0, 4 << 20, 5 << 20, len(data) - 1} {
			other := slices.Clone(data)
			other[at]++
			others = append(others, other)
		}
		damageFirstPiece(t, disk)
		for i, other := range others {
			if _, _, err := run(t.Context(), disk, source("commit", other)); !errors.Is(err, store.ErrTaken) {
				t.Errorf("other disk %d gave %v", i, err)
			}
		}
		if got, _ := mustRun(t, disk, source("commit", data)); got.Digest != want.Digest {
			t.Errorf("the repair gave %s, and not %s", got.Digest, want.Digest)
		}
		imagetest.MustHold(t, disk, "commit", data)
	}
}
