package catalog

import (
	"slices"
	"testing"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/test/must"
)

func TestANoticeLapsesUnlessAnOriginHasBeenForgottenSince(t *testing.T) {
	for _, since := range []bool{false, true} {
		p := newPair(t)
		a := p.up["a:1"]
		p.publish(store.Record{Name: "rc", Digest: piece.Name{1}})
		must.Pass(t, a.commit(Facts{Members: map[string]Member{"retired:1": 1}}))
		must.Pass(t, a.commit(a.notices(a.removal([]string{"rc"})))) // and the rm gets no further
		if since {
			must.Pass(t, a.commit(Facts{Members: map[string]Member{"decider:1": 1}}))
		}
		if _, err := a.Tag(always, p.all(), Tagging{Tag: theTag, Image: Ref{Name: "rc"}}); (err != nil) != since {
			t.Errorf("forgotten since: %v, and the tag's move: %v", since, err)
		}
	}
}

func TestWhatAForgottenOriginBringsBackPushesNoNewerImageOut(t *testing.T) {
	o := newOnly(t)
	o.publish("rc1", false)
	o.publish("newest", false)
	for seq, name := range map[uint64]string{2: "rc2", 3: "rc3"} { // bound alone, before it was forgotten
		o.disk.records[name] = store.Record{Name: name, Digest: piece.Name{byte(seq)}, Seq: seq, Unranked: true}
	}
	o.must(o.Look())
	if old := must.Get(o.Retire(always, Quorum{}, Retention{KeepLast: 1})); !slices.Equal(old.Removed, []string{"rc1"}) {
		t.Errorf("--keep-last removed %v", old.Removed)
	}
}
