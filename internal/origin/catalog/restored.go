package catalog

import (
	"errors"
	"fmt"
	"time"

	"swarmboot/internal/platform/retry"
)

// ErrNeedsFarmKey refuses any other key that would end a restore.
var ErrNeedsFarmKey = errors.New("only the farm's own key may accept the loss after a restore from a backup, which lacks any later revocation: give --key farm.key")

// CheckRestored is the refusal of tags, changes and revocable keys by a farm that has only a backup from some time. It is nil if that is zero.
func CheckRestored(taken time.Time) error {
	if taken.IsZero() {
		return nil
	}
	return retry.Later(fmt.Errorf("the farm refuses names, tags and changes, and every key but its own, since it was restored from the backup of %s "+
		"(a copy of a store counts as one), and lacks any later change or revoked key: start a member on a newer copy, "+
		"or revoke those keys again, accept the loss with `swarmboot forget --lost-history --key farm.key`, and then check every tag",
		taken.Format(time.RFC3339)))
}
