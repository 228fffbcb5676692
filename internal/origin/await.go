package origin

import (
	"errors"
	"net/http"
	"slices"

	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/serve"
)

// await is a long poll. It says false if it has to wait, and true once a lookup is worth making.
// That is only a hint, so it needs no confirming by the log.
func (o *Origin) await(w http.ResponseWriter, r *http.Request) error {
	ref, err := serve.Decode[catalog.Ref](w, r)
	if err != nil {
		return err
	} else if err := store.CheckName(ref.Name); err != nil {
		return serve.Refused("%w", err)
	} else if err := o.teams().CheckWords(serve.CallerOf(r.Context()).Holder, ref.Name); err != nil {
		return err
	}
	for first := true; ; first = false {
		changed := o.catalog.Changed()
		if o.hasVerdict(ref) {
			return serve.Send(w, []byte("true\n"))
		} else if first {
			_ = serve.Send(w, []byte("false\n")) // a failure ends the request's context
		}
		select {
		case <-changed:
		case <-r.Context().Done():
			return nil
		}
	}
}

// hasVerdict reports whether waiting longer could not help a lookup. A name is bound for good, but a tag may yet move to the digest that is asked for.
func (o *Origin) hasVerdict(ref catalog.Ref) bool {
	record, err := o.catalog.LookUp(ref.Name)
	if err != nil {
		// A lone origin also serves an image of its store that the log has yet to take.
		return !errors.Is(err, store.ErrNotFound) || o.proposes(ref.Name)
	}
	return o.offers(record) && (record.Name == ref.Name || ref.Allows(record.Digest))
}

func (o *Origin) proposes(name string) bool {
	proposed, _ := o.catalog.Strays()
	return len(o.otherMembers()) == 0 && slices.ContainsFunc(proposed, func(r store.Record) bool { return r.Name == name && !r.Unfinished })
}
