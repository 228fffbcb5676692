package overlay

import (
	"bytes"
	"testing"

	"swarmboot/test/must"
)

func (b memoryBase) Lend(off, length int64, use func([][]byte, bool)) bool {
	use([][]byte{b[off:][:length]}, true)
	return true
}

func TestOnlyUntouchedRangesAreLent(t *testing.T) {
	d := opened(t, created(t, 1), tiny)
	defer func() { must.Pass(t, d.Close()) }()
	for off := int64(0); off < baseSize/2; off += 97 { // enough for several pages of the map
		must.Pass(t, d.WriteAt([]byte{^image[off]}, off))
	}
	must.Pass(t, d.Zero(baseSize-1000, 10))
	want, lent := contents(t, d), 0
	for off := int64(0); off+90 <= diskSize; off += 7 {
		d.Lend(off, 90, func(parts [][]byte, _ bool) {
			if lent++; !bytes.Equal(parts[0], want[off:][:90]) {
				t.Fatalf("the base's bytes at %d were lent", off)
			}
		})
	}
	if lent == 0 {
		t.Fatal("nothing was lent")
	}
}
