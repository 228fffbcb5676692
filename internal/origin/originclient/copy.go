package originclient

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originapi"
)

// copyPieces is how many pieces one request asks for: about commitBytes of them.
const copyPieces = 16384

// CopyImage brings what a local store lacks of an image from the origins. It binds no name.
// What arrived before an error is kept.
func (c *Client) CopyImage(ctx context.Context, st *store.Store, record store.Record) error {
	return c.copyUntilWhole(ctx, st, func() ([]piece.Ref, error) { return st.Missing(ctx, record) })
}

// Repair mends one damaged image of a local store with what the origins have. It returns ErrRemoved for the unreadable record of a removed
// image whose data the farm no longer keeps. gc drops such a record.
func (c *Client) Repair(ctx context.Context, st *store.Store, damage store.Damage) error {
	record := damage.Record
	if record.Name == "" {
		all, silent := c.List(ctx)
		record = all.Kept(damage.Name)
		if record.Name == "" {
			if _, err := c.ResolveStale(ctx, catalog.Ref{Name: damage.Name}); errors.Is(err, originapi.ErrRemoved) && all.Answered > 0 {
				return err
			}
			return errors.Join(errors.New("the origins have 0 versions of its record"), silent)
		}
	}
	if err := c.copyUntilWhole(ctx, st, func() ([]piece.Ref, error) { return st.Damaged(ctx, record) }); err != nil || damage.Removed {
		return err
	}
	return st.Restore(record)
}

// Released reports whether the farm has removed an image, and gc would no longer keep it, whatever an older saved log says.
func (c *Client) Released(ctx context.Context, name string, digest piece.Name, saved catalog.Summary) bool {
	all, _ := c.List(ctx) // the origin that saved that log may be stopped
	if !all.Releases(digest, saved) {
		return false
	}
	_, err := c.ResolveStale(ctx, catalog.Ref{Name: name})
	return errors.Is(err, originapi.ErrRemoved)
}

// copyUntilWhole goes in rounds, since each index page that arrives reveals more pieces.
func (c *Client) copyUntilWhole(ctx context.Context, st *store.Store, list func() ([]piece.Ref, error)) error {
	var before []piece.Ref
	var trouble error
	for {
		wanted, err := list()
		if err != nil || len(wanted) == 0 {
			return err
		}
		if slices.Equal(wanted, before) {
			return errors.Join(fmt.Errorf("no origin supplied the missing pieces (%d, the first %s)", len(wanted), wanted[0].Name), trouble)
		}
		names := make([]piece.Name, len(wanted))
		for i, ref := range wanted {
			names[i] = ref.Name
		}
		before, trouble = wanted, c.CopyPieces(ctx, st, names)
	}
}

// CopyPieces asks each origin in turn for those of some pieces that a local store still lacks.
// It is no error if none has a piece.
func (c *Client) CopyPieces(ctx context.Context, st *store.Store, names []piece.Name) (errs error) {
	for _, origin := range c.origins {
		for batch := range slices.Chunk(slices.DeleteFunc(slices.Clone(names), st.Has), copyPieces) {
			if err := c.copyBatch(ctx, origin, st, batch); err != nil {
				errs = errors.Join(errs, err)
				break
			}
		}
	}
	return errs
}

func (c *Client) copyBatch(ctx context.Context, origin string, st *store.Store, names []piece.Name) error {
	release, err := st.Pin(ctx) // or an index page could arrive just after gc has judged its pieces unused
	if err != nil {
		return err
	}
	defer release()
	ctx, cancel := context.WithTimeout(ctx, transferTimeout)
	defer cancel()
	body, err := c.postJSON(ctx, origin, originapi.PathPieces, names)
	if err != nil {
		return err
	}
	defer body.Close()
	if _, err := originapi.StorePieces(st, body, originapi.Watcher{}); err != nil {
		return c.unreachable(origin, err)
	}
	return nil
}
