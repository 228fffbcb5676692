package publish

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/internal/platform/vfs"
	"swarmboot/test/imagetest"
	"swarmboot/test/must"
)

func publishText(t *testing.T, c Config, text []byte) error {
	c.Stream = bytes.NewReader(text)
	_, err := Run(t.Context(), c)
	return err
}

func TestARepairUsesTheCodecThatTheImageHad(t *testing.T) {
	t.Parallel()
	for _, codecs := range [][2]piece.Codec{{piece.LZ4, 0}, {piece.ZstdSmall, piece.LZ4}} {
		dir, text := t.TempDir(), imagetest.Prose(1, 256<<10)
		must.Pass(t, publishText(t, Config{Store: dir, Name: "rc", Codec: codecs[0]}, text), os.RemoveAll(filepath.Join(dir, "packs")))
		must.Pass(t, publishText(t, Config{Store: dir, Name: "rc", Codec: codecs[1]}, text))
	}
}

func TestALostIndexIsNotTakenForOtherBytes(t *testing.T) {
	t.Parallel()
	dir, text := t.TempDir(), imagetest.Prose(1, 512<<10)
	must.Pass(t, publishText(t, Config{Store: dir, Name: "rc1", Codec: piece.LZ4}, text[:256<<10]), publishText(t, Config{Store: dir, Name: "rc2"}, text))
	must.Pass(t, os.RemoveAll(filepath.Join(dir, "packs")))
	if err := publishText(t, Config{Store: dir, Name: "rc2"}, text); !errors.As(err, new(unsureError)) {
		t.Errorf("got %v", err)
	}
	must.Pass(t, publishText(t, Config{Store: dir, Name: "rc1"}, text[:256<<10]), publishText(t, Config{Store: dir, Name: "rc2"}, text))
}

func TestARepeatNeedsNoParent(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	next := Config{Store: dir, Name: "rc2", Parent: "rc1"}
	must.Pass(t, publishText(t, Config{Store: dir, Name: "rc1"}, imagetest.Prose(1, 8192)), publishText(t, next, imagetest.Prose(2, 8192)))
	must.Pass(t, must.Get(store.Open(vfs.OS, dir)).Remove("rc1"), publishText(t, next, imagetest.Prose(2, 8192)))
}

func TestAnInterruptedPublishKeepsItsPieces(t *testing.T) {
	t.Parallel()
	dir, text := t.TempDir(), imagetest.Prose(1, 256<<10)
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	var last Progress
	c := Config{Store: dir, Name: "rc", Stream: bytes.NewReader(text), Progress: func(Progress) { interrupt() }}
	if _, err := Run(ctx, c); err == nil {
		t.Fatal("it was not interrupted")
	}
	c.Progress = func(p Progress) { last = p }
	if must.Pass(t, publishText(t, c, text)); last.Known == 0 {
		t.Error("the repeat reused nothing")
	}
}

func TestAStoreHasItsReserveBeforeItHasAnOrigin(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	must.Pass(t, publishText(t, Config{Store: dir, Name: "rc"}, imagetest.Prose(1, 8192)))
	if len(must.Get(os.ReadDir(filepath.Join(dir, "reserve")))) == 0 {
		t.Error("it has none")
	}
}
