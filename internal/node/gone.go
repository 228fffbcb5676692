package node

import (
	"context"
	"errors"
	"fmt"

	"swarmboot/internal/node/records"
	"swarmboot/internal/origin/originapi"
)

// checkImagesRemain refuses a VM whose image gc has freed, as it may after the host was forgotten or away for long.
// Its guest would otherwise run until it first read a piece that no cache has.
func (n *Node) checkImagesRemain(ctx context.Context, r records.VM) error {
	for _, disk := range r.All() {
		if _, err := n.resolver.ledger.Recall(disk.Image); errors.Is(err, originapi.ErrRemoved) && n.origins.Gone(ctx, disk.Digest) {
			return fmt.Errorf("VM %s stands on the removed image %s, which gc has freed. The guest's writes are still here: "+
				"publish the same bytes under any name, so that they have the digest %s, and the disk works again", r.Name, disk.Image, disk.Digest)
		}
	}
	return nil
}
