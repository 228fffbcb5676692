package origin

import (
	"errors"
	"net/http"

	"swarmboot/internal/origin/originapi"
)

// warm passes an order on to the hosts.
func (o *Origin) warm(r *http.Request, order originapi.WarmOrder) (originapi.WarmProgress, error) {
	record, err := o.catalog.Image(order.Image.Name)
	if err != nil {
		return originapi.WarmProgress{}, err
	}
	if err := errors.Join(CheckLabel(order.ID), order.Image.Check(record)); err != nil {
		return originapi.WarmProgress{}, refused("%w", err)
	}
	if !o.roster.HasOrder(order.ID) { // the command repeats it while it waits
		o.audit(r.Context(), "passed on a warm", "image", record.Name)
	}
	return o.roster.Warm(order), nil
}
