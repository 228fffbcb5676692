package ingest

import (
	"context"
	"errors"
	"net/http"

	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/origin/serve"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/platform/retry"
)

// deal makes a publish a release, whose rereading comes first and is shared with the other origins. It reports whether the caller may
// have that. A contributor may not, so that it can hold up no release.
func (u *Uploads) deal(r *http.Request, lease *publish) bool {
	if serve.CallerOf(r.Context()).Role == keys.Contributor {
		return false
	}
	upload := originapi.UploadOf(originapi.LeaseOf(r))
	lease.dealing.Do(func() {
		seat := store.Seat{Among: 1}
		for addr, peer := range u.config.Others {
			seat.Among++
			if addr < u.config.Member.Self() {
				seat.Number++
			}
			// This origin reads whatever it does not hear of, as when the other is down, takes no part, or is of 0.6.0.
			u.config.Tasks.Go(func() {
				if stream, err := peer.Readings(lease.ctx, upload); err == nil {
					defer stream.Close()
					_ = lease.Proof.Hear(stream)
				}
			})
		}
		lease.Proof.Deal(seat)
	})
	return true
}

// GiveReadings tells another origin what this one rereads for an upload, for as long as the upload's lease keeps those pieces here.
func (u *Uploads) GiveReadings(w http.ResponseWriter, r *http.Request) error {
	upload, err := serve.Decode[string](w, r)
	if err != nil {
		return err
	}
	lease := u.leases.ofUpload(upload)
	if lease == nil {
		return retry.Later(errors.New("the publish has no lease here"))
	}
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	defer context.AfterFunc(lease.ctx, cancel)()
	if serve.Send(w, nil) == nil {
		_ = lease.Proof.Tell(ctx, func(keys []byte) error { return serve.Send(w, keys) }) // the caller reads the rest itself
	}
	return nil
}

// ofUpload returns any of an upload's leases, or nil.
func (all *leaseTable) ofUpload(upload string) *publish {
	for id, held := range all.open.Range {
		if originapi.UploadOf(id.(string)) == upload {
			return held.(*publish)
		}
	}
	return nil
}
