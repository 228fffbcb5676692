package cache

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/must"
)

func TestNoPieceIsAdvertisedFromADeletedFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := crashfs.New(1)
		r := openRig(t, disk, 64<<20)
		r.fill(1, 3, 8000, Used)
		time.Sleep(deletedPoll + deletedPoll/10) // so that the next sync comes before the next look
		must.Pass(t, disk.RemoveAll(testDir))
		later := r.fill(2, 100, 8000, Used)
		settle()
		advertised := later.only(slices.DeleteFunc(r.everClaimed(), func(name piece.Name) bool { return later[name] == nil }))
		if len(advertised) == 0 {
			t.Fatal("it never advertised again")
		}
		must.Pass(t, r.Close())
		openRig(t, disk, 64<<20).holds(advertised)
	})
}

func TestWhoeverAsksForRoomSeesADeletionAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := crashfs.New(1)
		r := openRig(t, disk, 64<<20)
		all := r.fill(1, 3, 8000, Used)
		settle()
		must.Pass(t, disk.RemoveAll(testDir))
		r.Room()
		for name := range all {
			if listed, durable := r.Kept(name); listed || durable {
				t.Errorf("a deleted piece is listed: %v, and durable: %v", listed, durable)
			}
		}
	})
}
