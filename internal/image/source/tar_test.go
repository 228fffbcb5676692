package source

import (
	"bytes"
	"path/filepath"
	"strings"
	"testing"

	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/imagetest"
)

func TestASparseTarIsReadHoweverManyHolesItHas(t *testing.T) {
	t.Parallel()
	for options, holes := range map[string]int{
		"oldgnu": 45_000, "posix": 90_000, "gnu": 3, "posix --sparse-version=0.0": 100, "posix --sparse-version=0.1 --pax-option=comment=global": 100,
	} {
		data := bytes.Repeat(append(imagetest.Content(1, 512), make([]byte, 512)...), holes)
		folder := filepath.Dir(imagetest.WriteSparse(t, append(data, make([]byte, 1<<20)...)))
		archive := pack(t, "tar -S --hole-detection=raw --transform=s/$/"+strings.Repeat("long", 40)+".raw/ -cf - --format="+options+" -C "+folder+" image", nil)
		store := imagetest.WithoutReserve(crashfs.New(1))
		want, _ := mustRun(t, store, Request{Name: "raw", Path: filepath.Join(folder, "image")})
		got, _ := mustRun(t, store, stream("tar", archive))
		if got.Digest != want.Digest || int64(len(archive)) >= want.Size {
			t.Errorf("%s: %d bytes give %v, and the disk %v", options, len(archive), got, want)
		}
	}
}
