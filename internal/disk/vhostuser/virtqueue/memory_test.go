package virtqueue

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"testing"

	"golang.org/x/sys/unix"
	"pgregory.net/rapid"

	"swarmboot/internal/disk/vhostuser/protocol"
	"swarmboot/test/must"
)

const ramSize = 64 << 10

func newRAM(t *testing.T) (m *Memory, fd int) {
	fd = must.Get(unix.MemfdCreate("guest", unix.MFD_CLOEXEC))
	t.Cleanup(func() { unix.Close(fd) })
	must.Pass(t, unix.Ftruncate(fd, ramSize))
	m = must.Get(Map([]protocol.Region{{Size: ramSize}}, []int{fd}))
	t.Cleanup(m.Unmap)
	return m, fd
}

func TestScatterFillsItsBuffersInOrderAndNothingElse(t *testing.T) {
	const most = ramSize / 8
	m, _ := newRAM(t)
	ram, source := m.regions[0].bytes, make([]byte, ramSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(source)
	rapid.Check(t, func(t *rapid.T) {
		clear(ram)
		want := make([]byte, ramSize)
		var v Vector
		var at uint64
		for _, length := range rapid.SliceOfN(rapid.Uint64Range(0, most), 1, 4).Draw(t, "lengths") {
			if !rapid.Bool().Draw(t, "adjoins the last") {
				at = rapid.Uint64Range(0, ramSize/2).Draw(t, "address")
			}
			copy(want[at:][:length], source[v.Len:])
			v.add(span{at, length})
			at += length
		}
		parts := slices.Collect(slices.Chunk(source[:v.Len], rapid.IntRange(1, 2*most).Draw(t, "part")))
		if err := m.Scatter(&v, 0, parts...); err != nil || !bytes.Equal(ram, want) {
			t.Fatalf("the guest's memory is wrong, or %v", err)
		}
	})
}

// Scatter reads each page first, so it meets this only if the memory is cut just after that.
func TestMemoryThatVanishesUnderALongCopyIsAnError(t *testing.T) {
	m, fd := newRAM(t)
	must.Pass(t, unix.Ftruncate(fd, ramSize/2))
	fill := func() (err error) {
		defer endGuard(debug.SetPanicOnFault(true), &err)
		copyOut(m.regions[0].bytes, make([]byte, ramSize))
		return nil
	}
	if err := fill(); !errors.Is(err, errVanished) {
		t.Errorf("the copy gave %v", err)
	}
}
