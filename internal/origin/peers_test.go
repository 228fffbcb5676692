package origin

import (
	"testing"

	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/platform/keys"
	"swarmboot/test/must"
)

func TestAnExchangeOutlastsTheConnectionOfAnEarlierRun(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	peer := r.client(keys.Origin)
	must.Get(peer.Exchange(t.Context(), catalog.Exchange{}))
	r.origins[0].gate.budget.Store(1) // it hangs up as the next request arrives
	_, err := peer.Exchange(t.Context(), catalog.Exchange{})
	must.Pass(t, err)
}
