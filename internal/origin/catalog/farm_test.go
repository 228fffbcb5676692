package catalog

import (
	"crypto/rand"
	"encoding/json"
	"slices"
	"testing"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/test/must"
)

// farm is a lone origin whose log commits every command at once.
type farm struct {
	*Catalog
	t   *testing.T
	now time.Time
	run string
}

func newFarm(t *testing.T) *farm {
	f := &farm{t: t}
	f.restartOn(must.Get(Found(nil, map[string][]byte{"": Seed{Format: Format}.Encode()})))
	return f
}

// restartOn loses what the origin has heard and not logged.
func (f *farm) restartOn(snapshot []byte) {
	f.Catalog, f.run = New(func() time.Time { return f.now }), rand.Text()
	must.Do(f.Restore(snapshot))
	f.log(Command{Wake: &Waking{Member: Member{Run: f.run}}})
}

func (f *farm) restart() { f.restartOn(f.Snapshot()) }

func (f *farm) log(c Command) (outcome Outcome) {
	c.Tick = f.Tick()
	must.Do(json.Unmarshal(f.Apply(0, c.Encode()), &outcome))
	f.checkViews()
	return outcome
}

// begin makes a command as an operator's program would, without sending it.
func (f *farm) begin(c Command) Command {
	c.ID, c.Began = rand.Text(), f.Summary().Decided
	return c
}

func (f *farm) do(c Command) Outcome {
	f.t.Helper()
	outcome := f.log(f.begin(c))
	must.Pass(f.t, outcome.Err())
	return outcome
}

func recordOf(name string) store.Record {
	return store.Record{Name: name, Digest: piece.Sum([]byte(name))}
}

func binding(name string, tags ...string) Command {
	return Command{Bind: &Binding{Record: recordOf(name), Tags: tags}}
}

func tagging(image, tag string) Command {
	return Command{Tag: &Tagging{Tag: tag, Image: Ref{Name: image}}}
}
func removal(names ...string) Command { return Command{Remove: &Removal{Names: names}} }

func (f *farm) expectTag(tag, image string) {
	f.t.Helper()
	if record, err := f.LookUp(tag); record.Name != image {
		f.t.Errorf("%s is %q, not %q (%v)", tag, record.Name, image, err)
	}
}

func (f *farm) report() {
	if news := f.News(); news != nil {
		f.log(Command{Hear: news})
		f.Logged(news)
	}
}

func (f *farm) sweep(grace time.Duration) Swept {
	f.t.Helper()
	f.report()
	outcome := f.log(Command{Sweep: &Sweep{Removals: f.Summary().Removals, Runs: []string{f.run}, Grace: grace}})
	must.Pass(f.t, outcome.Err())
	return outcome.Swept
}

func (f *farm) expectFreed(names ...string) {
	f.t.Helper()
	if swept := f.sweep(0); !slices.Equal(swept.Freed, names) {
		f.t.Fatalf("want %v freed, and got %+v", names, swept)
	}
}
