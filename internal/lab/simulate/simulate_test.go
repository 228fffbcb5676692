package simulate

import (
	"reflect"
	"testing"
	"time"

	"go.uber.org/goleak"

	"swarmboot/internal/lab/workload"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

var small = Farm{Origins: 2, RackSize: 4, Training: 3, HostMbit: 1000, OriginMbit: 5000, RoundTrip: 2 * time.Millisecond}

func run(t *testing.T, f Farm) (*Result, error) {
	t.Helper()
	w, err := workload.New(workload.Small(12))
	if err != nil {
		t.Fatal(err)
	}
	return Run(t.Context(), w, f)
}

func mustRun(t *testing.T, f Farm) Result {
	t.Helper()
	r, err := run(t, f)
	if err != nil || r.Unfinished > 0 {
		t.Fatalf("got %+v, %v", r, err)
	}
	return *r
}

func TestAStormRepeatsExactlyAndSharesPieces(t *testing.T) {
	first, second := mustRun(t, small), mustRun(t, small)
	if !reflect.DeepEqual(first, second) {
		t.Errorf("got %+v, then %+v", first, second)
	}
	if first.OriginOverDistinct < 1 || first.OriginOverDistinct > 2 {
		t.Errorf("the origins sent %.2fx the distinct bytes", first.OriginOverDistinct)
	}
}

func TestAWorseFarmBootsLater(t *testing.T) {
	best := mustRun(t, small).SlowestBoot
	for name, worsen := range map[string]func(*Farm){
		"no plan":      func(f *Farm) { f.Training = 0 },
		"slow hosts":   func(f *Farm) { f.HostMbit = 100 },
		"slow origins": func(f *Farm) { f.OriginMbit = 50 },
		"costly reads": func(f *Farm) { f.CPURead = 20 * time.Millisecond },
	} {
		f := small
		worsen(&f)
		if took := mustRun(t, f).SlowestBoot; took <= best {
			t.Errorf("%s: %.3f s, against %.3f s", name, took, best)
		}
	}
}

func TestAFarmWithoutLinksIsRefused(t *testing.T) {
	if _, err := run(t, Farm{Origins: 2, RackSize: 1}); err == nil {
		t.Error("it was accepted")
	}
}

func TestAGuestWithMoreReadsInFlightBootsSooner(t *testing.T) {
	blind := small
	blind.Training = 0
	deep := workload.Small(12)
	deep.Depth = 16
	w, err := workload.New(deep)
	if err != nil {
		t.Fatal(err)
	}
	r, err := Run(t.Context(), w, blind)
	if shallow := mustRun(t, blind).SlowestBoot; err != nil || r.Unfinished > 0 || r.SlowestBoot >= shallow {
		t.Errorf("got %+v, %v; with one read in flight, it takes %.3f s", r, err, shallow)
	}
}
