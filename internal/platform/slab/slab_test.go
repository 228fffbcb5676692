package slab

import (
	"bytes"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

// backed asks the kernel how much of a slab is in memory.
func backed(t *testing.T, slab []byte) int {
	t.Helper()
	pages := make([]byte, Size/unix.Getpagesize())
	if _, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&slab[0])), Size, uintptr(unsafe.Pointer(&pages[0]))); errno != 0 {
		t.Fatal(errno)
	}
	return (len(pages) - bytes.Count(pages, []byte{0})) * unix.Getpagesize()
}

func TestReadySlabsAreTakenFirstAndOnlyTheWantedAreKept(t *testing.T) {
	var p Pool
	p.Want(2 * Size)
	for p.Prepare() {
	}
	slabs := [][]byte{p.Take(), p.Take(), p.Take()}
	if backed(t, slabs[0])+backed(t, slabs[1]) != 2*Size || backed(t, slabs[2]) != 0 {
		t.Fatal("want two slabs that are in memory, and then one that is not")
	}
	total := func() int { return backed(t, slabs[0]) + backed(t, slabs[1]) + backed(t, slabs[2]) }
	for _, slab := range slabs {
		Touch(slab)
		p.Put(slab)
	}
	if taken, ready := p.Bytes(); taken != 0 || ready != 2*Size || total() != 2*Size {
		t.Fatalf("%d bytes are taken, %d ready and %d in memory", taken, ready, total())
	}
	p.Want(0)
	if total() != 0 {
		t.Fatalf("%d bytes are still in memory", total())
	}
}

func TestADiscardedSlabIsNeverKeptReady(t *testing.T) {
	var p Pool
	p.Want(Size)
	slab := p.Take()
	Touch(slab)
	p.Discard(slab)
	if backed(t, slab) != 0 || !p.Lacks() {
		t.Fatal("its pages are still there")
	}
}

func TestSlabsAreAlignedAndApart(t *testing.T) {
	var p Pool
	seen := map[uintptr]bool{}
	for range 2*perMapping + 1 {
		slab := p.Take()
		at := uintptr(unsafe.Pointer(&slab[0]))
		if at%Size != 0 || cap(slab) != Size || seen[at] {
			t.Fatalf("a slab of %d bytes is at %#x", cap(slab), at)
		}
		seen[at] = true
	}
}
