package virtqueue

import "golang.org/x/sys/cpu"

// leastString is where the string instruction makes up for its slow start. Go's copy draws the same line on Intel's processors.
const leastString = 2 << 10

// copyOut is copy for slices that do not overlap, of which to is not in this core's cache. The string instruction overwrites
// whole cache lines without fetching them first, which halves the time. Go uses it only on Intel's processors.
func copyOut(to, from []byte) int {
	n := min(len(to), len(from))
	if n < leastString || !cpu.X86.HasERMS {
		return copy(to, from)
	}
	moveString(&to[0], &from[0], n)
	return n
}

//go:noescape
func moveString(to, from *byte, n int)
