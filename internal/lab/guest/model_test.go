package guest

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

// testDisk applies writes to a plain copy of the image, beside the model.
type testDisk struct {
	*model
	original, content []byte
}

func newTestDisk(id int) *testDisk {
	image := make([]byte, 12*regionSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(image)
	return &testDisk{newModel(bytes.NewReader(image), id), image, bytes.Clone(image)}
}

// write returns a snapshot of the disk after the write.
func (d *testDisk) write(offset, length int64, acknowledged bool) []byte {
	d.wrote(d.compose(d.content[offset:offset+length], offset), acknowledged)
	return bytes.Clone(d.content)
}

func (d *testDisk) expect(t *testing.T, what string, content []byte, allowed bool) {
	t.Helper()
	if wrong, _, err := d.check(content, 0); err != nil || (wrong == 0) != allowed {
		t.Errorf("%s: %d wrong bytes, but allowed is %v (%v)", what, wrong, allowed, err)
	}
}

func TestAnyOneWrongByteIsFound(t *testing.T) {
	d, random := newTestDisk(0), rand.New(rand.NewPCG(1, 1))
	for range 500 {
		d.write(random.Int64N(4*regionSize), 1+random.Int64N(1500), true)
		offset := random.Int64N(8 * regionSize)
		got := bytes.Clone(d.content[offset : offset+1+random.Int64N(4*regionSize)])
		if wrong, first, _ := d.check(got, offset); wrong != 0 {
			t.Fatalf("a correct read was rejected at %d", first)
		}
		at := random.IntN(len(got))
		got[at] ^= 1
		if wrong, first, _ := d.check(got, offset); wrong != 1 || first != offset+int64(at) {
			t.Fatalf("one bit flipped at %d gave %d wrong bytes at %d", offset+int64(at), wrong, first)
		}
	}
}

func TestOnlyUnflushedWritesMayBeLostAndOnlyWithThePower(t *testing.T) {
	d := newTestDisk(0)
	flushed := d.write(0, 4096, true)
	d.flushed()
	middle := d.write(0, 4096, true)
	latest := d.write(100, 1000, true)
	d.expect(t, "old data without a power loss", flushed, false)
	d.lostPower()
	d.flushed() // cannot bring back what was lost
	d.expect(t, "the flushed write", flushed, true)
	d.expect(t, "the first unflushed write", middle, true)
	d.expect(t, "both unflushed writes", latest, true)
	d.expect(t, "the flushed write lost", d.original, false)
	d.expect(t, "a later write", d.write(0, 4096, true), true)
	d.expect(t, "that write lost", latest, false)
}

func TestARefusedWriteMayOrMayNotHaveHappened(t *testing.T) {
	d := newTestDisk(0)
	d.expect(t, "written", d.write(512, 700, false), true)
	d.expect(t, "not written", d.original, true)
}

func TestAnotherGuestsWriteIsWrong(t *testing.T) {
	d := newTestDisk(0)
	d.write(0, 512, true)
	d.expect(t, "the same write by another guest", newTestDisk(1).write(0, 512, true), false)
}
