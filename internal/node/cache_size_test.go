package node

import (
	"os"
	"testing"

	"swarmboot/test/must"
)

func TestTheDefaultCacheFollowsItsDisk(t *testing.T) {
	const gib = 1 << 30
	for disk, want := range map[cacheDisk]int64{
		{room: 10 * gib}:                  20 * gib,
		{room: 101 * gib}:                 50 * gib,
		{room: 4000 * gib}:                128 * gib,
		{room: 500 * gib, inMemory: true}: 20 * gib,
	} {
		if got := disk.defaultLimit(); got != want {
			t.Errorf("on %+v it is %d, want %d", disk, got, want)
		}
	}
}

func TestWhatACacheHoldsCountsAsRoomForIt(t *testing.T) {
	const held = 1 << 42
	n := &Node{config: Config{Data: t.TempDir()}}
	must.Do(os.Mkdir(n.path("cache"), 0o700))
	must.Do(os.WriteFile(n.path("cache", "sparse"), nil, 0o600))
	must.Do(os.Truncate(n.path("cache", "sparse"), held))
	if room := n.cacheDisk().room; room < held {
		t.Errorf("the room is %d bytes", room)
	}
}
