package ingest

import (
	"net/http"
	"time"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/origin/serve"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/platform/retry"
)

const (
	// previewPatience is how long a page waits for its pieces, which the publisher's other batches carry. Hosts then never hear of it,
	// and place those pieces once the image has its name.
	previewPatience = 30 * time.Second
	previewStep     = 2 * time.Millisecond
	// mostWaitingPages of one stream are far more than can overtake their pieces.
	mostWaitingPages = 256
)

// A waitingPage is a leaf of an index, of which hosts hear once this origin can serve it and its pieces.
// After a refusal, every host that waited for a piece would ask the origin for itself.
type waitingPage struct {
	preview originapi.Preview
	awaited []piece.Name
	until   time.Time
}

// watchUpload returns what must see each piece of an upload in turn, or nil if hosts may not hear of it. It may hold a guest's writes.
// The caller ends the stream with end.
func (u *Uploads) watchUpload(showing originapi.Showing) (see func(piece.Name, []byte), end func()) {
	if showing.Audience == originapi.Nobody || !u.config.Tasks.Enter() {
		return nil, func() {}
	}
	lacks, pages := u.config.Store.Snapshot(), make(chan waitingPage, mostWaitingPages)
	go func() {
		defer u.config.Tasks.Done()
		for page := range pages {
			if u.awaitPieces(page) {
				u.config.Roster.Preview(page.preview)
			}
		}
	}()
	return func(name piece.Name, stored []byte) {
		refs := index.LeafRefs(stored)
		if refs == nil || len(pages) == cap(pages) {
			return
		}
		lacked := lacks(refs)
		page := waitingPage{previewOf(showing, piece.Ref{Name: name, Size: uint32(len(stored))}, lacked), []piece.Name{name}, time.Now().Add(previewPatience)}
		for i, ref := range refs {
			if lacked[i] {
				page.awaited = append(page.awaited, ref.Name)
			}
		}
		pages <- page
	}, func() { close(pages) }
}

func (u *Uploads) awaitPieces(page waitingPage) bool {
	for _, name := range page.awaited {
		for !u.config.Store.HasIncoming(name) && !u.config.Store.Has(name) { // A piece moves from the first to the second.
			if time.Now().After(page.until) || !retry.Sleep(u.ctx, previewStep) {
				return false
			}
		}
	}
	return true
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
