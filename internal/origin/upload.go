package origin

import (
	"fmt"
	"net/http"
	"sync"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/originapi"
)

// maxLeases bounds the publishes under way.
const maxLeases = 16

// findShare is how many contents one goroutine looks up: enough to repay its start, and few enough to spread the reading.
const findShare = 64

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
func (o *Origin) findContents(proof store.Proof) handler {
	return answer(func(r *http.Request, contents originapi.Contents) (originapi.Finds, error) {
		finds := make(originapi.Finds, len(contents))
		var shares sync.WaitGroup
		defer shares.Wait()
		for finder := range o.finders.Range {
			for first := 0; first < len(contents); first += findShare {
				if err := o.finding.Acquire(r.Context(), 1); err != nil {
					return nil, err
				}
				shares.Go(func() {
					defer o.finding.Release(1)
					for i := first; i < min(first+findShare, len(contents)); i++ {
						finds[i] = finder.(*store.Finder).Find(proof, contents[i])
					}
				})
			}
			break
		}
		return finds, nil
	})
}

// offer says, for each piece, whether the store lacks it.
func (o *Origin) offer(_ *http.Request, names []piece.Name) ([]bool, error) {
	lacks, has := make([]bool, len(names)), o.store.Snapshot()
	for i, name := range names {
		lacks[i] = !has(name)
	}
	return lacks, nil
}

func (o *Origin) upload(w http.ResponseWriter, r *http.Request) error {
	tally, err := originapi.StorePieces(o.store, r.Body, o.watchUpload(r))
	if err == nil {
		_, _ = fmt.Fprint(w, tally) // fails only if the caller has gone
	}
	return err
}
