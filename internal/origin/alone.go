package origin

import (
	"slices"
	"sync"

	"swarmboot/internal/origin/originapi"
)

// farewells is what the operator has forgotten in this run. Unlike the log, it cannot be from a snapshot.
type farewells struct {
	mu        sync.Mutex
	member    bool     // the operator has forgotten a member, and so knows who is left
	strangers []string // the latest addresses that were neither a member's nor a listed host's
}

func (f *farewells) note(addr string, was originapi.Forgotten) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.member = f.member || was.Origin
	if was == (originapi.Forgotten{}) && originapi.CheckAddress(addr) == nil {
		f.strangers = slices.Concat(f.strangers[max(0, len(f.strangers)-originapi.MaxOrigins):], []string{addr})
	}
}

// solitude is nil unless this origin is alone by its disk's word only.
func (o *Origin) solitude() *originapi.Solitude {
	if len(o.catalog.Summary().Members) > 1 || len(o.farm.Status().Seats) != 1 {
		return nil
	}
	f := &o.farm.farewells
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.member {
		return nil
	}
	return &originapi.Solitude{Gone: f.strangers}
}
