package source

import (
	"bytes"
	"crypto/sha256"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/imagetest"
	"swarmboot/test/must"
	"swarmboot/test/sandbox"
)

// The writer comes after the start, and reads its page before it writes. On tmpfs, as on a volatile overlay, that moves no time.
func TestAMappedWriteThatMovesNoTimeIsNoticed(t *testing.T) {
	const size, at = 1<<20 + 512, 1 << 19
	for name, c := range map[string]struct{ beforeReading, afterReading byte }{"late": {0, 1}, "undone": {1, 255}} {
		t.Run(name, func(t *testing.T) {
			file := must.Get(os.CreateTemp("/dev/shm", "image"))
			defer os.Remove(file.Name())
			must.Get(file.Write(imagetest.Content(1, size)))
			must.Pass(t, file.Close())
			var mapped []byte
			_, _, err := run(t.Context(), crashfs.New(1), Request{Name: "a", Path: file.Name(), Format: Raw,
				Opened: func() {
					writer := must.Get(os.OpenFile(file.Name(), os.O_RDWR, 0))
					defer writer.Close()
					mapped = must.Get(unix.Mmap(int(writer.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED))
					t.Cleanup(func() { must.Pass(t, unix.Munmap(mapped)) })
					must.Get(io.Copy(sha256.New(), bytes.NewReader(mapped)))
					mapped[at] += c.beforeReading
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

func TestAPartitionThatIsWrittenThroughItsDiskIsRefused(t *testing.T) {
	disk := must.Get(os.Open(sandbox.LoopDevice(t, "--partscan", imagetest.WriteSparse(t, imagetest.Content(1, 2<<20)))))
	defer disk.Close()
	backing := attribute("/sys/block/"+filepath.Base(disk.Name()), "loop/backing_file")
	must.Pass(t, os.Remove(backing), exec.Command("losetup", "--detach", disk.Name()).Run()) // as a real disk, which goes at the close
	must.Pass(t, exec.Command("addpart", disk.Name(), "1", "2048", "2048").Run())
	partition := disk.Name() + "p1"
	if _, err := os.Stat(partition); err != nil {
		t.Skip("needs a /dev that the kernel fills: ", err)
	}
	mustFail(t, whileReading(partition, func() { // A writer that came sooner would be refused before any reading.
		writer := must.Get(os.OpenFile(disk.Name(), os.O_RDWR|os.O_SYNC, 0))
		defer writer.Close()
		must.Get(writer.WriteAt(imagetest.Content(2, 4096), 1<<20))
	}), "changed while")
}
