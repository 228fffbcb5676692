package originapi

import (
	"errors"
	"fmt"
	"slices"

	"swarmboot/internal/platform/retry"
)

// Solitude marks an answer that is confirmed only if its origin is the farm's sole member, for which it has only its disk's word.
// That disk may be a snapshot from before others joined. See journal/bugs/X62-backup-from-lone-days-answers-alone.md.
type Solitude struct {
	Gone []string `json:"gone,omitempty"` // the addresses that the operator has forgotten since it started
}

// doubtSolitude takes the confirmation from such answers, unless every origin that the client names is accounted for.
// A second address of the same origin is, since the same answer comes from there.
func (c *Client) doubtSolitude(word string, outcomes []outcome[Answer]) {
	for i, o := range outcomes {
		if o.reply.Alone == nil {
			continue
		}
		unheard := slices.IndexFunc(c.origins, func(origin string) bool {
			return !slices.Contains(o.reply.Alone.Gone, origin) && !slices.ContainsFunc(outcomes, func(other outcome[Answer]) bool {
				return other.origin == origin && (other.reply.Alone != nil || errors.Is(other.err, ErrNotFound))
			})
		})
		if unheard < 0 {
			continue
		}
		outcomes[i].reply.Unconfirmed = true
		if o.reply.Record.Name != word { // a tag is never given unconfirmed
			outcomes[i].err = retry.Later(fmt.Errorf("origin %s runs alone, and may be on a snapshot from before %s joined it: "+
				"give it every member in --peers or, if %[2]s is gone for good, run `swarmboot forget %[2]s` and take it out of --origins", o.origin, c.origins[unheard]))
		}
	}
}
