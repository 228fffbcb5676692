package originapi

import (
	"fmt"
	"slices"

	"swarmboot/internal/platform/retry"
)

// doubtLoneAnswers takes the confirmation from each answer that is AlwaysAlone, unless every origin that the client names seconds it.
// See journal/bugs/X62-backup-from-lone-days-answers-alone.md.
func (c *Client) doubtLoneAnswers(word string, outcomes []outcome[Answer]) {
	for i, o := range outcomes {
		unheard := slices.IndexFunc(c.origins, func(origin string) bool {
			return !slices.ContainsFunc(outcomes, func(other outcome[Answer]) bool { return other.origin == origin && other.reply.seconds(o.reply) })
		})
		if unheard < 0 || !o.reply.AlwaysAlone {
			continue
		}
		outcomes[i].reply.Unconfirmed = true
		if o.reply.Record.Name != word { // A tag is never given unconfirmed.
			outcomes[i].err = retry.Later(fmt.Errorf("origin %s knows no other member, so it may be on a snapshot from before %s joined: "+
				"give it every member in --peers or, if %[2]s is none, take that out of --origins", o.origin, c.origins[unheard]))
		}
	}
}

// seconds reports whether an answer has the same image as another, or is from a second address of the same process.
func (a Answer) seconds(other Answer) bool {
	return a.AlwaysAlone && (a.Record.SameImage(other.Record) || a.Run != "" && a.Run == other.Run)
}
