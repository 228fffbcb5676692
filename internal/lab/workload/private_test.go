package workload

import (
	"slices"
	"testing"

	"swarmboot/internal/lab/trace"
)

func TestAddedPrivateReadsAreEachGuestsOwn(t *testing.T) {
	spec := Small(1)
	spec.Image, spec.Traces, spec.Added = "layout:../../../testdata/boots/layouts/rc1.csv.gz", "../../../testdata/boots/traces/rc1", 0.03
	w, err := New(spec)
	if err != nil {
		t.Fatal(err)
	}
	training, _ := w.Training(1)
	plain, first, again := training.Trace(0), w.Trace(0), w.Trace(len(w.recorded))
	if !slices.Equal(plain, w.recorded[0]) || !slices.Equal(first, w.Trace(0)) || slices.Equal(first, again) {
		t.Error("want training boots left alone, and the same reads for the same guest only")
	}
	for _, boot := range []trace.Trace{first, again} {
		share := float64(boot.BytesRead())/float64(plain.BytesRead()) - 1
		if share < 0.029 || share > 0.031 || boot.Think() != plain.Think() || boot.Fits(w.Source.Size()) != nil {
			t.Errorf("added %.4f of the reads and %v of think time; %v", share, boot.Think()-plain.Think(), boot.Fits(w.Source.Size()))
		}
	}
}
