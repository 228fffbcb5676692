package origin

import (
	"testing"
	"time"

	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/origin/originclient"
	"swarmboot/internal/platform/keys"
	"swarmboot/test/bubble"
	"swarmboot/test/must"
)

// A deal is an upload for which the first origin has read an image. The second has heard of that, and its own copy has rotted.
type deal struct {
	*rig
	record    store.Record
	listener  originclient.Upload
	endReader func() error // ends the first origin's lease
	losses    uint64
}

func newDeal(t *testing.T) *deal {
	r := rigOnRealDisks(t, 2)
	client := r.client(keys.Publisher)
	d := &deal{rig: r, record: r.publish("rc1", firstRelease), listener: client.Upload(r.origins[1].addr, "upload"), losses: r.origins[1].store.Losses()}
	d.record.Name = "rc2"
	r.origins[1].rot()
	reader := client.Upload(r.origins[0].addr, "upload")
	d.endReader = must.Get(reader.Take(t.Context())).Close
	must.Get(d.listener.Take(t.Context()))
	must.Get(d.listener.Find(t.Context(), nil, true))
	must.Pass(t, reader.ReadyDealt(t.Context(), d.record))
	time.Sleep(time.Second) // on the virtual clock, every message has arrived by then
	return d
}

func (d *deal) foundRot() bool { return d.origins[1].store.Losses() != d.losses }

func TestAnotherOriginsReadingMakesAnImageBootableButNotSafe(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		d := newDeal(t)
		if must.Pass(t, d.listener.ReadyDealt(t.Context(), d.record)); d.foundRot() {
			t.Error("both origins have read the image")
		}
		second, _, err := d.client(keys.Publisher, d.origins[1]).Meet(t.Context(), 1)
		must.Pass(t, err)
		_, err = second.Bind(t.Context(), "upload", catalog.Binding{Record: d.record})
		wantWords(t, err, "has not been reread")
		if must.Pass(t, d.listener.Ready(t.Context(), d.record, originapi.Sound)); !d.foundRot() || !d.origins[1].hasData(d.record) {
			t.Error("the rot is not mended")
		}
	})
}

func TestAnotherOriginsReadingLapsesWithItsLease(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		d := newDeal(t)
		must.Pass(t, d.endReader())
		time.Sleep(time.Second)
		if must.Pass(t, d.listener.ReadyDealt(t.Context(), d.record)); !d.foundRot() {
			t.Error("the origin has not read the image itself")
		}
	})
}
