package origin

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/origin/originclient"
	"swarmboot/internal/origin/serve"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/upload"
	"swarmboot/test/bubble"
	"swarmboot/test/must"
)

func (s *site) awaitHold(silent bool) {
	eventually(s.rig.t, "the origin has the hold", func() bool {
		return slices.ContainsFunc(s.holds.readers(), func(r originapi.Reader) bool { return r.Silence > 0 == silent })
	})
}

func TestAHeldImageOutlastsRmGcAndARestart(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 1)
		record, reader := r.publish("rc", tinyImage), r.client(keys.Reader)
		_, release, err := reader.Hold(t.Context(), originapi.Hold{Name: "rc"})
		must.Pass(t, err)
		defer release()
		must.Pass(t, r.remove("rc"))
		r.origins[0].restart()
		r.origins[0].awaitHold(false)
		if collected := r.emptyTrash(); !slices.Equal(collected.StillRead, []string{"rc"}) {
			t.Errorf("gc did %+v", collected)
		}
		r.wantData(record, true)
		if _, _, err := reader.Hold(t.Context(), originapi.Hold{Name: "rc"}); !errors.Is(err, store.ErrRemoved) {
			t.Errorf("a first hold on a removed image gives %v", err)
		}
		release()
		eventually(t, "the hold ends", func() bool { return len(originapi.Reading(r.origins[0].holds.readers(), 0)) == 0 })
		r.emptyTrash()
		r.wantData(record, false)
	})
}

func TestAHoldThatBreaksOffCountsUnlessTheGraceIsShortened(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 1)
		record, reader := r.publish("rc", tinyImage), r.client(keys.Reader)
		_, release, err := reader.Hold(t.Context(), originapi.Hold{Name: "rc"})
		must.Pass(t, err)
		defer release()
		reader.Close()
		r.origins[0].awaitHold(true)
		must.Pass(t, r.remove("rc"))
		r.collect(originclient.Retention{})
		r.wantData(record, true)
		r.emptyTrash()
		r.wantData(record, false)
	})
}

func TestRetentionSparesTheBaseOfARunningPublish(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 2)
		base := r.publish("base", tinyImage)
		r.publish("nightly", randomImage(1, 4096))
		u := must.Get(upload.Start(t.Context(), r.client(keys.Publisher), upload.Options{Name: "next"}))
		defer u.Close()
		must.Get(u.BuildOn(t.Context(), "base"))
		if collected := r.collect(originclient.Retention{KeepLast: 1, Grace: new(time.Duration(0))}); len(collected.Removed) > 0 {
			t.Errorf("gc did %+v", collected)
		}
		r.wantData(base, true)
	})
}

func TestHoldsLapseAndAReadersKeyCannotFillTheStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, reader := holds{all: map[holder]*hold{}}, serve.Caller{Holder: keys.Holder{Role: keys.Reader}}
		take := func(name string) (func(bool), error) {
			return h.take(reader, store.Record{Name: name}, func(string) bool { return true })
		}
		var ends []func(bool)
		for i := range maxRemovedHolds {
			ends = append(ends, must.Get(take(fmt.Sprint(i))))
		}
		if _, err := take("further"); err == nil {
			t.Error("a reader may hold any number of removed images")
		}
		ends[0](true)
		ends[1](false)
		if left := len(h.readers()); left != maxRemovedHolds-1 {
			t.Errorf("after one hold has ended and one has broken off, %d are left", left)
		}
		time.Sleep(holdSilence + time.Second)
		if left := len(h.readers()); left != maxRemovedHolds-2 {
			t.Errorf("after the silence, %d holds are left", left)
		}
	})
}

func TestAReadersKeyKeepsOnlySoManyNamesFromRetention(t *testing.T) {
	h := holds{all: map[holder]*hold{}}
	for i := range 2 * maxNamedHolds {
		must.Get(h.take(serve.Caller{Holder: keys.Holder{Role: keys.Reader}}, store.Record{Name: fmt.Sprint(i)}, func(string) bool { return false }))
	}
	if named := slices.DeleteFunc(h.readers(), func(r originapi.Reader) bool { return r.DataOnly }); len(named) != maxNamedHolds {
		t.Errorf("it keeps %d names", len(named))
	}
}

func TestASweepThatListsNoHoldsFreesNoHeldImage(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 1)
		s, record := r.origins[0], r.publish("rc", tinyImage)
		must.Get(s.holds.take(serve.Caller{}, record, s.isRemoved))(false)
		must.Pass(t, r.remove("rc"))
		sweep := catalog.Sweep{Removals: 1, Runs: []string{s.farm.run}, Grace: catalog.DefaultGrace}
		if swept := must.Get(s.change(s.holdLease(t.Context()), catalog.Command{Sweep: &sweep})).Swept; !slices.Equal(swept.Read, []string{"rc"}) {
			t.Errorf("the sweep did %+v", swept)
		}
	})
}
