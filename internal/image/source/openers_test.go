package source

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"swarmboot/test/imagetest"
	"swarmboot/test/must"
)

// storeUnseen changes a byte through a mapping that it has read first, which moves no time on tmpfs.
func storeUnseen(t *testing.T, writer *os.File) {
	mapped := must.Get(unix.Mmap(int(writer.Fd()), 0, 4096, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED))
	must.Get(os.ReadFile(saveAs(t, "copy", mapped)))
	mapped[100]++
	must.Pass(t, unix.Munmap(mapped))
}

// readAll returns an input that only has yet to be proven.
func readAll(t *testing.T, path string) *Input {
	in := must.Get(Open(t.Context(), Options{Path: path}))
	t.Cleanup(in.Close)
	must.Pass(t, in.Disk.Read(make([]byte, in.Size), 0))
	return in
}

func TestAFileInMemoryThatNobodyOpensIsReadOnce(t *testing.T) {
	in := readAll(t, imagetest.SaveInMemory(t, imagetest.Content(1, 1<<20)))
	first := in.Disk.(*rawFile).reader.(*reading)
	if first.watch.reports == nil {
		t.Skip("this user has no inotify instance left")
	}
	first.seed++ // No second reading could agree now.
	must.Pass(t, in.Prove(in.Size))
}

func TestAMappedWriterThatCameAndWentIsNoticed(t *testing.T) {
	path := imagetest.SaveInMemory(t, imagetest.Content(1, 1<<20))
	in, writer := readAll(t, path), must.Get(os.OpenFile(path, os.O_RDWR, 0))
	storeUnseen(t, writer)
	must.Pass(t, writer.Close())
	imagetest.MustSay(t, in.Prove(in.Size), "changed while")
}

func TestAnOpenerThatWritesNothingFailsNoPublish(t *testing.T) {
	path := imagetest.SaveInMemory(t, imagetest.Content(1, 1<<20))
	in := readAll(t, path)
	must.Pass(t, must.Get(os.OpenFile(path, os.O_RDWR, 0)).Close(), in.Prove(in.Size))
}

func TestTheCreatorOfAMemfdIsNoticedThoughNoLeaseShowsIt(t *testing.T) {
	creator := os.NewFile(uintptr(must.Get(unix.MemfdCreate("image", unix.MFD_CLOEXEC))), "memfd")
	defer creator.Close()
	must.Get(creator.Write(imagetest.Content(1, 1<<20)))
	in, err := Open(t.Context(), Options{Path: descriptorPath(creator)})
	if err != nil { // A kernel may count the creator as a writer.
		imagetest.MustSay(t, err, "is open for writing")
		return
	}
	defer in.Close()
	must.Pass(t, in.Disk.Read(make([]byte, in.Size), 0))
	storeUnseen(t, creator)
	imagetest.MustSay(t, in.Prove(in.Size), "changed while")
}
