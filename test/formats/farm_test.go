package formats

import (
	"cmp"
	"errors"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"swarmboot/internal/image/store"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/origin"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/origin/originclient"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/platform/statefile"
	"swarmboot/internal/platform/vfs"
	"swarmboot/test/loopback"
	"swarmboot/test/must"
	"swarmboot/test/poll"
)

var eventually = poll.Wait{Limit: time.Minute, Every: 10 * time.Millisecond}.Until

// A farm is origins on stores that a release has written and, if there are several, a new witness.
type farm struct {
	*testing.T
	*originclient.Client
	ring    *keys.Ring
	stores  []string
	addrs   []string // the witness's is the last
	running []*origin.Origin
}

// newFarm gives each origin a copy of a fixture's store, and starts nothing.
func newFarm(t *testing.T, dir string, origins int) *farm {
	f := &farm{T: t, ring: must.Get(keys.Load(filepath.Join(dir, "test-only.key")))}
	for i := range origins + min(1, origins-1) {
		spare := must.Get(net.Listen("tcp", loopback.Own()))
		must.Do(spare.Close())
		f.stores, f.addrs = append(f.stores, t.TempDir()), append(f.addrs, spare.Addr().String())
		if i < origins {
			must.Do(os.CopyFS(f.stores[i], os.DirFS(filepath.Join(dir, "store"))))
		}
	}
	f.Client = must.Get(originclient.NewClient(f.addrs[:origins], f.ring, keys.Publisher))
	t.Cleanup(f.Close)
	t.Cleanup(f.stop)
	return f
}

func (f *farm) startMember(i int) {
	config := origin.Config{Store: f.stores[i], Listener: must.Get(net.Listen("tcp", f.addrs[i])), Keys: f.ring, Witness: i == len(f.Origins()), Log: logTo(f.T)}
	if len(f.addrs) > 1 {
		config.Peers = f.addrs
	}
	f.running = append(f.running, must.Get(origin.Start(config)))
}

// start starts the members that are off, and waits until all have joined.
func (f *farm) start() {
	for i := len(f.running); i < len(f.addrs); i++ {
		f.startMember(i)
	}
	eventually(f, "the farm takes a gc", func() bool {
		_, err := f.Collect(f.Context(), originclient.Retention{DryRun: true})
		return err == nil && !slices.ContainsFunc(f.running, func(o *origin.Origin) bool { return o.Ready() != nil })
	})
}

func (f *farm) stop() {
	for _, o := range f.running {
		must.Do(o.Close())
	}
	f.running = nil
}

func (f *farm) lookUp(word string) (originclient.Image, error) {
	return f.Resolve(f.Context(), catalog.Ref{Name: word})
}

// wantImages waits until every origin holds every image, and fails unless those are the given ones.
func (f *farm) wantImages(want []store.Record) {
	f.Helper()
	var all originapi.Overview
	eventually(f, "every origin holds every image", func() bool {
		all = must.Get(f.List(f.Context()))
		return !slices.ContainsFunc(all.Images, func(l originapi.Listing) bool { return len(l.Origins) < len(f.Origins()) })
	})
	for _, record := range want {
		if image, err := f.lookUp(record.Name); err != nil || !image.SameImage(record) || !image.Published.Equal(record.Published) {
			f.Errorf("got %+v (%v), want %+v", image, err, record)
		}
	}
	if len(all.Images) != len(want) {
		f.Errorf("the farm has %+v, want %+v", all.Images, want)
	}
}

// wantSoundStores reads all that the stopped origins have.
func (f *farm) wantSoundStores() {
	for _, dir := range f.stores {
		st := must.Get(store.Open(vfs.OS, dir))
		if damaged := must.Get(st.Verify(f.Context())); len(damaged) > 0 {
			f.Errorf("a store is damaged: %v", damaged)
		}
		must.Do(st.Close())
	}
}

func imagesIn(dir string) []store.Record {
	st := must.Get(store.Open(vfs.OS, dir))
	defer st.Close()
	return must.Get(st.Images())
}

func hasTags(version string) bool { return version != "1" && version != firstRelease }

// farmOf reads a store's farm. Releases before 0.4.0 gave farms no ID.
func farmOf(dir string) catalog.FarmID {
	type identity struct{ ID catalog.FarmID }
	file, _ := statefile.Read[struct{ Farm identity }](vfs.OS, filepath.Join(dir, "catalog.json"), 1, 2)
	return cmp.Or(file.Farm.ID, "original")
}

func TestEveryEarlierVersionsStoreFoundsALogAndOpensAgain(t *testing.T) {
	t.Parallel()
	for _, version := range must.Get(os.ReadDir("testdata")) {
		for layout, origins := range map[string]int{"alone": 1, "as two copies with a witness": 2} {
			if origins > 1 && catalog.Marked(vfs.OS, filepath.Join("testdata", version.Name(), "store")) {
				continue // it has a log already, so there are no catalogues to merge
			}
			t.Run(version.Name()+" "+layout, func(t *testing.T) {
				t.Parallel()
				dir, ctx := copyOf(t, version.Name()), t.Context()
				f, images := newFarm(t, dir, origins), imagesIn(filepath.Join(dir, "store"))
				older := farmOf(filepath.Join(dir, "store"))
				for start := range 2 {
					f.start()
					f.wantImages(images)
					if _, err := f.lookUp("old"); !errors.Is(err, originapi.ErrRemoved) {
						t.Errorf("the removed name gave %v", err)
					}
					if hasTags(version.Name()) && must.Get(f.lookUp("latest")).Name != "rc" {
						t.Error("the tag has moved")
					}
					if id := must.Get(f.List(ctx)).Farm; id != older {
						t.Errorf("the farm %q has become %q, and would refuse its hosts", older, id)
					}
					// A VM stands on the removed image, and only the origins' files say so.
					for _, report := range must.Get(f.Collect(ctx, originclient.Retention{Grace: new(time.Duration(0))})).Origins {
						if len(report.Spared) != 1 || len(report.SparedFor) != 1 || !report.SparedFor[0].InUse {
							t.Errorf("gc did %+v", report)
						}
					}
					if start == 0 {
						must.Get(f.Tag(ctx, catalog.Tagging{Tag: "upgraded", Image: catalog.Ref{Name: "rc"}}, 0))
						f.stop()
					}
				}
				must.Do(os.RemoveAll(filepath.Join(dir, "node"))) // so that every piece comes from a store
				n := startNode(t, dir, f.Origins()...)
				expect(t, must.Get(n.API().Attach(ctx, nodeapi.Attach{VM: "vm", Image: "upgraded"})), dir, "image.sha256")
				must.Do(n.Close())
				f.stop()
				f.wantSoundStores()
			})
		}
	}
}
