package origin

import (
	"errors"
	"net/http"

	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/origin/serve"
	"swarmboot/internal/origin/teams"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/platform/retry"
)

func (o *Origin) teams() teams.Guard { return teams.Guard{Catalog: o.catalog, Store: o.store} }

// aboutWord serves a call that concerns one name or tag, if that is the caller's. It asks again afterwards, since a tag may have moved.
func aboutWord[Request, Reply any](o *Origin, wordOf func(Request) string, call func(*http.Request, Request) (Reply, error)) serve.Handler {
	return serve.Answer(func(r *http.Request, request Request) (none Reply, _ error) {
		key := serve.CallerOf(r.Context()).Holder
		if err := o.teams().CheckWords(key, wordOf(request)); err != nil {
			return none, err
		}
		reply, failure := call(r, request)
		if err := o.teams().CheckWords(key, wordOf(request)); err != nil {
			return none, err
		}
		return reply, failure
	})
}

func itself(word string) string                { return word }
func queried(q originapi.Query) string         { return q.Name }
func ordered(order originapi.WarmOrder) string { return order.Image.Name }

// lookUpOwn has another's name count as a removed one, whether it exists or not: it gives no image, and cannot be bound.
// A commit then goes on, since its host has vouched for the image that the disk began as.
func (o *Origin) lookUpOwn(w http.ResponseWriter, r *http.Request) error {
	err := aboutWord(o, itself, o.lookUp)(w, r)
	if errors.Is(err, keys.ErrWrongRole) {
		return likeRemoved(err.Error())
	}
	return err
}

type likeRemoved string

func (e likeRemoved) Error() string { return string(e) }
func (likeRemoved) Unwrap() error   { return store.ErrRemoved }

// listOwn is list, for the caller's images.
func (o *Origin) listOwn(r *http.Request, query originapi.ListQuery) (catalog.Inventory, error) {
	inventory, err := o.list(r, query)
	teams.Filter(serve.CallerOf(r.Context()).Holder, &inventory)
	return inventory, err
}

// readyOwn lets a lease bind only an image that the caller may have.
func (o *Origin) readyOwn(r *http.Request, upload originapi.Ready) (none struct{}, _ error) {
	if key := serve.CallerOf(r.Context()).Holder; key.Prefix != "" {
		if err := o.checkTeamsUpload(r, upload); err != nil {
			return none, err
		}
	}
	return o.uploads.Ready(r, upload)
}

func (o *Origin) checkTeamsUpload(r *http.Request, upload originapi.Ready) error {
	key := serve.CallerOf(r.Context()).Holder
	if err := upload.Record.Check(); err != nil {
		return serve.Refused("%w", err)
	} else if err := o.teams().CheckWords(key, upload.Record.Name); err != nil {
		return err
	}
	shown, err := o.uploads.Shown(r)
	if err == nil {
		err = o.replica.Complete(r.Context(), upload.Record, false, o.store.MissingPages)
	}
	if err == nil {
		err = o.teams().CheckImage(r.Context(), key, upload.Record, shown)
	}
	if err == nil && upload.Extent == originapi.Indexed {
		err = o.uploads.AdmitPulls(r, upload.Record)
	}
	if err != nil && !errors.Is(err, store.ErrIncomplete) && !errors.Is(err, originapi.ErrRefused) {
		return retry.Later(err)
	}
	return err
}

func (o *Origin) giveOwnPieces(w http.ResponseWriter, r *http.Request) error {
	return o.replica.GivePieces(w, r, o.teams().MayRead)
}
