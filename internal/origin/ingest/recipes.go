package ingest

import (
	"net/http"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/recipe"
	"swarmboot/internal/origin/originapi"
)

// crowdedTime is how long an origin gives no plans once an upload has waited for its processors or its disk, and not for the link.
// A recipe would then only add to that wait.
const crowdedTime = 2 * originapi.CrowdPeriod

// GivePlans says where this store has blocks of some new pieces.
func (u *Uploads) GivePlans(r *http.Request, blocks originapi.Blocks) (originapi.Plans, error) {
	answer := originapi.Plans{Encoder: recipe.Encoder()}
	lease, err := u.leases.of(r)
	if err != nil || len(blocks) == 0 || time.Since(time.Unix(0, u.crowdedAt.Load())) < crowdedTime {
		return answer, err
	}
	pieces := make([][]uint64, len(blocks))
	for i, hashes := range blocks {
		pieces[i] = hashes
	}
	for _, plan := range lease.donors().Plans(pieces) {
		answer.Plans = append(answer.Plans, plan.Append(nil))
	}
	return answer, nil
}

// KeepDonors spares some pieces from gc, and says which of them a recipe could not read here.
func (u *Uploads) KeepDonors(r *http.Request, names []piece.Name) ([]bool, error) {
	lease, err := u.leases.of(r)
	if err != nil {
		return nil, err
	}
	return lease.LacksDonors(names), nil
}

func (u *Uploads) noteCrowded() { u.crowdedAt.Store(time.Now().UnixNano()) }
