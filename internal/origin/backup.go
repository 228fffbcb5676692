package origin

import (
	"net/http"

	"swarmboot/internal/origin/catalog"
)

// giveMoment tells a backup which change its copy must have.
func (o *Origin) giveMoment(r *http.Request, _ struct{}) (catalog.Receipt, error) {
	if err := o.confirm(r.Context()); err != nil {
		return catalog.Receipt{}, err
	}
	return o.catalog.Receipt(), o.catalog.CheckHistory()
}
