package replica

import (
	"maps"
	"slices"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/origin/originclient"
)

// Origins exchange only differences: each asks for the images that it lacks, and for the profiles that have changed since it last asked.

// maxWanted bounds the names in one question. An origin that lacks more asks for the whole stock.
const maxWanted = 1000

// Stock lists what another origin may copy from here.
func (r *Replica) Stock(query originapi.StockQuery) originapi.Stock {
	stock := originapi.Stock{Farm: r.config.Catalog.Farm(), Cursor: originapi.Cursor{Run: r.run}}
	if query.Only {
		stock.Images = r.config.Catalog.Holding(query.Wanted)
	} else {
		live, _ := r.config.Catalog.Live()
		removed, _ := r.config.Catalog.Spared()
		stock.Images = slices.Concat(removed, live)
		slices.Reverse(stock.Images) // the newest is likeliest to be booted
	}
	if query.NoProfiles {
		return stock
	} else if query.Since.Run != r.run {
		query.Since.Change = 0
	}
	stock.Profiles, stock.Cursor.Change = r.config.Library.Versions(query.Since.Change)
	return stock
}

// A peerStock is what the copier knows of another origin's profiles.
type peerStock struct {
	cursor   originapi.Cursor
	versions map[piece.Name]uint64 // as in originapi.Stock
	uncopied map[piece.Name]bool   // among those
}

// ask returns the part of a peer's stock that has some images, of which the last is wanted most. It takes in the changes to its profiles.
func (c *copier) ask(addr string, peer *originclient.Client, lacking []store.Record) (_ []store.Record, _ *peerStock) {
	known := c.stocks[addr]
	if known == nil {
		known = &peerStock{versions: map[piece.Name]uint64{}, uncopied: map[piece.Name]bool{}}
		c.stocks[addr] = known
	}
	query := originapi.StockQuery{Only: len(lacking) <= maxWanted, Since: known.cursor}
	for _, image := range slices.Backward(lacking) {
		if query.Only {
			query.Wanted = append(query.Wanted, image.Name)
		}
	}
	stock, err := peer.Stock(c.ctx, query) // the origin's health tells of one that does not answer
	if err != nil || c.config.Catalog.Farm().Excludes(stock.Farm) || c.config.Member.Estranged() != nil {
		return nil, &peerStock{}
	}
	known.take(stock)
	return stock.Images, known
}

func (p *peerStock) take(stock originapi.Stock) {
	if stock.Cursor.Run != p.cursor.Run || p.cursor.Change == 0 { // the reply has all profiles, as each of 0.6.0 does
		maps.DeleteFunc(p.versions, func(digest piece.Name, _ uint64) bool { return stock.Profiles[digest] == 0 })
		maps.DeleteFunc(p.uncopied, func(digest piece.Name, _ bool) bool { return stock.Profiles[digest] == 0 })
	}
	for digest, version := range stock.Profiles {
		if version == 0 {
			delete(p.versions, digest)
			delete(p.uncopied, digest)
		} else if version != p.versions[digest] {
			p.versions[digest], p.uncopied[digest] = version, true
		}
	}
	p.cursor = stock.Cursor
}

// copyProfiles brings the boots of the live images that this origin has. The others' stay due, since it may yet get them.
func (c *copier) copyProfiles(addr string, peer *originclient.Client, known *peerStock, digests ...piece.Name) {
	for _, digest := range digests {
		names := c.config.Store.NamesOf(digest)
		if !known.uncopied[digest] || len(names) == 0 {
			continue
		} else if _, err := c.config.Catalog.Image(names[0].Name); err != nil || !c.config.Catalog.Holds(names[0].Name) {
			continue
		}
		if c.try(job{addr, "the profile of " + names[0].Name, digest, known.versions[digest]}, func() error { return c.copyBoots(peer, digest) }) {
			delete(known.uncopied, digest)
		}
	}
}
