package catalog

import (
	"errors"
	"testing"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/internal/platform/retry"
	"swarmboot/test/must"
)

func TestAnOriginThatKnowsNoOtherDecidesNothingAgainstAWitness(t *testing.T) {
	for _, hearsay := range []Hearsay{{Peered: true}, {Removals: 1}} { // the second is all that an older host says
		o := newOnly(t)
		o.publish("rc", false)
		o.Hear(Caller{ID: "witness", Statement: Statement{Version: 1, Addr: "h:1", Hearsay: hearsay}})
		_, bindErr := o.Bind(always, Quorum{}, store.Record{Name: "new", Digest: piece.Name{1}})
		_, tagErr := o.Tag(always, Quorum{Min: 1}, Tagging{Tag: "latest", Image: Ref{Name: "rc"}})
		_, removeErr := o.Remove(always, Quorum{}, []string{"rc"})
		_, _, gcErr := o.Collectable(always, Quorum{}, nil)
		for i, err := range []error{bindErr, tagErr, removeErr, gcErr, o.Refusal()} {
			if !retry.Worthwhile(err) {
				t.Errorf("told %+v, it ended command %d with %v", hearsay, i, err)
			}
		}
	}
}

func TestABackupThatListsNoOtherOriginIsNotSure(t *testing.T) {
	o := newOnly(t)
	o.publish("rc", false)
	o.tag("rc")
	witness := &Caller{ID: "witness", Statement: Statement{Version: 1, Addr: "h:1", Hearsay: Hearsay{Peered: true}}}
	for _, name := range []string{"latest", "newer"} {
		if answer, err := o.Resolve(name, witness); !errors.Is(err, errStray) {
			t.Errorf("for %s it answered %+v (%v)", name, answer, err)
		}
	}
	if _, sure, err := Choose("rc", []Answer{must.Get(o.Resolve("rc", witness))}); sure || err != nil {
		t.Errorf("a host would attach the name with no warning (%v)", err)
	}

	must.Get(o.Serve(Exchange{Facts: Facts{Farm: o.farm}, From: "other", Run: "an earlier run"}))
	if o.Refusal() == nil {
		t.Error("it took the latest changes for the whole catalogue")
	}
	must.Get(o.Serve(Exchange{Facts: Facts{Farm: o.farm}, From: "other", Run: o.Replica.Run}))
	o.must(o.Refusal())
}

func TestAnOriginThatIsItsOwnOnlyPeerIsAFarm(t *testing.T) {
	w := &world{yield: func() {}}
	o := &simOrigin{addr: "a:1", peers: []string{"a:1"}, disk: emptyDisk(1)}
	w.origins = append(w.origins, o)
	w.start(o)
	if o.Hearsay().Peered {
		t.Error("it told hosts of another origin")
	}
	o.Hear(Caller{ID: "witness", Statement: Statement{Version: 1, Addr: "h:1", Hearsay: Hearsay{Removals: 1, Peered: true}}})
	must.Get(o.Bind(always, Quorum{Runs: map[string]string{"a:1": o.Run}}, store.Record{Name: "rc", Digest: piece.Name{1}}))
}
