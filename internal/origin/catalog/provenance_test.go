package catalog

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"swarmboot/internal/image/store"
	"swarmboot/test/must"
)

func labelled(name, value string) Command {
	c := binding(name)
	c.Bind.Record.Labels = must.Get(store.NewLabels(map[string]string{"build": value}))
	return c
}

func TestTheFirstBindingsLabelsStayUntilTheRemovalAndReachNoHost(t *testing.T) {
	f := newFarm(t)
	seed := Seed{Records: []store.Record{labelled("stored", "marker").Bind.Record, labelled("gone", "marker").Bind.Record}, Removed: []string{"gone"}}
	f.restartOn(must.Get(Found(nil, map[string][]byte{"": seed.Encode()})))
	bootable := labelled("staged", "marker")
	bootable.Bind.Rereaders = 1
	f.do(bootable)
	f.do(binding("staged")) // an origin finishes the publish
	f.do(labelled("staged", "other"))
	f.restart()
	for _, name := range []string{"stored", "staged"} {
		forHosts := must.Get(f.LookUp(name))
		if forHosts != forHosts.Bare() || f.WithProvenance(forHosts).Labels.Map()["build"] != "marker" {
			t.Errorf("hosts get %+v, and operators %+v", forHosts, f.WithProvenance(forHosts))
		}
	}
	f.Try(f.begin(removal("stored")))
	if f.Listings()[0].Labels.Map()["build"] != "marker" {
		t.Error("a dry run has dropped the labels")
	}
	f.do(removal("stored", "staged"))
	if bytes.Contains(f.Snapshot(), []byte("marker")) || f.state.LabelBytes != 0 {
		t.Errorf("removed images' labels take room: %s", f.Snapshot())
	}
}

func TestACatalogueThatIsFullOfLabelsRefusesAPublishAtItsStart(t *testing.T) {
	f := newFarm(t)
	f.state.LabelBytes = (maxEntries - 2) * labelBytesPerEntry
	f.do(labelled("last", strings.Repeat("x", store.MaxLabelValue)))
	if _, err := f.LookUpToBind("next"); err == nil || !strings.Contains(err.Error(), "remove some images") {
		t.Errorf("a publish starts with %v", err)
	}
	f.do(removal("last"))
	f.do(binding("next"))
}

func TestRetentionByAgeKeepsWhatIsYoungNewestOrTagged(t *testing.T) {
	const day = 24 * time.Hour
	f, now := newFarm(t), time.Date(2027, 1, 31, 0, 0, 0, 0, time.UTC)
	for i, name := range []string{"tagged", "pr-1", "rc1", "rc2", "rc3"} {
		c := binding(name)
		c.Bind.Record.Published = now.Add(time.Duration(i-5) * day)
		f.do(c)
	}
	f.do(tagging("tagged", "stable"))
	for want, rule := range map[string]Retention{
		"":                 {OlderThan: 6 * day},
		"pr-1":             {OlderThan: day, Prefix: "pr-"},
		"pr-1 rc1":         {OlderThan: 3 * day, KeepLast: 1},
		"pr-1 rc1 rc2":     {OlderThan: time.Hour, KeepLast: 1},
		"pr-1 rc1 rc2 rc3": {OlderThan: time.Hour},
	} {
		rule.Newest = f.Summary().Seq
		if outcome := f.Try(f.begin(Command{At: now, Retire: &rule}))[0]; outcome.Err() != nil || !slices.Equal(outcome.Retired.Removed, strings.Fields(want)) {
			t.Errorf("%+v removes %v, not %s (%v)", rule, outcome.Retired.Removed, want, outcome.Err())
		}
	}
}
