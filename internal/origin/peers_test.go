package origin

import (
	"testing"

	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/platform/keys"
	"swarmboot/test/bubble"
	"swarmboot/test/must"
)

func TestAMemberThatLosesItsConnectionsStillTakesChanges(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 2)
		r.publish("rc", tinyImage)
		r.origins[1].gate.budget.Store(1) // it hangs up as the next request arrives
		must.Get(r.client(keys.Publisher, r.origins[0]).Tag(t.Context(), catalog.Tagging{Tag: "latest", Image: catalog.Ref{Name: "rc"}}, 0))
	})
}
