package source

import (
	"fmt"
	"os"
	"slices"
	"testing"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/imagetest"
	"swarmboot/test/must"
)

// pipe returns the path of a pipe whose writer sends data and goes away.
func pipe(t *testing.T, data []byte) string {
	r, w, err := os.Pipe()
	must.Pass(t, err)
	t.Cleanup(func() { r.Close() })
	go func() {
		defer w.Close()
		_, _ = w.Write(data)
	}()
	return fmt.Sprint("/dev/fd/", r.Fd())
}

func TestAPipeMustConfirmItsLength(t *testing.T) {
	data := imagetest.Content(1, 1<<20)
	size, sum, cut := int64(len(data)), new(piece.Sum(data)), data[:len(data)/2]
	mustRefuse(t, Request{Path: pipe(t, cut)}, "give --size or --sha256")
	mustRefuse(t, Request{Path: pipe(t, cut), AllowTruncated: true}, "give --size or --sha256")
	mustRefuse(t, Request{Path: pipe(t, cut), Size: size}, "not the 1048576 of --size")
	mustRefuse(t, Request{Path: pipe(t, cut), SHA256: sum}, "has SHA-256")
	mustRefuse(t, Request{Path: imagetest.WriteSparse(t, cut), Size: size}, "not the 1048576 of --size")
	mustRun(t, crashfs.New(1), Request{Name: "a", Path: pipe(t, data), Size: size})
	mustRun(t, crashfs.New(1), Request{Name: "a", Path: pipe(t, data), SHA256: sum})

	twoMembers := slices.Concat(pack(t, "gzip -1", cut), pack(t, "gzip -1", data[len(cut):]))
	mustRefuse(t, Request{Path: pipe(t, twoMembers)}, "give --size or --sha256")
	mustDownload(t, Request{Path: pipe(t, twoMembers), Size: size}, data)
	image := asQcow2(t, data)
	mustDownload(t, Request{Path: pipe(t, image)}, data)
	mustRefuse(t, Request{Path: pipe(t, image[:len(image)-1<<16]), Format: Qcow2}, "truncated")

	for _, short := range truncatedDisks {
		_, stated := statedSize(short)
		whole := slices.Concat(short, make([]byte, int(stated)-len(short)))
		mustRefuse(t, Request{Path: pipe(t, short)}, "is truncated")
		mustRefuse(t, Request{Path: pipe(t, slices.Concat(whole, data))}, "give --size or --sha256")
		mustRun(t, crashfs.New(1), Request{Name: "a", Path: pipe(t, whole)})
	}
}
