package origin

import (
	"context"
	"net/http"

	"swarmboot/internal/image/profile"
	"swarmboot/internal/origin/originapi"
)

func (o *Origin) handIn(r *http.Request, in originapi.Boot) (struct{}, error) {
	return struct{}{}, o.addBoot(r.Context(), in)
}

func (o *Origin) addBoot(ctx context.Context, in originapi.Boot) error {
	var boot profile.Boot
	if err := boot.UnmarshalBinary(in.Data); err != nil {
		return refused("%w", err)
	}
	if err := o.checkDigest(in.Digest); err != nil {
		return err
	}
	return o.library.Add(ctx, in.Digest, in.ID, boot)
}
