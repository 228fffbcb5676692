package sharefs

import (
	"testing"
	"unsafe"
)

// A holder hands a table of 0.7.0 to the node that an upgrade starts.
func TestTheTableHasTheLayoutOfVersion1(t *testing.T) {
	var mapped table
	got := [...]uintptr{
		tableVersion, unsafe.Sizeof(mapped), unsafe.Offsetof(mapped.version), unsafe.Offsetof(mapped.namespace), unsafe.Offsetof(mapped.opens),
		unsafe.Offsetof(mapped.requests), unsafe.Sizeof(mapped.requests[0]),
	}
	if want := [...]uintptr{1, 524_800, 0, 8, 16, 512, 512}; got != want {
		t.Errorf("its version, size, offsets and slots are %v, and not %v", got, want)
	}
}
