package grid

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

func TestAShareThatIsWithinAnotherHasNoKeyThatTheOtherLacks(t *testing.T) {
	random, within := rand.New(rand.NewPCG(1, 1)), 0
	for range 300 {
		members := make([]Member, 2+random.IntN(20))
		for i := range members {
			members[i] = Member{Addr: fmt.Sprint(random.Uint32()), Rack: fmt.Sprint(random.IntN(3)), Down: i > 0 && random.IntN(8) == 0}
		}
		shareAmong := func(members []Member) Share {
			return New(members).View(members[0].Addr).Share(members[random.IntN(len(members))].Addr)
		}
		before, after := shareAmong(members[:len(members)-1]), shareAmong(members)
		if !after.Within(before) {
			continue
		}
		within++
		for range 20 * slots {
			if key := random.Uint64(); after.Holds(key) && !before.Holds(key) {
				t.Fatalf("the share among %v has gained the key %x", members, key)
			}
		}
	}
	if within == 0 {
		t.Error("no join has only taken keys away")
	}
}
