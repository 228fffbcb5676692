package ingest

import (
	"net/http"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/origin/serve"
	"swarmboot/internal/platform/keys"
)

// watchUpload returns what must see each piece of an upload, or nil if hosts may not hear of it. It may hold a guest's writes.
func (u *Uploads) watchUpload(showing originapi.Showing) func(piece.Name, []byte) {
	if showing.Audience == originapi.Nobody {
		return nil
	}
	lacked := u.config.Store.Snapshot()
	return func(name piece.Name, stored []byte) {
		if refs := index.LeafRefs(stored); refs != nil {
			u.config.Roster.Preview(previewOf(showing, piece.Ref{Name: name, Size: uint32(len(stored))}, lacked(refs)))
		}
	}
}

// showingOf gives an upload the audience that it asks for, if its caller may have one.
func showingOf(r *http.Request) originapi.Showing {
	showing := originapi.ShowingOf(r)
	if serve.CallerOf(r.Context()).Role == keys.Contributor || serve.CheckLabel(string(showing.Audience)+showing.Upload) != nil {
		return originapi.Showing{}
	}
	return showing
}

func previewOf(showing originapi.Showing, page piece.Ref, lacked []bool) originapi.Preview {
	preview := originapi.Preview{Showing: showing, Page: page, AllNew: true}
	for i, isNew := range lacked {
		if isNew {
			preview.SetNew(i)
		} else {
			preview.AllNew = false
		}
	}
	return preview
}
