package origin

import (
	"net/http"

	"swarmboot/internal/farm"
	"swarmboot/internal/keys"
	"swarmboot/internal/profile"
	"swarmboot/internal/store"
)

func (o *Origin) resolve(r *http.Request, q farm.Query) (farm.Answer, error) {
	if err := store.CheckName(q.Name); err != nil {
		return farm.Answer{}, refused("%w", err)
	}
	record, err := o.store.Image(q.Name)
	if err != nil {
		return farm.Answer{}, err
	}
	if q.Holder != nil && keys.PeerRole(*r.TLS) == keys.Node {
		if err := o.hold(*q.Holder, record); err != nil {
			return farm.Answer{}, err
		}
	}
	plan, err := o.library.Plan(r.Context(), record)
	if err != nil && r.Context().Err() == nil { // a plan only saves time
		o.diskTrouble.Do(func() { o.log.Warn("no fresh prefetch plan", "image", q.Name, "error", err) })
	}
	return farm.Answer{Record: record, Plan: plan}, nil
}

// hold keeps an image from gc. Collecting reads tombstones and then holds, and this writes a hold
// and then reads the tombstone, so at least one of the two sees the other.
func (o *Origin) hold(by farm.Holder, record store.Record) error {
	if err := checkHost(by.Host, by.Run); err != nil {
		return err
	}
	if err := o.holds.Add(by, record.Digest); err != nil {
		return err
	}
	_, err := o.store.Image(record.Name)
	return err
}

func (o *Origin) handIn(r *http.Request, in farm.Boot) (done struct{}, err error) {
	var boot profile.Boot
	if err := boot.UnmarshalBinary(in.Data); err != nil {
		return done, refused("%w", err)
	}
	if _, err := o.store.ByDigest(in.Digest); err != nil {
		return done, err
	}
	return done, o.library.Add(r.Context(), in.Digest, in.ID, boot)
}
