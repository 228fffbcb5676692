package originapi

import (
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/platform/keys"
)

// PathMoment gives a catalog.Receipt, once a majority has confirmed it. Witnesses serve it too.
const PathMoment = "/moment"

// A Moment stands for all that a farm had confirmed when it was asked.
type Moment struct {
	Receipts    []catalog.Receipt // one from each member that answered
	Revocations []keys.Revocation
}
