package catalog

import (
	"fmt"
	"time"

	"swarmboot/internal/platform/retry"
)

// CheckRestored is the refusal of tags and changes by a farm that has only a backup from some time. It is nil if that is zero.
func CheckRestored(taken time.Time) error {
	if taken.IsZero() {
		return nil
	}
	return retry.Later(fmt.Errorf("the farm refuses tags and changes, since it was restored from the backup of %s, and lacks any later change or revoked key: "+
		"start a member on a newer copy, or revoke those keys again, accept the loss with `swarmboot forget --lost-history --key farm.key`, and then check every tag",
		taken.Format(time.RFC3339)))
}
