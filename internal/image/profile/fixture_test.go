package profile

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"go.uber.org/goleak"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/internal/platform/vfs"
	"swarmboot/test/must"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// count returns from, from+1, ... up to but not including to.
func count(from, to int) (numbers []int) {
	for n := from; n < to; n++ {
		numbers = append(numbers, n)
	}
	return numbers
}

// fixture is a store of images whose pieces are one block each, and known by content numbers.
type fixture struct {
	testing.TB
	store    *store.Store
	contents map[piece.Name]int
}

type testImage struct {
	store.Record
	contents []int
}

func newFixture(t testing.TB) *fixture {
	st := must.Get(store.Open(vfs.OS, t.TempDir()))
	t.Cleanup(func() { must.Pass(t, st.Close()) })
	return &fixture{TB: t, store: st, contents: map[piece.Name]int{}}
}

func (f *fixture) publish(name string, parent piece.Name, contents ...[]int) testImage {
	m := testImage{store.Record{Name: name, Parent: parent, Published: time.Now()}, slices.Concat(contents...)}
	w := must.Get(f.store.NewWriter())
	builder := index.NewBuilder(w.Add)
	for _, content := range m.contents {
		stored := fmt.Appendf([]byte{0}, "content %d", content)
		ref := piece.Ref{Name: piece.Sum(stored), Size: uint32(len(stored))}
		must.Pass(f, w.Add(ref.Name, stored))
		must.Pass(f, builder.Add(index.Entry{Offset: m.Size, Length: piece.BlockSize, Ref: ref}))
		f.contents[ref.Name], m.Size = content, m.Size+piece.BlockSize
	}
	m.Digest = must.Get(builder.Finish(m.Size))
	must.Pass(f, w.Commit())
	must.Pass(f, f.store.Bind(m.Record))
	return m
}

// boot reads the pieces with these contents.
func (m testImage) boot(contents ...[]int) (b Boot) {
	for _, content := range slices.Concat(contents...) {
		b.Offsets = append(b.Offsets, int64(slices.Index(m.contents, content))*piece.BlockSize)
	}
	return b
}

func (f *fixture) booted(m testImage, boots ...Boot) Generation {
	return Generation{index.New(f.store, m.Digest, m.Size), boots}
}

func (f *fixture) compile(lineage ...Generation) *Plan {
	return must.Get(Compile(f.Context(), lineage))
}

// order and hot give a plan's contents, without index pages.
func (f *fixture) order(p *Plan) (contents []int) {
	for _, planned := range p.Pieces {
		if planned.Boots > 0 {
			contents = append(contents, f.contents[planned.Ref.Name])
		}
	}
	return contents
}

func (f *fixture) hot(p *Plan) []int {
	var hot Plan
	for _, at := range p.Hot {
		hot.Pieces = append(hot.Pieces, p.Pieces[at])
	}
	return f.order(&hot)
}

func (f *fixture) want(what string, got []int, want ...[]int) {
	f.Helper()
	if !slices.Equal(got, slices.Concat(want...)) {
		f.Errorf("%s = %v, want %v", what, got, slices.Concat(want...))
	}
}
