package origin

import (
	"net/http"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/originapi"
)

// maxLeases bounds the publishes under way.
const maxLeases = 16

// lease keeps gc away for as long as the request lasts: the publisher relies on the pieces that it is told are here.
func (o *Origin) lease(w http.ResponseWriter, r *http.Request) error {
	if err := o.leases.Acquire(r.Context(), 1); err != nil {
		return err
	}
	defer o.leases.Release(1)
	finder, err := o.store.NewFinder(r.Context())
	if err != nil {
		return err
	}
	defer finder.Close()
	o.finders.Store(finder, "one from "+r.RemoteAddr+" since "+time.Now().UTC().Format(time.RFC3339))
	defer o.finders.Delete(finder)
	if send(w, nil) == nil {
		<-r.Context().Done()
	}
	return nil
}

// findContents spares a publisher from compressing what is here. Any lease's finder will do: an older one only finds less.
func (o *Origin) findContents(r *http.Request, contents originapi.Contents) (originapi.Finds, error) {
	if err := o.finding.Acquire(r.Context(), 1); err != nil {
		return nil, err
	}
	defer o.finding.Release(1)
	finds := make(originapi.Finds, len(contents))
	for finder := range o.finders.Range {
		for i, content := range contents {
			finds[i] = finder.(*store.Finder).Find(content)
		}
		break
	}
	return finds, nil
}

// offer says, for each piece, whether the store lacks it.
func (o *Origin) offer(_ *http.Request, names []piece.Name) ([]bool, error) {
	lacks := make([]bool, len(names))
	for i, name := range names {
		lacks[i] = !o.store.Has(name)
	}
	return lacks, nil
}

func (o *Origin) upload(_ http.ResponseWriter, r *http.Request) error {
	see := o.watchUpload(r)
	return originapi.StorePieces(o.store, r.Body, see)
}
