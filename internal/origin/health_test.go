package origin

import (
	"fmt"
	"strings"
	"testing"

	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/platform/keys"
	"swarmboot/test/bubble"
	"swarmboot/test/must"
	"swarmboot/test/slow"
)

func TestAnOriginThatRefusesTagsSaysSoAndNamesTheWayOut(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		slow.Test(t)
		r := newRig(t, 2)
		r.publish("rc", tinyImage)
		must.Get(r.client(keys.Publisher).Tag(t.Context(), catalog.Tagging{Tag: "latest", Image: catalog.Ref{Name: "rc"}}, 0))
		lone, dead := r.origins[0], r.origins[1]
		r.awaitLatest("rc")
		dead.stop()
		must.Pass(t, lone.Ready())
		lone.restart()
		h := r.joined(0)
		for _, said := range []any{h.attach(t.Context(), "latest"), lone.Ready(), lone.Health().Problems} {
			if !strings.Contains(fmt.Sprint(said), "swarmboot forget --force "+dead.addr) {
				t.Errorf("it says %v", said)
			}
		}
		must.Get(r.client(keys.Publisher, lone).Forget(t.Context(), dead.addr, true))
		wantWords(t, h.attach(t.Context(), "latest"), "swarmboot forget --lost-history")
		must.Pass(t, r.client(keys.Publisher, lone).Pardon(t.Context()))
		must.Pass(t, lone.Ready())
		must.Pass(t, h.attach(t.Context(), "latest"))
	})
}
