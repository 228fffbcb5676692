package shape

import (
	"encoding/json"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/alecthomas/kong"
)

func parse(flags string) (s Spec, err error) {
	_, err = kong.Must(&s, kong.NoDefaultHelp()).Parse(strings.Fields(flags))
	return s, err
}

func lay(flags string) (*Farm, error) {
	s, err := parse(flags)
	if err != nil {
		return nil, err
	}
	return s.Lay(Even{Hosts: 25, Origins: 2, RackSize: 10, HostMbit: 1000, OriginMbit: 5000})
}

func mustLay(t *testing.T, flags string) *Farm {
	t.Helper()
	f, err := lay(flags)
	if err != nil {
		t.Fatal(err)
	}
	return f
}

func TestSchedule(t *testing.T) {
	s := mustLay(t, "--fault 9s:resume:10%,1s:pause:10%,2s:slow=2.5:rack2,3s:kill:origin0,4s:restart:origin0,5s:cut:origin1").Faults
	if s.Steps[1].Fault != (Fault{2 * time.Second, Slow, 2.5, "rack2"}) || !slices.Equal(s.Steps[1].Machines, []int{20, 21, 22, 23, 24}) ||
		len(s.Steps[0].Machines) != 2 || !slices.Equal(s.Steps[0].Machines, s.Steps[5].Machines) ||
		s.OriginsLost || !s.Touches(25) || s.LeavesDown(25) || !s.LeavesDown(26) {
		t.Errorf("got %+v", s)
	}
	if !mustLay(t, "--fault 1s:pause:origins,2s:resume:origins").Faults.OriginsLost {
		t.Error("losing both origins went unnoticed")
	}
}

func TestSitesTakeTheLastHostsAndBeginNewRacks(t *testing.T) {
	f := mustLay(t, "--far-site 11:10ms:2000,2:30ms:300:origin --uplink-mbit 400 --link 100:rack1 --late 1s:host13 --empty site2 --fault 0s:cut:site2")
	if want := []Rack{{"rack0", 0, 400}, {"rack1", 0, 400}, {"rack2", 1, 400}, {"rack3", 1, 400}, {"rack4", 2, 400}}; !slices.Equal(f.Racks, want) {
		t.Errorf("the racks are %v", f.Racks)
	}
	if f.Sites[2] != (Site{"site2", 30 * time.Millisecond, 300}) || f.Origins[2] != (Machine{Site: 2, Rack: NoRack, Mbit: 5000}) {
		t.Errorf("the sites are %v, and the origins %v", f.Sites, f.Origins)
	}
	if cut := f.Faults.Steps[0].Machines; !slices.Equal(cut, []int{23, 24, 27}) {
		t.Errorf("site2 is %v", cut)
	}
	classes := f.Classes()
	for host, want := range map[int]string{9: "near, fast", 11: "near, slow", 12: "site1, fast", 13: "site1, fast, late", 24: "site2, fast, empty"} {
		if classes[host] != want {
			t.Errorf("host %d is %q, not %q", host, classes[host], want)
		}
	}
}

func TestTheHostsThatFailAreNotJustTheSlowOnes(t *testing.T) {
	f := mustLay(t, "--link 100:40% --fault 1s:kill:40%")
	if !slices.ContainsFunc(f.Faults.Steps[0].Machines, func(n int) bool { return f.Hosts[n].Mbit == 1000 }) {
		t.Error("no fast host fails")
	}
}

func TestASpecSurvivesJSON(t *testing.T) {
	want, _ := parse("--far-site 2:30ms:300:origin,1:0s:5 --link 0.5:rack1 --late 1s:host3 --fault 1s:slow=2:host1,2s:heal:host1")
	var got Spec
	text, _ := json.Marshal(want)
	if err := json.Unmarshal(text, &got); err != nil || len(got.FarSites) != 2 || !reflect.DeepEqual(got, want) {
		t.Errorf("%s became %+v, %v", text, got, err)
	}
}

func TestNonsenseIsRefused(t *testing.T) {
	for flag, values := range map[string][]string{
		"fault":       {"1:kill:host1", "1s:melt:host1", "1s:slow:host1", "1s:kill=2:host1", "1s:kill", "1s:kill:host25", "1s:kill:rack3", "1s:kill:host3-2", "1s:kill:0%", "1s:kill:host-1", "1s:cut:site1"},
		"link":        {"100", "0:host1", "NaN:host1", "100:moon"},
		"far-site":    {"26:1ms:100", "20:1ms:100,6:1ms:100", "0:1ms:100", "2:30:100", "2:1h:100", "2:1ms", "2:1ms:100:witness"},
		"late":        {"10%", "-1s:10%", "1s:origins"},
		"empty":       {"origin0", "101%"},
		"uplink-mbit": {"-1", "NaN"},
	} {
		for _, value := range values {
			if _, err := lay("--" + flag + "=" + value); err == nil {
				t.Errorf("--%s %s was accepted", flag, value)
			}
		}
	}
}

func FuzzFault(f *testing.F) {
	f.Add("1s:slow=2:host3-5")
	f.Add("0s:kill:10%")
	f.Fuzz(func(t *testing.T, text string) {
		if farm, err := lay("--fault=" + text); err == nil && slices.ContainsFunc(farm.Faults.Steps, func(s Step) bool { return len(s.Machines) == 0 }) {
			t.Error("a fault with no machine")
		}
	})
}
