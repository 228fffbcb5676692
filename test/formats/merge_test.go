package formats

import (
	"context"
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"swarmboot/internal/image/publish"
	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/origin/originclient"
	"swarmboot/internal/platform/retry"
	"swarmboot/internal/platform/statefile"
	"swarmboot/internal/platform/vfs"
	"swarmboot/test/must"
)

// An olderStore is a copy of 0.4.0's store, changed as an origin of that release would have.
type olderStore struct {
	*testing.T
	dir string
}

// asCommit ends a publish as that release's commit began.
type asCommit struct{ publish.Destination }

func (c asCommit) Finish(ctx context.Context, r store.Record) (store.Record, error) {
	r.Commit, r.Unfinished = true, true
	return c.Destination.Finish(ctx, r)
}

// set replaces one row of the catalogue's names or tags.
func (s olderStore) set(table, key string, row func(old any) any) {
	path := filepath.Join(s.dir, "catalog.json")
	tables := must.Get(statefile.Read[map[string]map[string]any](vfs.OS, path, 1))
	tables[table][key] = row(tables[table][key])
	must.Do(statefile.Write(vfs.OS, path, 1, tables))
}

// add publishes some bytes, or commits them if the name has a mark such as "unfinished".
func (s olderStore) add(name, content string, marks ...string) store.Record {
	record := must.Get(publish.Run(s.Context(), publish.Config{Name: name, Stream: strings.NewReader(strings.Repeat(content, 4096)),
		To: func(ctx context.Context) (publish.Destination, error) {
			to, err := publish.ToStore(ctx, vfs.OS, s.dir)
			if len(marks) > 0 {
				to = asCommit{to}
			}
			return to, err
		}}))
	record.Unranked, record.Unfinished = false, false
	row := map[string]any{"seq": record.Seq, "records": []store.Record{record}}
	for _, mark := range marks {
		row[mark] = true
	}
	s.set("names", name, func(any) any { return row })
	return record
}

func (s olderStore) move(tag, image string) {
	s.set("tags", tag, func(old any) any {
		moves, _ := old.([]any)
		move := map[string]any{"number": len(moves) + 1, "id": rand.Text(), "image": image}
		if len(moves) > 0 {
			move["after"] = []any{moves[len(moves)-1].(map[string]any)["id"]}
		}
		return append(moves, move)
	})
}

func (s olderStore) remove(record store.Record) {
	s.set("names", record.Name, func(any) any { return map[string]any{"seq": record.Seq} })
	must.Do(os.WriteFile(filepath.Join(s.dir, "removed", record.Name), nil, 0o644))
}

func TestALogIsFoundedFromTwoOlderCataloguesThatDiffer(t *testing.T) {
	t.Parallel()
	f, ctx := newFarm(t, copyOf(t, "0.4.0"), 2), t.Context()
	a, b := olderStore{t, f.stores[0]}, olderStore{t, f.stores[1]}
	want := imagesIn(a.dir)

	want = append(want, b.add("next", "next"))
	b.move("latest", "next")
	want = append(want, catalog.Aside(a.add("twice", "first")), catalog.Aside(b.add("twice", "second")))
	a.move("nightly", "rc")
	b.move("nightly", "next")
	a.add("gone", "gone")
	b.remove(b.add("gone", "gone"))
	a.add("shared", "shared", "unfinished") // only the other origin has saved its last step
	shared := b.add("shared", "shared", "shareable")
	private := a.add("private", "secret", "unfinished")
	b.add("private", "secret", "unfinished")

	f.startMember(0)
	for _, word := range []string{"latest", "nightly", "private"} {
		if image, err := f.lookUp(word); !retry.Worthwhile(err) {
			t.Errorf("before the founding, %s gave %+v (%v)", word, image, err)
		}
	}
	for range 2 {
		f.start()
		shared.Published = must.Get(f.lookUp("shared")).Published // each store has its own
		f.wantImages(append(want, shared))
		if image := must.Get(f.lookUp("latest")); image.Name != "next" {
			t.Errorf("the move that one origin had is lost: the tag gives %s", image.Name)
		}
		for word, want := range map[string]error{"twice": originapi.ErrRemoved, "gone": originapi.ErrRemoved, "nightly": originapi.ErrNotFound, "private": originapi.ErrNotFound} {
			if image, err := f.lookUp(word); !errors.Is(err, want) {
				t.Errorf("%s gave %+v (%v)", word, image, err)
			}
		}
		must.Get(f.Collect(ctx, originclient.Retention{Grace: new(time.Duration(0))}))
		f.stop()
	}
	f.wantSoundStores()
	for _, dir := range f.stores {
		st := must.Get(store.Open(vfs.OS, dir))
		if _, err := st.ByDigest(private.Digest); !errors.Is(err, store.ErrNotFound) {
			t.Errorf("a store still has a record of the commit that failed (%v)", err)
		}
		must.Do(st.Close())
	}
	f.start()
	must.Get(f.Tag(ctx, catalog.Tagging{Tag: "nightly", Image: catalog.Ref{Name: "next"}}, 0))
}
