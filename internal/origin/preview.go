package origin

import (
	"bytes"
	"net/http"
	"sync"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/platform/keys"
)

// generationBytes is how much of the uploads is sure to be in memory. At most twice as much is.
const generationBytes = 64 << 20

// arrivals are the latest pieces of the uploads under way. The store shows a piece only once its pack is complete.
type arrivals struct {
	mu         sync.Mutex
	uploads    int
	young, old generation
}

type generation struct {
	data   []byte
	pieces map[piece.Name][]byte // parts of data, not verified
}

// begin counts an upload until end is called. The last to end frees the memory.
func (a *arrivals) begin() (end func()) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.uploads++
	return func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		if a.uploads--; a.uploads == 0 {
			a.young, a.old = generation{}, generation{}
		}
	}
}

func (a *arrivals) add(name piece.Name, stored []byte) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(a.young.data)+len(stored) > cap(a.young.data) {
		a.young, a.old = generation{a.old.data[:0], map[piece.Name][]byte{}}, a.young
		if a.young.data == nil {
			a.young.data = make([]byte, 0, generationBytes)
		}
	}
	start := len(a.young.data)
	a.young.data = append(a.young.data, stored...)
	a.young.pieces[name] = a.young.data[start:]
}

// find needs mu.
func (a *arrivals) find(name piece.Name) []byte {
	if stored := a.young.pieces[name]; stored != nil {
		return stored
	}
	return a.old.pieces[name]
}

func (a *arrivals) has(name piece.Name) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.find(name) != nil
}

// read returns verified bytes.
func (a *arrivals) read(name piece.Name) ([]byte, bool) {
	a.mu.Lock()
	stored := bytes.Clone(a.find(name))
	a.mu.Unlock()
	return stored, stored != nil && piece.Sum(stored) == name
}

// watchUpload returns what must see each piece of an upload, or nil if hosts may not hear of it. It may hold a guest's writes.
func (o *Origin) watchUpload(r *http.Request) (see func(piece.Name, []byte), end func()) {
	showing := originapi.ShowingOf(r)
	mayShow := callerOf(r.Context()).Role != keys.Contributor && CheckLabel(string(showing.Audience)+showing.Upload) == nil
	if showing.Audience == originapi.Nobody || !mayShow {
		return nil, func() {}
	}
	wasStored := o.store.Snapshot()
	return func(name piece.Name, stored []byte) {
		o.arrivals.add(name, stored)
		if refs := index.LeafRefs(stored); refs != nil {
			o.roster.Preview(previewOf(showing, piece.Ref{Name: name, Size: uint32(len(stored))}, refs, wasStored))
		}
	}, o.arrivals.begin()
}

func previewOf(showing originapi.Showing, page piece.Ref, refs []piece.Ref, wasStored func(piece.Name) bool) originapi.Preview {
	preview := originapi.Preview{Showing: showing, Page: page, AllNew: true}
	for i, ref := range refs {
		if wasStored(ref.Name) {
			preview.AllNew = false
		} else {
			preview.SetNew(i)
		}
	}
	return preview
}
