package origin

import (
	"bytes"
	"context"
	"path/filepath"
	"testing"
	"time"

	"swarmboot/internal/image/publish"
	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/origin/originclient"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/platform/vfs"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/internal/upload"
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

// A finishingUpload does something once every piece has been found or added.
type finishingUpload struct {
	*upload.Upload
	first func()
}

func (u finishingUpload) Finish(ctx context.Context, r store.Record) (store.Record, error) {
	u.first()
	return u.Upload.Finish(ctx, r)
}

// N3232: under --min-origins, an origin's word had a name bound although the publish had dropped that origin since, and the other's copy was rotten.
func TestADroppedOriginsReadingSpendsNoName(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := planFarm(t, 2, 0)
		dropped, left := r.origins[0], r.origins[1]
		left.disk, left.dir = vfs.OS, filepath.Join(t.TempDir(), "store")
		t.Cleanup(r.stop)
		r.start()
		client, record := r.client(keys.Publisher), r.publish("rc1", firstRelease)
		left.rot()
		readAndFail := func() {
			must.Pass(t, client.Upload(dropped.addr, originapi.UploadOf(dropped.uploads.Leases()[0])).ReadyDealt(t.Context(), record))
			time.Sleep(time.Second)
			dropped.failOn(func(op crashfs.Op) bool { // at the end of its checks, by when the other has passed its own
				fails := op.Kind == crashfs.SyncDir && filepath.Base(op.Path) == "packs"
				if fails {
					time.Sleep(time.Second)
				}
				return fails
			})
		}
		_, err := publish.Run(t.Context(), publish.Config{Stream: bytes.NewReader(firstRelease), Name: "rc2",
			To: func(ctx context.Context) (publish.Destination, error) {
				u, err := upload.Start(ctx, client, upload.Options{Least: 1, Name: "rc2", RereadLater: true, Bootable: func(store.Record) {
					if !left.hasData(record) {
						t.Error("the name is spent, and the origin that is left lacks the image")
					}
				}})
				return finishingUpload{u, readAndFail}, err
			}})
		must.Pass(t, err)
	})
}

// N3680: an origin that came upon rot after its check of an upload would not record the image, so the publisher read its source again.
func TestAnOriginMendsRotThatItFindsJustBeforeItRecordsAnImage(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		d := newDeal(t)
		rotten := d.origins[1]
		must.Pass(t, d.listener.Ready(t.Context(), d.record, originapi.Whole))
		second, _, err := d.client(keys.Publisher, rotten).Meet(t.Context(), 1)
		must.Pass(t, err)
		must.Get(second.Bind(t.Context(), "upload", catalog.Binding{Record: d.record, Rereaders: 2}))
		if len(must.Get(must.Get(rotten.store.NewProof()).Damaged(t.Context(), d.record))) == 0 {
			t.Fatal("the reading has found no rot")
		}
		if must.Pass(t, d.listener.Shelve(t.Context(), d.record)); !rotten.has("rc2") || !rotten.hasData(d.record) {
			t.Error("the origin lacks the image")
		}
	})
}
