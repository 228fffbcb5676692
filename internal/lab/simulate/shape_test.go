package simulate

import (
	"reflect"
	"strings"
	"testing"

	"github.com/alecthomas/kong"

	"swarmboot/internal/lab/shape"
	"swarmboot/internal/lab/workload"
)

// These tests hold for any scheduler: they check what the links make impossible.

func simulate(t *testing.T, flags string) *Result {
	t.Helper()
	var line struct {
		Workload workload.Spec `embed:""`
		Farm     Farm          `embed:""`
	}
	if _, err := kong.Must(&line).Parse(strings.Fields("--image gen:64MiB --scale 0.02 --hosts 12 --rack-size 4 " + flags)); err != nil {
		t.Fatal(err)
	}
	w, err := workload.New(line.Workload)
	if err != nil {
		t.Fatal(err)
	}
	r, err := Run(t.Context(), w, line.Farm)
	if err != nil || r.Unfinished > 0 {
		t.Fatalf("%s: got %+v, %v", flags, r, err)
	}
	return r
}

func class(t *testing.T, r *Result, name string) Boots {
	t.Helper()
	for _, c := range r.Classes {
		if c.Name == name {
			return c.Boots
		}
	}
	t.Fatalf("no class is called %q: %+v", name, r.Classes)
	return Boots{}
}

// A boot reads 14 MB, of which at least leastBytes are distinct when stored. They take leastSeconds at 10 Mb/s.
const leastBytes, leastSeconds = 3e6, 2.4

func TestNarrowLinksHoldBackTheHostsBehindThem(t *testing.T) {
	if took := simulate(t, "").SlowestBoot; took > leastSeconds/4 {
		t.Fatalf("the even farm takes %.2f s, which hides the rest", took)
	}
	if slow := class(t, simulate(t, "--link 10:25%"), "slow"); slow.Count != 6 || slow.MedianBoot < leastSeconds {
		t.Errorf("on slow links: %+v", slow)
	}
	if r := simulate(t, "--uplink-mbit 10"); r.MedianBoot < leastSeconds || r.Crossings.IntoRacks < 3*leastBytes {
		t.Errorf("behind narrow uplinks: %+v, %v", r.Boots, r.Crossings)
	}
	r := simulate(t, "--far-site 4:0s:10")
	if far := class(t, r, "site1"); far.Count != 8 || far.MedianBoot < leastSeconds || r.Crossings.Sites[0].In < leastBytes {
		t.Errorf("at a far site: %+v, %v", far, r.Crossings)
	}
}

func TestAFarSitesFirstReadTakesItsRoundTrip(t *testing.T) {
	if far := class(t, simulate(t, "--far-site 4:200ms:10000"), "site1"); far.SlowestRead < 0.2 {
		t.Errorf("got %+v", far)
	}
}

func TestASiteWithAnOriginBootsWhileItIsCutOff(t *testing.T) {
	if cut := class(t, simulate(t, "--far-site 4:10ms:1000:origin --fault 0s:cut:site1,5m:heal:site1"), faultedClass); cut.SlowestBoot > 60 {
		t.Errorf("got %+v", cut)
	}
	if cut := class(t, simulate(t, "--far-site 4:10ms:1000 --fault 0s:cut:site1,20s:heal:site1"), faultedClass); cut.MedianBoot < 20 {
		t.Errorf("without an origin: %+v", cut)
	}
}

func TestOnlyEmptyHostsOfAWarmFarmFetchMuch(t *testing.T) {
	cold, warm, mixed := simulate(t, ""), simulate(t, "--warm"), simulate(t, "--warm --empty rack0 --late 1s:rack1")
	if warm.OriginsSent == 0 || warm.OriginsSent > cold.OriginsSent/3 || mixed.Crossings.IntoRacks < warm.Crossings.IntoRacks+2*leastBytes {
		t.Errorf("cold %+v\nwarm %+v\nmixed %+v", cold, warm, mixed)
	}
	if class(t, mixed, "empty").Count != 8 || class(t, mixed, "late").SlowestBoot > 1 {
		t.Errorf("a late boot counts from its host's joining: %+v", mixed.Classes)
	}
}

func TestImagesShareNothing(t *testing.T) {
	if one, three := simulate(t, ""), simulate(t, "--images 3"); three.OriginsSent < one.OriginsSent+2*leastBytes {
		t.Errorf("the origins sent %d bytes of one image, and %d of three", one.OriginsSent, three.OriginsSent)
	}
}

func TestEveryFaultHoldsItsHostsUpUntilItIsUndone(t *testing.T) {
	undo := map[string]string{
		"kill": "restart", "stop": "restart", "wipe": "restart", "corrupt": "restart", "pause": "resume",
		"cut": "heal", "cut-in": "heal", "cut-out": "heal", "slow=1": "heal",
	}
	if undoing := 3; len(undo)+undoing != len(shape.Actions()) {
		t.Error("an action is not tested")
	}
	for harm, cure := range undo {
		r := simulate(t, "--fault 10ms:"+harm+":rack1,10s:"+cure+":rack1")
		if faulted := class(t, r, faultedClass); faulted.Count != 8 || faulted.MedianBoot < 10 {
			t.Errorf("%s: %+v", harm, r.Classes)
		}
	}
	if r := simulate(t, "--fault 10ms:kill:rack1,10ms:kill:origin0"); r.Count != 16 {
		t.Errorf("%d guests were waited for", r.Count)
	}
}

func TestAnUnevenStormRepeatsExactly(t *testing.T) {
	const flags = "--images 2 --guests 6 --fewest-guests 1 --warm --empty 20% --late 30ms:host2,60ms:host3 --link 100:25% --uplink-mbit 500 --far-site 4:10ms:100 --fault 20ms:kill:10%"
	if first, second := simulate(t, flags), simulate(t, flags); !reflect.DeepEqual(first, second) {
		t.Errorf("got %+v, then %+v", first, second)
	}
}
