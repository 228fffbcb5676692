package origin

import (
	"errors"
	"net/http"

	"swarmboot/internal/farm"
)

// warm passes an order on to the hosts.
func (o *Origin) warm(_ *http.Request, order farm.WarmOrder) (farm.WarmProgress, error) {
	record, err := o.catalog.Image(order.Image.Name)
	if err != nil {
		return farm.WarmProgress{}, err
	}
	if err := errors.Join(CheckLabel(order.ID), order.Image.Check(record)); err != nil {
		return farm.WarmProgress{}, refused("%w", err)
	}
	return o.roster.Warm(order), nil
}
