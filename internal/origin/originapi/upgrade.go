package originapi

import (
	"bytes"
	"context"
	"encoding/json"

	"swarmboot/internal/image/store"
)

// LookUpBeforeLog asks the client's only origin, which is of the last release without a log, what its catalogue has for a word.
// Only that lets tags be attached while a farm's origins are upgraded one at a time.
func (c *Client) LookUpBeforeLog(ctx context.Context, word string) (record store.Record, err error) {
	request, _ := json.Marshal(word) // it is a string
	body, err := c.postAs(ctx, "2", c.origins[0], PathLookUp, bytes.NewReader(request))
	if err != nil {
		return record, err
	}
	defer body.Close()
	err = json.NewDecoder(body).Decode(&record)
	return record, err
}
