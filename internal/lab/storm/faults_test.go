package storm

import (
	"slices"
	"testing"
	"time"

	"swarmboot/internal/lab/rig"
)

func farm() *rig.Rig {
	r := &rig.Rig{Origins: rig.Group{{}, {}}}
	for range 25 {
		r.Hosts = append(r.Hosts, new(rig.Machine))
	}
	return r
}

func plan(r *rig.Rig, texts ...string) (*schedule, error) {
	c := Config{RackSize: 10, Faults: make([]Fault, len(texts))}
	for i, text := range texts {
		if err := c.Faults[i].UnmarshalText([]byte(text)); err != nil {
			return nil, err
		}
	}
	return newSchedule(r, c)
}

func TestSchedule(t *testing.T) {
	r := farm()
	s, err := plan(r, "9s:resume:10%", "1s:pause:10%", "2s:slow=2.5:rack2", "3s:kill:origin0", "4s:restart:origin0", "5s:cut:origin1")
	if err != nil {
		t.Fatal(err)
	}
	if s.faults[1] != (Fault{2 * time.Second, "slow", 2.5, "rack2"}) || !slices.Equal(s.targets[1], r.Hosts[20:]) ||
		len(s.targets[0]) != 2 || !slices.Equal(s.targets[0], s.targets[5]) || s.originsLost || s.state[r.Origins[0]] != 0 || s.state[r.Origins[1]] == 0 {
		t.Errorf("got %+v", s)
	}
	if s, _ := plan(r, "1s:pause:origins", "2s:resume:origins"); !s.originsLost {
		t.Error("losing both origins went unnoticed")
	}
	for _, text := range []string{"1:kill:host1", "1s:melt:host1", "1s:slow:host1", "1s:kill=2:host1", "1s:kill", "1s:kill:host25", "1s:kill:rack3", "1s:kill:host3-2", "1s:kill:0%", "1s:kill:host-1"} {
		if _, err := plan(r, text); err == nil {
			t.Errorf("%q was accepted", text)
		}
	}
}

func FuzzFault(f *testing.F) {
	f.Add("1s:slow=2:host3-5")
	f.Add("0s:kill:10%")
	f.Fuzz(func(t *testing.T, text string) {
		if s, err := plan(farm(), text); err == nil && len(s.targets[0]) == 0 {
			t.Error("a fault with no machine")
		}
	})
}
