package origin

import (
	"testing"

	"swarmboot/internal/origin/originclient"
	"swarmboot/internal/platform/keys"
	"swarmboot/test/bubble"
	"swarmboot/test/must"
)

// N2950: until log.json is a new file, an earlier copy that is written over the store passes for the original, and undoes the revocation.
func TestARevocationIsConfirmedOnlyOnceTheLogIsSavedAgain(t *testing.T) {
	for name, fault := range map[string]func(*site) (mend func()){
		"the save hangs": func(s *site) func() { return s.hangOn(writesLog) },
		"the save fails": func(s *site) func() { return s.failOn(writesLog) },
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				r := newRig(t, 1)
				s, operator := r.origins[0], must.Get(originclient.NewClient(addresses(r.origins), r.ring, keys.Publisher))
				defer operator.Close()
				mend := fault(s)
				if _, err := operator.Revoke(t.Context(), "leaked", true); err == nil {
					t.Error("the revocation is confirmed, and the log's file is the old one")
				}
				if len(s.Origin.peers.ring.Revocations()) != 1 {
					t.Error("the member does not refuse the key meanwhile")
				}
				mend()
				must.Get(operator.Revoke(t.Context(), "leaked", true))
				must.Pass(t, s.keyBook.problem())
			})
		})
	}
}
