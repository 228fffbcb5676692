package e2e

import (
	"bytes"
	"errors"
	"os"
	"syscall"
	"testing"

	"swarmboot/internal/lab/rigtest"
	"swarmboot/test/must"
)

func TestOneGuestCannotFillItsHost(t *testing.T) {
	t.Parallel()
	rigtest.NeedRoot(t)
	o := newOperator(t, 1)
	data := o.Hosts[0].Data
	must.Pass(t, errors.Join(os.MkdirAll(data, 0o700), syscall.Mount("none", data, "tmpfs", 0, "size=64m")))
	t.Cleanup(func() { must.Pass(t, syscall.Unmount(data, syscall.MNT_DETACH)) })
	o.up().publish("rc", "gen:16MiB")
	neighbour, hog := dial(t, o.run("attach rc --vm neighbour")), dial(t, o.run("attach rc --vm hog --size 1GiB"))
	must.Pass(t, neighbour.ReadAt(make([]byte, 16*mib), 0)) // fills the cache, which must give way

	block, taken := bytes.Repeat([]byte{1}, 64<<10), int64(0)
	for hog.WriteAt(block, taken) == nil {
		taken += int64(len(block))
	}
	if taken < 50*mib {
		t.Errorf("a lone guest got only %d MiB of 64", taken/mib)
	}
	must.Pass(t, neighbour.WriteAt(bytes.Repeat(block, 64), 0), neighbour.Flush(), hog.Flush())
	hog.Close()
	expect(t, dial(t, o.run("detach hog --keep")), 0, block)
	o.run("attach rc --vm next")
}
