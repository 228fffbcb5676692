package planes

import "golang.org/x/sys/cpu"

func fastest() loops {
	if cpu.X86.HasAVX2 && cpu.X86.HasBMI1 && cpu.X86.HasBMI2 {
		return loops{decodeLanesBMI, runStepsAVX}
	}
	return portable
}

//go:noescape
func decodeLanesBMI(out *planeBuffer, length int, in []byte, entries *[2 * codeSpace]byte, starts *[lanes]uint64)

//go:noescape
func runStepsAVX(plain []byte, planes *[planeCount]planeBuffer, count int) (steps, used, distances, size int)

// A pattern spreads a match that is under 16 bytes away over a register.
type pattern struct { //nolint:unused // runStepsAVX does
	shuffle [32]byte
	stride  byte // the whole repeats in that
}

var patterns = func() (byDistance [16]pattern) { //nolint:unused // runStepsAVX does
	for distance := 1; distance < len(byDistance); distance++ {
		p := &byDistance[distance]
		for i := range p.shuffle {
			p.shuffle[i] = byte(i % distance)
		}
		p.stride = byte(len(p.shuffle) / distance * distance)
	}
	return byDistance
}()
