package originclient

import (
	"fmt"
	"slices"

	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/platform/retry"
)

// doubtLoneAnswers takes the confirmation from each answer that is AlwaysAlone, unless every origin that the client names seconds it.
// See journal/bugs/X62-backup-from-lone-days-answers-alone.md.
func (c *Client) doubtLoneAnswers(word string, staleOK bool, outcomes []outcome[originapi.Answer]) {
	for i, o := range outcomes {
		unheard := slices.IndexFunc(c.origins, func(origin string) bool {
			return !slices.ContainsFunc(outcomes, func(other outcome[originapi.Answer]) bool {
				return other.origin == origin && other.reply.Seconds(o.reply)
			})
		})
		if unheard < 0 || !o.reply.AlwaysAlone {
			continue
		}
		outcomes[i].reply.Unconfirmed = true
		if !staleOK || o.reply.Record.Name != word { // A tag is never given unconfirmed.
			outcomes[i].err = retry.Later(fmt.Errorf("origin %s knows no other member, so it may be on a snapshot from before %s joined: "+
				"give it every member in --peers or, if %[2]s is none, take that out of --origins", o.origin, c.origins[unheard]))
		}
	}
}
