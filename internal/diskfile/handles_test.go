package diskfile

import (
	"errors"
	"syscall"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"

	"swarmboot/internal/disk/nbd"
	"swarmboot/test/must"
)

func TestAFileHasOneWriterAlsoUnderItsNextServer(t *testing.T) {
	first, second := user{PID: 1}, user{PID: 2}
	alone := func(user) bool { return false }
	all := &handles{table: must.Get(newTable())}
	must.Get(all.open(1, first, syscall.O_RDWR, alone))
	must.Get(all.open(2, second, syscall.O_RDWR, alone))
	must.Pass(t, all.claim(1, user{PID: 3})) // a child that has inherited the handle
	must.Get(all.open(3, first, syscall.O_RDWR, alone))
	all.release(1)

	all, open, err := loadHandles(all.table)
	if open != 2 || err != nil {
		t.Fatalf("the next server found %d handles: %v", open, err)
	}
	if _, err := all.open(4, second, syscall.O_RDWR, alone); !errors.Is(err, errOtherWriter) {
		t.Errorf("an open beside the writer gave %v", err)
	}
	all.release(3)
	if err := all.claim(2, second); !errors.Is(err, errOtherWriter) {
		t.Errorf("a write through a handle that has seen another writer gave %v", err)
	}
	must.Get(all.open(5, second, syscall.O_RDWR, alone))
	must.Get(all.open(6, first, syscall.O_RDWR, alone))
	must.Pass(t, all.claim(5, kernel), all.claim(6, kernel)) // two loop devices
}

func TestNoRequestOvertakesAKilledProcesssWrite(t *testing.T) {
	c := newConnection(t.Context(), File{}, nil)
	c.set(new(nbd.Client))
	c.waiting.begin(&fuse.InHeader{Unique: 1, Opcode: opWrite}, span{length: sector}, span{})
	killed := func(uint32) bool { return true }
	young, old := c.waiting.sweep(killed), c.waiting.sweep(killed)
	if _, held := c.waiting.state(2); len(young) != 0 || len(old) != 1 || !held {
		t.Errorf("the sweeps abandoned %v and %v, and others are held back: %v", young, old, held)
	}
	c.do(1, func(*nbd.Client) error { t.Error("the abandoned write was sent"); return nil })
	c.waiting.end(1)
	if _, held := c.waiting.state(2); held {
		t.Error("others are still held back")
	}
}
