package replica

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/salvage"
)

const (
	// salvagePieces are about 500 MB. gc's deletions wait while so many are fetched.
	salvagePieces = 16384
	// salvagePause is how long the hosts are not asked again for a piece that they lacked, since many images may share it.
	salvagePause = 10 * time.Second
)

// salvaging is what the hosts have lately been asked for in vain. Replica.fetching guards it.
type salvaging struct {
	lacked map[uint64]bool // by the pieces' keys
	since  time.Time
}

// mend asks the other origins for the pieces that an image lacks, and then the hosts.
func (r *Replica) mend(ctx context.Context, image duty, pieces int) {
	source := ""
	for _, peer := range r.config.Others {
		if r.Fetch(ctx, peer, image.Record) == nil {
			source = "another origin"
			break
		}
	}
	// Hosts seldom have all of an image that the farm has lost, and a part of one would make a sound store fail its checks.
	if source == "" && (image.recorded || r.config.Store.Has(image.Digest)) && r.fetchFromHosts(ctx, image.Record) {
		source = "the hosts"
	}
	if source == "" {
		return
	} else if image.recorded {
		r.scrubbed.mended.Add(int64(pieces))
		r.config.Log.Warn("repaired damage from "+source+"; check this disk", "image", image.Name, "pieces", pieces)
	}
	r.count(image.Record)
}

// fetchFromHosts reports whether they have made an image whole. It goes in rounds, since each index page that arrives reveals more pieces.
func (r *Replica) fetchFromHosts(ctx context.Context, image store.Record) bool {
	if len(r.config.Hosts()) == 0 || r.config.Member.Estranged() != nil || r.fetching.Acquire(ctx, 1) != nil {
		return false
	}
	defer r.fetching.Release(1)
	if time.Since(r.salvaging.since) > salvagePause {
		r.salvaging = salvaging{lacked: map[uint64]bool{}, since: time.Now()}
	}
	for round, found := 0, 1; found > 0; round++ {
		lacking, err := r.config.Store.Missing(ctx, image)
		if err != nil || len(lacking) == 0 {
			return err == nil && round > 0
		}
		var names []piece.Name
		for _, ref := range lacking {
			if !r.salvaging.lacked[ref.Name.Key()] {
				names = append(names, ref.Name)
			}
		}
		rand.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] }) // so one part stands for all
		found = 0
		for some := range slices.Chunk(names, salvagePieces) {
			count, err := r.salvage(ctx, some)
			if err != nil {
				r.config.Tasks.Sometimes(func() {
					r.config.Log.Warn("cannot keep the pieces that hosts have supplied", "image", image.Name, "err", err)
				})
				return false
			} else if count == 0 {
				break
			}
			found += count
		}
	}
	return false
}

// salvage stores those of some pieces that the hosts supply, and returns their number.
func (r *Replica) salvage(ctx context.Context, names []piece.Name) (int, error) {
	release, err := r.config.Store.Pin(ctx) // or an index page could arrive just after gc has judged its pieces unused
	if err != nil {
		return 0, err
	}
	defer release()
	writer, err := r.config.Store.NewWriter()
	if err != nil {
		return 0, err
	}
	count, err := salvage.Fetch(ctx, r.config.Keys, r.config.Hosts(), names, writer.Add)
	if err := cmp.Or(writer.Commit(), err); err != nil || ctx.Err() != nil {
		return 0, err
	}
	for _, name := range slices.DeleteFunc(slices.Clone(names), r.config.Store.Has) {
		r.salvaging.lacked[name.Key()] = true
	}
	return count, nil
}
