package tune

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// HugeHeap asks for huge pages under the next bytes that the program allocates. Threads that fill a new heap
// together otherwise queue for its page tables, and interrupt every core for each page that they read before writing.
func HugeHeap(bytes int) {
	_ = unix.Madvise(make([]byte, bytes), unix.MADV_HUGEPAGE) // small pages work too
	runtime.GC()                                              // frees the range, untouched, and the advice stays
}
