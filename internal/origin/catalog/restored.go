package catalog

import (
	"errors"
	"fmt"
	"time"

	"swarmboot/internal/platform/retry"
)

// ErrNeedsFarmKey refuses any other key that would end a restore.
var ErrNeedsFarmKey = errors.New("only the farm's own key may accept the loss after a restore from a backup or the loss of most members' stores, " +
	"since revocations may be lost too: give --key farm.key")

// CheckRestored is the refusal of tags, changes and revocable keys by a farm that has only a backup from some time. It is nil if that is zero.
// If emptied is set, there was no backup, and the time is when a majority of the members were seen to have lost their logs.
func CheckRestored(taken time.Time, emptied bool) error {
	if taken.IsZero() {
		return nil
	} else if emptied {
		return retry.Later(fmt.Errorf("the farm refuses names, tags and changes, and every key but its own, since a majority of its members "+
			"had empty or damaged stores at %s, and the others may have missed the latest changes and revoked keys: revoke any key that "+
			"`swarmboot revoke --list` lacks, accept the loss with `swarmboot forget --lost-history --key farm.key`, and then check every tag. "+
			"If you meant to rebuild the farm, empty every member's folder at once, the witnesses' too",
			taken.Format(time.RFC3339)))
	}
	return retry.Later(fmt.Errorf("the farm refuses names, tags and changes, and every key but its own, since it was restored from the backup of %s "+
		"(a copy of a store counts as one), and lacks any later change or revoked key: start a member on a newer copy, "+
		"or revoke those keys again, accept the loss with `swarmboot forget --lost-history --key farm.key`, and then check every tag",
		taken.Format(time.RFC3339)))
}
