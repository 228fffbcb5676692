package publish

import (
	"bytes"
	"context"
	"crypto/sha256"
	"io"
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/must"
)

// The writer comes after the start, and reads its page before it writes. On tmpfs, as on a volatile overlay, that moves no time.
func TestAMappedWriteThatMovesNoTimeIsNoticed(t *testing.T) {
	const size, at = 1<<20 + 512, 1 << 19
	for name, c := range map[string]struct{ beforeReading, afterReading byte }{"late": {0, 1}, "undone": {1, 255}} {
		t.Run(name, func(t *testing.T) {
			file := must.Get(os.CreateTemp("/dev/shm", "image"))
			defer os.Remove(file.Name())
			must.Get(file.Write(content(1, size)))
			must.Pass(t, file.Close())
			var mapped []byte
			_, err := Run(t.Context(), Config{Name: "a", Path: file.Name(), Format: Raw,
				To: func(ctx context.Context) (Destination, error) {
					writer := must.Get(os.OpenFile(file.Name(), os.O_RDWR, 0))
					defer writer.Close()
					mapped = must.Get(unix.Mmap(int(writer.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED))
					t.Cleanup(func() { must.Pass(t, unix.Munmap(mapped)) })
					must.Get(io.Copy(sha256.New(), bytes.NewReader(mapped)))
					mapped[at] += c.beforeReading
					return ToStore(ctx, crashfs.New(1), "store")
				},
				Progress: func(p Progress) {
					if p.Done == size {
						mapped[at], c.afterReading = mapped[at]+c.afterReading, 0
					}
				}})
			if err == nil || !strings.Contains(err.Error(), "changed while") {
				t.Errorf("publishing gave %v", err)
			}
		})
	}
}
