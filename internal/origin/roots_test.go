package origin

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/test/bubble"
)

// hungSource answers no read until it is released.
type hungSource struct {
	piece.Source
	reads    atomic.Int32
	released chan struct{}
}

func (s *hungSource) Get(ctx context.Context, ref piece.Ref, need piece.Need) ([]byte, error) {
	s.reads.Add(1)
	<-s.released
	return s.Source.Get(ctx, ref, need)
}

// N3740
func TestALookupDoesNotWaitForADeviceThatHangs(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 1)
		image := r.publish("plain", tinyImage)
		device, known := &hungSource{Source: r.origins[0].store, released: make(chan struct{})}, new(roots)
		for range 3 {
			if !known.mayHaveParts(t.Context(), device, image, time.After(rootTimeout)) {
				t.Error("it denies parts without having read the root page")
			}
		}
		close(device.released)
		synctest.Wait()
		if known.mayHaveParts(t.Context(), device, image, nil) {
			t.Error("it has not learnt from the root page")
		}
		if reads := device.reads.Load(); reads != 1 {
			t.Errorf("four lookups have made %d reads", reads)
		}
	})
}

// N3741: a host would otherwise attach a snapshot without its memory.
func TestAnOriginThatCannotReadARootDeniesNoParts(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 1)
		lost := r.publish("plain", tinyImage)
		lost.Digest[0]++
		if !new(roots).mayHaveParts(t.Context(), r.origins[0].store, lost, time.After(rootTimeout)) {
			t.Error("it denies parts without having read the root page")
		}
	})
}
