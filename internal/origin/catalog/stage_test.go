package catalog

import (
	"errors"
	"slices"
	"testing"

	"swarmboot/internal/image/store"
	"swarmboot/internal/platform/retry"
)

// bootable makes a publish's first entry, and returns the second, as the publisher gives it and as an origin does.
func (f *farm) bootable(name string, tags ...string) (seconds map[string]Command) {
	first := binding(name, tags...)
	first.Bind.Rereaders = 1
	return map[string]Command{
		"the publisher": {Bind: &Binding{Record: recordOf(name), Tags: tags, Promised: tags, Since: f.do(first).Decision}},
		"an origin":     {Bind: &Binding{Record: recordOf(name), Promised: tags}},
	}
}

func forEachFinisher(t *testing.T, test func(f *farm, finisher string)) {
	for _, finisher := range []string{"the publisher", "an origin"} {
		t.Run(finisher, func(t *testing.T) {
			f := newFarm(t)
			f.do(binding("old", "latest"))
			f.do(binding("other"))
			test(f, finisher)
		})
	}
}

func TestATagMovesOnlyOnceItsImageIsSafe(t *testing.T) {
	forEachFinisher(t, func(f *farm, finisher string) {
		second := f.bootable("new", "latest")[finisher]
		f.restart()
		f.expectTag("new", "new")
		f.expectTag("latest", "old")
		if err := f.log(f.begin(tagging("new", "stable"))).Err(); !retry.Worthwhile(err) || f.Listings()[2].Stage != Bootable {
			f.t.Errorf("tagging a bootable image gives %v", err)
		}
		if !f.Touching("latest")(f.begin(second).Encode()) {
			f.t.Error("the entry does not name the tag that it moves")
		}
		f.do(second)
		if f.expectTag("latest", "new"); f.Listings()[2].Stage != Safe {
			f.t.Errorf("it lists %+v", f.Listings())
		}
	})
}

func TestBecomingSafeUndoesNoLaterMove(t *testing.T) {
	for at, later := range map[string]Command{
		"old": tagging("old", "latest"), "": tagging("", "latest"), "newer": binding("newer", "latest"),
	} {
		forEachFinisher(t, func(f *farm, finisher string) {
			second := f.bootable("new", "latest")[finisher]
			f.do(later)
			f.do(second)
			f.expectTag("latest", at)
		})
	}
}

// An older publish ends late if it is repeated, or has waited for hosts to be warm. It then overlaps a newer one that still runs,
// but follows one that was cut off.
func TestAnOlderPublishTakesATagOnlyFromANewerOneThatWasCutOff(t *testing.T) {
	for _, older := range []string{"other", "unfinished"} {
		forEachFinisher(t, func(f *farm, finisher string) {
			f.bootable("unfinished", "latest")
			second := f.bootable("new", "latest")[finisher]
			heldUp := []Command{f.begin(tagging("old", "latest")), f.begin(binding("new", "latest"))}
			f.do(binding(older, "latest"))
			f.expectTag("latest", older)
			f.do(second)
			for _, command := range heldUp {
				if err := f.log(command).Err(); !errors.Is(err, ErrLate) {
					f.t.Errorf("a command from before the older publish gives %v", err)
				}
			}
			f.expectTag("latest", map[string]string{"the publisher": "new", "an origin": older}[finisher])
		})
	}
}

func TestAMoveThatWasCutOffDoesNotStopALaterPublish(t *testing.T) {
	forEachFinisher(t, func(f *farm, finisher string) {
		heldUp := f.begin(tagging("other", "latest"))
		second := f.bootable("new", "latest")[finisher]
		if err := f.log(heldUp).Err(); !errors.Is(err, ErrLate) {
			f.t.Errorf("the earlier move gives %v", err)
		}
		f.do(second)
		f.expectTag("latest", "new")
	})
}

func TestOfOverlappingPublishesTheNewerKeepsTheTag(t *testing.T) {
	for _, order := range [][]int{{0, 1}, {1, 0}} {
		forEachFinisher(t, func(f *farm, finisher string) {
			seconds := []Command{f.bootable("new", "latest")["the publisher"], f.bootable("newer", "latest")[finisher]}
			f.do(seconds[order[0]])
			f.do(seconds[order[1]])
			f.expectTag("latest", "newer")
		})
	}
}

func TestARemovalBetweenTheStagesMovesNoTag(t *testing.T) {
	forEachFinisher(t, func(f *farm, finisher string) {
		second := f.bootable("new", "latest")[finisher]
		f.do(removal("new"))
		if err := f.log(f.begin(second)).Err(); !errors.Is(err, store.ErrRemoved) || f.Pending("new") != nil {
			f.t.Errorf("the second entry gives %v", err)
		}
		f.expectTag("latest", "old")
	})
}

func TestOnlyASafeImageReplacesAnOlderOne(t *testing.T) {
	forEachFinisher(t, func(f *farm, finisher string) {
		second := f.bootable("new")[finisher]
		retire := Command{Retire: &Retention{KeepLast: 1, Newest: f.Summary().Seq}}
		before := f.do(retire).Retired.Removed
		f.do(second)
		if after := f.do(retire).Retired.Removed; len(before) > 0 || !slices.Equal(after, []string{"other"}) {
			f.t.Errorf("it removed %v, and then %v", before, after)
		}
	})
}

func TestRetentionSparesAnImageThatIsStillToGetATag(t *testing.T) {
	forEachFinisher(t, func(f *farm, finisher string) {
		f.bootable("overtaken", "latest")
		second := f.bootable("new", "stable")[finisher]
		f.do(binding("newer", "latest"))
		retired := f.do(Command{Retire: &Retention{KeepLast: 1, Newest: f.Summary().Seq}}).Retired
		if !slices.Equal(retired.Removed, []string{"old", "other", "overtaken"}) || !slices.Contains(retired.Tagged, "new") {
			f.t.Fatalf("it gives %+v", retired)
		}
		f.do(second)
		f.expectTag("stable", "new")
	})
}

func TestAPendingTagThatHasBecomeANameIsPassedOver(t *testing.T) {
	f := newFarm(t)
	second := f.bootable("new", "word", "latest")["an origin"]
	if err := f.log(f.begin(binding("word"))).Err(); !errors.Is(err, store.ErrTaken) {
		t.Errorf("binding a promised tag's word gives %v", err)
	}
	f.state.Format = 0 // whose rules allow it
	f.do(binding("word"))
	f.state.Format = Format
	f.do(second)
	f.expectTag("word", "word")
	f.expectTag("latest", "new")
}
