package farm

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"swarmboot/internal/piece"
	"swarmboot/internal/store"
)

// Repair mends one damaged image of a local store with what the origins have.
func (c *Client) Repair(ctx context.Context, st *store.Store, damage store.Damage) error {
	record := damage.Record
	if record.Name == "" {
		notes, silent := c.Notes(ctx, Introduction{})
		listings := slices.DeleteFunc(List(notes), func(l Listing) bool { return l.Name != damage.Name })
		if len(listings) != 1 {
			return errors.Join(fmt.Errorf("the origins have %d versions of its record", len(listings)), silent)
		}
		record = listings[0].Record
	}
	// A page that is fetched again can lead to pieces that nobody has checked yet.
	var before []piece.Ref
	for {
		damaged, err := st.Damaged(ctx, record)
		switch {
		case err != nil:
			return err
		case len(damaged) == 0:
			return st.Restore(record)
		case slices.Equal(damaged, before):
			return fmt.Errorf("%d pieces are %w again after being rewritten", len(damaged), store.ErrDamaged)
		}
		before = damaged
		if err := st.Fetch(ctx, record, c); err != nil {
			return err
		}
	}
}
