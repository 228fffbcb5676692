package catalog

import (
	"errors"
	"testing"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/test/must"
)

func founded(t *testing.T, previous []byte, seeds map[string]Seed) (*farm, error) {
	encoded := map[string][]byte{}
	for addr, seed := range seeds {
		encoded[addr] = seed.Encode()
	}
	snapshot, err := Found(previous, encoded)
	if err != nil {
		return nil, err
	}
	f := &farm{t: t, Catalog: New(time.Now)}
	return f, f.Restore(snapshot)
}

func TestAFoundingMergesOlderCataloguesAndKeepsNoWordWithTwoMeanings(t *testing.T) {
	named := func(records ...store.Record) olderName { return olderName{Records: records} }
	moved := func(id, image string, number int, after ...string) olderMove {
		return olderMove{Move{Number: number, Image: image}, id, after}
	}
	rival, commit := store.Record{Name: "twice", Digest: piece.Name{7}}, store.Record{Name: "failed", Digest: piece.Name{8}, Commit: true, Unfinished: true}
	a := Seed{Farm: "x y", Records: []store.Record{commit, recordOf("proposed")}, Older: olderCatalog{
		Names: map[string]olderName{"rc1": named(recordOf("rc1")), "rc2": named(recordOf("rc2")), "gone": named(recordOf("gone")), "twice": named(recordOf("twice")),
			"failed": {Records: []store.Record{commit}, Unfinished: true}, "unshelved": named(store.Record{Name: "unshelved", Commit: true})},
		Tags: map[string][]olderMove{"latest": {moved("a1", "rc1", 1)}, "split": {moved("a2", "rc1", 1)}, "to-twice": {moved("a3", "twice", 1)}},
	}}
	b := Seed{Farm: "y", Older: olderCatalog{
		Names: map[string]olderName{"gone": {}, "twice": named(rival)},
		Tags:  map[string][]olderMove{"latest": {moved("a1", "rc1", 1), moved("b1", "rc2", 2, "a1")}, "split": {moved("b2", "rc2", 1)}},
	}}
	f := must.Get(founded(t, nil, map[string]Seed{"a:1": a, "b:1": b, "w:1": {Witness: true}}))
	f.expectTag("latest", "rc2")
	for word, want := range map[string]error{"split": store.ErrNotFound, "to-twice": store.ErrNotFound, "failed": store.ErrNotFound, "unshelved": store.ErrNotFound,
		"gone": store.ErrRemoved, "twice": store.ErrRemoved, "proposed": nil, Aside(rival).Name: nil, Aside(recordOf("twice")).Name: nil} {
		if _, err := f.LookUp(word); !errors.Is(err, want) {
			t.Errorf("%s gives %v, not %v", word, err, want)
		}
	}
	if summary := f.Summary(); summary.Farm != "x y" || summary.Origins != 2 || len(summary.Members) != 3 || f.CheckHistory() != nil {
		t.Errorf("the farm is %+v", summary)
	}
}

func TestStoresOfDifferentFarmsFoundNothing(t *testing.T) {
	if _, err := founded(t, nil, map[string]Seed{"a:1": {Farm: "x"}, "b:1": {}, "c:1": {Farm: "y"}}); !errors.Is(err, ErrOtherFarm) {
		t.Errorf("the founding gave %v", err)
	}
}

func TestAFoundingHasLostHistoryUnlessSomeCatalogueIsSound(t *testing.T) {
	lost := Seed{Farm: "x", Lost: true}
	for other, stops := range map[*Seed]bool{{}: true, &lost: true, {Farm: "x"}: false} {
		if f := must.Get(founded(t, nil, map[string]Seed{"a:1": lost, "b:1": *other})); (f.CheckHistory() != nil) != stops {
			t.Errorf("beside %+v the farm stops: %v", *other, !stops)
		}
	}
}

func TestALoneOriginKeepsItsStateWhenOthersJoin(t *testing.T) {
	lone := newFarm(t)
	lone.do(binding("rc1", "latest"))
	receipt := lone.Receipt()
	f := must.Get(founded(t, lone.Snapshot(), map[string]Seed{"a:1": {Farm: lone.Farm(), Lost: true}, "b:1": {}}))
	f.expectTag("latest", "rc1")
	if summary := f.Summary(); summary.Origins != 2 || f.Lacks(receipt) || f.CheckHistory() != nil {
		t.Errorf("the farm is %+v", summary)
	}
}
