package replica

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/profile"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/origin/serve"
)

// HandIn takes a boot's profile from a host.
func (r *Replica) HandIn(req *http.Request, in originapi.Boot) (struct{}, error) {
	return struct{}{}, r.addBoot(req.Context(), in)
}

func (r *Replica) addBoot(ctx context.Context, in originapi.Boot) error {
	var boot profile.Boot
	if err := boot.UnmarshalBinary(in.Data); err != nil {
		return serve.Refused("%w", err)
	}
	if err := r.checkDigest(in.Digest); err != nil {
		return err
	}
	return r.config.Library.Add(ctx, in.Digest, in.ID, boot)
}

// ListBoots serves originapi.PathBoots.
func (r *Replica) ListBoots(_ *http.Request, digest piece.Name) ([]profile.Summary, error) {
	if err := r.checkDigest(digest); err != nil {
		return nil, err
	}
	return r.config.Library.List(digest)
}

// GiveBoot serves originapi.PathBoot.
func (r *Replica) GiveBoot(_ *http.Request, wanted originapi.Boot) (originapi.Boot, error) {
	boot, err := r.config.Library.Boot(wanted.Digest, wanted.ID)
	if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("boot %.80q: %w", wanted.ID, originapi.ErrNotFound)
	}
	if err == nil {
		wanted.Data, err = boot.MarshalBinary()
	}
	return wanted, err
}
