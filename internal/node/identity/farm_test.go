package identity

import (
	"crypto/rand"
	"encoding/json"
	"log/slog"
	"slices"
	"testing"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/must"
)

const day = 24 * time.Hour

// farm is a lone origin whose log commits every command at once.
type farm struct {
	*catalog.Catalog
	t   *testing.T
	now time.Time
	run string
}

func newFarm(t *testing.T) *farm {
	f := &farm{t: t}
	f.restartOn(must.Get(catalog.Found(nil, map[string][]byte{"": catalog.Seed{Format: catalog.Format}.Encode()})))
	return f
}

// restartOn loses what the origin has heard and not logged.
func (f *farm) restartOn(snapshot []byte) {
	f.Catalog, f.run = catalog.New(func() time.Time { return f.now }), rand.Text()
	must.Do(f.Restore(snapshot))
	f.log(catalog.Command{Wake: &catalog.Waking{Member: catalog.Member{Run: f.run}}})
}

func (f *farm) restart() { f.restartOn(f.Snapshot()) }

func (f *farm) log(c catalog.Command) (outcome catalog.Outcome) {
	c.Tick = f.Tick()
	must.Do(json.Unmarshal(f.Apply(0, c.Encode()), &outcome))
	return outcome
}

// begin makes a command as an operator's program would, without sending it.
func (f *farm) begin(c catalog.Command) catalog.Command {
	c.ID, c.Began = rand.Text(), f.Summary().Decided
	return c
}

func (f *farm) do(c catalog.Command) catalog.Outcome {
	f.t.Helper()
	outcome := f.log(f.begin(c))
	must.Pass(f.t, outcome.Err())
	return outcome
}

func recordOf(name string) store.Record {
	return store.Record{Name: name, Digest: piece.Sum([]byte(name))}
}

func binding(name string, tags ...string) catalog.Command {
	return catalog.Command{Bind: &catalog.Binding{Record: recordOf(name), Tags: tags}}
}

func tagging(image, tag string) catalog.Command {
	return catalog.Command{Tag: &catalog.Tagging{Tag: tag, Image: catalog.Ref{Name: image}}}
}
func removal(names ...string) catalog.Command {
	return catalog.Command{Remove: &catalog.Removal{Names: names}}
}

func (f *farm) report() {
	if news := f.News(); news != nil {
		f.log(catalog.Command{Hear: news})
		f.Logged(news)
	}
}

// call is a check-in in which a host hears of the trash, speaks and leaves.
func (f *farm) call(l *Host) error {
	if err := f.Arrive(l.Statement()); err != nil {
		return err
	}
	defer f.report()
	defer f.Leave(l.State().ID, 0)
	l.Welcome(f.Receipt())
	l.Heed("origin", f.Trash())
	_ = l.Save() // some tests' disks are full
	return f.Restate(l.Statement())
}

func (f *farm) sweep(grace time.Duration) catalog.Swept {
	f.t.Helper()
	f.report()
	outcome := f.log(catalog.Command{Sweep: &catalog.Sweep{Removals: f.Summary().Removals, Runs: []string{f.run}, Grace: grace}})
	must.Pass(f.t, outcome.Err())
	return outcome.Swept
}

func (f *farm) expectFreed(grace time.Duration, names ...string) {
	f.t.Helper()
	if swept := f.sweep(grace); !slices.Equal(swept.Freed, names) {
		f.t.Fatalf("want %v freed, and got %+v", names, swept)
	}
}

func (f *farm) bulletin() catalog.Bulletin {
	return catalog.Bulletin{Receipt: f.Receipt(), Images: slices.Concat(f.Live()), Tags: f.Pointers()}
}

func (f *farm) lapseAfter(d time.Duration) {
	f.now = f.now.Add(d)
	f.log(catalog.Command{Lapse: true})
}

func dated(name string, seq uint64, days int) store.Record {
	record := recordOf(name)
	record.Seq, record.Published = seq, time.Unix(0, 0).UTC().AddDate(0, 0, days)
	return record
}

func unranked(record store.Record) store.Record {
	record.Unranked = true
	return record
}

func (f *farm) adopt(record store.Record) {
	f.do(catalog.Command{Bind: &catalog.Binding{Record: record, Proposal: true, Anew: f.MayHaveServed(record)}})
}

// unseal makes a host store an ID from before IDs had secrets, and gives the log its row.
func (f *farm) unseal(l *Host) {
	id := l.state.Former.ID
	if id == "" {
		id = l.state.ID[:16]
	}
	l.state.ID, l.state.Secret, l.state.Former, l.unsaved = id, "", catalog.Former{}, true
	must.Do(l.Save())
	f.log(catalog.Command{Hear: catalog.News{id: {Statement: l.Statement().Statement, Horizon: f.Summary().Seq}}})
}

var quiet = slog.New(slog.DiscardHandler)

func hostOn(disk *crashfs.FS, addr string, vms ...piece.Name) *Host {
	return Open(Config{FS: disk, Path: "/host.json", Location: Location{Addr: addr}, VMs: func() []piece.Name { return vms }, Log: quiet})
}
