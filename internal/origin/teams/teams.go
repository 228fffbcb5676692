package teams

import (
	"context"
	"maps"
	"slices"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/origin/serve"
	"swarmboot/internal/platform/keys"
)

// openCalls either name no image, or check each one that they name. Those for recipes are not among them,
// since they give the hashes of pieces of which the caller knows only a block.
var openCalls = []string{
	originapi.PathIdentify, originapi.PathRevocations, originapi.PathMeet,
	originapi.PathResolve, originapi.PathAwait, originapi.PathHold, originapi.PathLookUp, originapi.PathList, originapi.PathUsage, originapi.PathPieces,
	originapi.PathLease, originapi.PathFind, originapi.PathFindUnread, originapi.PathReadAhead, originapi.PathOffer, originapi.PathUpload,
	originapi.PathRelay, originapi.PathLend, originapi.PathGather, originapi.PathReady, originapi.PathChange, originapi.PathShelve, originapi.PathWarm,
}

// Admits reports whether a key may make the call that has a path.
func Admits(key keys.Holder, path string) bool {
	return key.Prefix == "" || slices.Contains(openCalls, path)
}

// ErrFarmWide refuses a team whatever concerns more than its own images.
var ErrFarmWide = serve.Refused("a key with a prefix can only use its own images and tags, and this needs a key for the whole farm")

// Guard judges by one origin's catalogue and store.
type Guard struct {
	Catalog *catalog.Catalog
	Store   *store.Store
}

// CheckWords refuses a name or a tag that is not the key's. It skips an empty word.
func (g Guard) CheckWords(key keys.Holder, words ...string) error {
	for _, word := range words {
		if word == "" || key.Prefix == "" {
			continue
		} else if err := key.MayUse(word); err != nil {
			return serve.Refused("%w", err)
		} else if !staysWithin(key, g.Catalog.Moves(word)) {
			return serve.Refused("the tag %s has pointed at an image outside this key's prefix, %s", word, key.Prefix)
		}
	}
	return nil
}

func staysWithin(key keys.Holder, tag catalog.Tag) bool {
	return !slices.ContainsFunc(tag, func(move catalog.Move) bool { return move.Image != "" && !key.Covers(move.Image) })
}

// CheckCommand refuses a command that would change, or tell of, anything that is not the key's.
func (g Guard) CheckCommand(key keys.Holder, c catalog.Command) error {
	if key.Prefix != "" && (c.Retire != nil || c.Sweep != nil || c.ForgetHosts != nil || c.Pardon) {
		return ErrFarmWide
	}
	words := []string{c.Answered}
	if c.Bind != nil {
		words = slices.Concat(words, []string{c.Bind.Record.Name, c.Bind.Base}, c.Bind.Tags, c.Bind.Later)
	}
	if c.Tag != nil {
		words = append(words, c.Tag.Tag, c.Tag.Image.Name)
	}
	if c.Remove != nil {
		words = append(words, c.Remove.Names...)
	}
	return g.CheckWords(key, words...)
}

// Filter leaves in an inventory only what is the key's.
func Filter(key keys.Holder, inventory *catalog.Inventory) {
	if key.Prefix == "" {
		return
	}
	maps.DeleteFunc(inventory.Tags, func(name string, tag catalog.Tag) bool { return !key.Covers(name) || !staysWithin(key, tag) })
	inventory.Images = slices.DeleteFunc(inventory.Images, func(image catalog.Listing) bool { return !key.Covers(image.Name) })
	for i, image := range inventory.Images {
		inventory.Images[i].Tags = slices.DeleteFunc(image.Tags, func(tag string) bool { return inventory.Tags[tag] == nil })
	}
}

// MayRead reports whether a key may be sent a piece.
func (g Guard) MayRead(key keys.Holder, name piece.Name) bool {
	return key.Prefix == "" || !g.isForeignRoot(key, name)
}

// isForeignRoot is quick for all but the root pages of others' images.
func (g Guard) isForeignRoot(key keys.Holder, name piece.Name) bool {
	images := g.Catalog.NamesOf(name)
	if len(images) == 0 || slices.ContainsFunc(images, key.Covers) {
		return false
	}
	return !slices.ContainsFunc(slices.Concat(g.Catalog.Live()), func(own store.Record) bool {
		return key.Covers(own.Name) && g.hasPage(index.Root(own.Digest, own.Size), name)
	})
}

// hasPage reports whether a page lies below another, as the root of a part or of a slice of an image can. It reads no leaf but a root.
func (g Guard) hasPage(at index.Branch, page piece.Name) bool {
	stored, _ := g.Store.Get(context.Background(), at.Ref, piece.Need{}) // a page that cannot be read has no rows
	level, rows, _ := new(index.Opener).Open(stored, at)
	return level > 0 && slices.ContainsFunc(rows, func(row index.Branch) bool {
		return row.Ref.Name == page || level > 1 && g.hasPage(row, page)
	})
}

// CheckImage refuses an upload that takes over another's image by its digest. The store must have the upload's whole index.
// shown says whether the publisher has a page itself.
func (g Guard) CheckImage(ctx context.Context, key keys.Holder, image store.Record, shown func(page []byte) bool) error {
	check := func(name piece.Name) error {
		if !g.isForeignRoot(key, name) {
			return nil
		}
		page, err := g.Store.Get(ctx, piece.Ref{Name: name}, piece.Need{})
		if err == nil && !shown(page) {
			return serve.Refused("image %s takes in an image outside this key's prefix, whose bytes the publish has not shown that it has", image.Name)
		}
		return err
	}
	return index.New(g.Store, image.Digest, image.Size).Walk(ctx, piece.Bulk,
		func(page piece.Ref, _, _ int64) error { return check(page.Name) },
		func(entry index.Entry) error { return check(entry.Ref.Name) })
}
