package origin

import (
	"net/http"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/platform/keys"
)

// watchUpload returns what must see each piece of an upload, or nil if hosts may not hear of it. It may hold a guest's writes.
func (o *Origin) watchUpload(r *http.Request) func(piece.Name, []byte) {
	showing := originapi.ShowingOf(r)
	mayShow := callerOf(r.Context()).Role != keys.Contributor && CheckLabel(string(showing.Audience)+showing.Upload) == nil
	if showing.Audience == originapi.Nobody || !mayShow {
		return nil
	}
	wasStored := o.store.Snapshot()
	return func(name piece.Name, stored []byte) {
		if refs := index.LeafRefs(stored); refs != nil {
			o.roster.Preview(previewOf(showing, piece.Ref{Name: name, Size: uint32(len(stored))}, refs, wasStored))
		}
	}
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
