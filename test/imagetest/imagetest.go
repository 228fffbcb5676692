// Package imagetest makes disks for the tests of sources and of publishing, and reads published images back.
package imagetest

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/internal/platform/vfs"
	"swarmboot/test/must"
)

// Content has no two blocks alike, and compresses quickly.
func Content(seed uint64, length int) []byte {
	random, data := rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8)}), make([]byte, length)
	for block := range slices.Chunk(data, piece.BlockSize) {
		_, _ = random.Read(block[:min(len(block), 64)])
		block[len(block)-1] = 1
	}
	return data
}

// Prose is text that each codec compresses in its own way.
func Prose(seed uint64, size int) (text []byte) {
	for random := rand.New(rand.NewPCG(seed, 0)); len(text) < size; {
		text = fmt.Append(text, random.IntN(1000), " and ")
	}
	return text[:size]
}

// WriteSparse leaves holes where data has whole blocks of zeros.
func WriteSparse(t testing.TB, data []byte) string {
	file, err := os.Create(filepath.Join(t.TempDir(), "image"))
	must.Pass(t, err)
	for off := 0; off < len(data); off += piece.BlockSize {
		if block := data[off:min(off+piece.BlockSize, len(data))]; bytes.Count(block, []byte{0}) < len(block) {
			_, err := file.WriteAt(block, int64(off))
			must.Pass(t, err)
		}
	}
	must.Pass(t, file.Truncate(int64(len(data))), file.Close())
	return file.Name()
}

// SaveInMemory makes a file on tmpfs, where the kernel guarantees nothing.
func SaveInMemory(t *testing.T, data []byte) string {
	file := must.Get(os.CreateTemp("/dev/shm", "image"))
	t.Cleanup(func() { os.Remove(file.Name()) })
	must.Get(file.Write(data))
	must.Pass(t, file.Close())
	return file.Name()
}

// ReadBack returns the bytes of an image in the folder "store".
func ReadBack(t testing.TB, disk vfs.FS, name string) ([]byte, error) {
	s, err := store.Open(disk, "store")
	must.Pass(t, err)
	defer s.Close()
	r, err := s.Image(name)
	if err != nil {
		return nil, err
	}
	data := make([]byte, r.Size)
	return data, index.New(s, r.Digest, r.Size).Walk(t.Context(), piece.Bulk, nil, func(e index.Entry) error {
		stored, err := s.Read(e.Ref.Name)
		must.Pass(t, err)
		plain, err := piece.Decode(nil, stored)
		if len(plain) != int(e.Length) || len(stored) != int(e.Ref.Size) {
			t.Fatalf("%+v has %d plain and %d stored bytes", e, len(plain), len(stored))
		}
		copy(data[e.Offset:], plain)
		return err
	})
}

// MustHold fails unless that store has the image, with these bytes.
func MustHold(t testing.TB, disk vfs.FS, name string, want []byte) {
	t.Helper()
	if got, err := ReadBack(t, disk, name); err != nil || !bytes.Equal(got, want) {
		t.Fatalf("image %s reads back differently: %v", name, err)
	}
}

// MustSay fails unless the error has the text.
func MustSay(t *testing.T, err error, want string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), want) {
		t.Errorf("got %v, want an error with %q", err, want)
	}
}

// Need skips a test outside CI if a program is missing.
func Need(t *testing.T, program string) {
	if _, err := exec.LookPath(program); err != nil && os.Getenv("CI") != "true" {
		t.Skip("needs " + program)
	}
}

// QEMU runs one of QEMU's tools, and skips the test outside CI if that is missing.
func QEMU(t *testing.T, program string, args ...string) {
	t.Helper()
	if _, err := exec.LookPath(program); err != nil && os.Getenv("CI") != "true" {
		t.Skip("needs " + program + ", from the package qemu-utils")
	}
	if out, err := exec.Command(program, args...).CombinedOutput(); err != nil {
		t.Fatalf("%s %v: %v: %s", program, args, err, out)
	}
}

// WithoutReserve keeps a store from setting room aside, which would take most of a small test's time.
func WithoutReserve(disk vfs.FS) vfs.FS { return noReserve{disk} }

type noReserve struct{ vfs.FS }

func (w noReserve) OpenFile(name string, flags int, mode os.FileMode) (vfs.File, error) {
	if filepath.Base(filepath.Dir(name)) == "reserve" {
		return nil, syscall.ENOSPC
	}
	return w.FS.OpenFile(name, flags, mode)
}
