package statefile

import (
	"bytes"
	"log/slog"
	"strings"
	"testing"

	"swarmboot/internal/platform/vfs"
	"swarmboot/internal/platform/vfs/crashfs"
)

func TestNoFlippedBitChangesTheValueOrStopsADaemon(t *testing.T) {
	disk := crashfs.New(1)
	if err := Write(disk, "/f", 1, "10.0.0.1:7400"); err != nil {
		t.Fatal(err)
	}
	if _, err := Read[string](disk, "/f", 2); err == nil || !strings.Contains(err.Error(), "format version 1") {
		t.Errorf("another version gave %v", err)
	}
	sound, _ := vfs.ReadFile(disk, "/f")
	for bit := range 8 * len(sound) {
		disk, data := crashfs.New(1), bytes.Clone(sound)
		data[bit/8] ^= 1 << (bit % 8)
		if err := vfs.ReplaceFile(disk, "/f", data, 0o644); err != nil {
			t.Fatal(err)
		}
		got, err := ReadOrSetAside[string](disk, "/f", 1, slog.New(slog.DiscardHandler))
		if want := map[bool]string{true: "10.0.0.1:7400"}[CheckIntact(disk, "/f") == nil]; err != nil || got != want {
			t.Fatalf("%q gave %q, %v", data, got, err)
		}
	}
}
