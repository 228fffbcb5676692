package catalog

import (
	"errors"
	"syscall"
	"testing"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/must"
)

func TestADeadDiskIsKnownToHaveTakenNoChange(t *testing.T) {
	o := newOnly(t)
	o.publish("rc", false)
	o.disk.files.SetHook(func(crashfs.Op) error { return syscall.EIO })
	if _, err := o.Tag(always, Quorum{}, Tagging{Tag: "latest", Image: Ref{Name: "rc"}}); !errors.Is(err, ErrUnfit) {
		t.Errorf("no command could do without this origin: %v", err)
	}
}

// onlyReserve is a disk with no room but that which is kept for rm and gc.
type onlyReserve struct{ *simDisk }

func (onlyReserve) WithSpareRoom(func() error) error { return syscall.ENOSPC }

func TestOnlyACommandThatMakesRoomSpendsAnotherOriginsReserve(t *testing.T) {
	p := newPair(t)
	p.publish(store.Record{Name: "rc", Digest: piece.Name{1}})
	a, b := p.up["a:1"], p.up["b:1"]
	b.Shelf = onlyReserve{p.disks["b:1"]}
	must.Get(a.Bind(always, Quorum{Min: 1}, store.Record{Name: "next", Digest: piece.Name{2}}))
	if _, err := b.Image("next"); err == nil {
		t.Error("a release has spent the reserve")
	}
	defer a.Freeing()()
	must.Get(a.Remove(always, p.all(), []string{"rc"}))
}

func TestAnOriginWithOlderRulesHearsOfACommitOnlyOnceItIsFinished(t *testing.T) {
	p := newPair(t)
	a := p.up["a:1"]
	must.Get(a.Begin(always, p.all(), store.Record{Name: "job", Digest: piece.Name{1}, Commit: true}))
	if reply := must.Get(a.Serve(Exchange{Facts: Facts{Farm: a.farm}})); len(reply.Names) > 0 {
		t.Errorf("an older origin is answered with %v", reply.Names)
	}
	p.disks["b:1"] = emptyDisk(3)
	p.start("b:1", "b2")
	p.start("a:1", "a2")
	p.alter = func(_ string, request Exchange) bool {
		if request.Run == "" && len(request.Names) > 0 {
			t.Errorf("an origin that may be older is sent %v", request.Names)
		}
		return true
	}
	must.Get(p.up["a:1"].Sync(always, "b:1"))
	if !p.up["b:1"].Unfinished(store.Record{Name: "job"}) {
		t.Error("an origin with these rules is not told")
	}
}
