package upload

import (
	"cmp"
	"context"
	"errors"

	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/originapi"
)

// BuildOn is Image for one that gc must spare until the upload is closed. The first also stays for a repeat, until the new image is safe.
// Such a repeat gets it even if its name has been removed.
func (u *Upload) BuildOn(ctx context.Context, name string) (store.Record, error) {
	named, unnamed := u.Image(ctx, name)
	if !errors.Is(unnamed, store.ErrRemoved) && named.Name != name { // the caller explains a tag
		return named, unnamed
	}
	base, release, err := u.remaining().Hold(ctx, originapi.Hold{Name: name, Publishing: u.name})
	u.background.Go(func() {
		<-u.ctx.Done()
		release()
	})
	if err != nil {
		return base, err
	}
	u.base = cmp.Or(u.base, name)
	return base, nil
}
