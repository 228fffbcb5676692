package upload

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/recipe"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/origin/originclient"
	"swarmboot/internal/platform/goruntime"
)

const (
	// Recipes keep up with about coreRate bytes a millisecond for each core, and at best with topRate, which is 2 Gb/s. On a faster
	// link, a piece is sent sooner than both ends could compress it again.
	coreRate, topRate = 10_000, 250_000
	// slowBatch is the least wait that shows a slower link, and not a busy processor.
	slowBatch = 60 * time.Millisecond
	// recipeBatches go as recipes after a slow batch. They may then be quick only because they are short.
	recipeBatches = 32
	// leastQueue keeps the link busy while a batch is shortened. Behind less, a batch goes whole, since a recipe would only delay it.
	leastQueue = 2 * batchBytes
	// longestRest bounds the batches that go whole after one that recipes did not shorten, as in a first image.
	longestRest = 32
	// recipeOffers more batches are then under way, since each makes two more round trips through the full link.
	recipeOffers = 16
	// leastStored is the size from which a recipe can save more than its plan takes.
	leastStored = 2 << 10
)

// recipes shortens a transfer's batches while the links are slow. It saves processor time otherwise. See journal/fewer-bytes.md
// and journal/reading-beside-sending.md.
type recipes struct {
	widen  func()      // adds the recipeOffers, once
	behind func() bool // every batch is under way, so the publisher waits
	rate   int64       // see coreRate
	always bool        // see Options.SlowLinks
	turn   atomic.Uint64
	usable atomic.Bool // every origin takes recipes from this program and key

	mu     sync.Mutex
	credit int // batches that may still be shortened
	misses int // batches in a row that recipes did not shorten
	rest   int // batches that go whole for those
}

func (u *transfer) allowRecipes(slowLinks bool) {
	u.recipes = &recipes{always: slowLinks, rate: min(topRate, coreRate*int64(goruntime.Cores()))}
	u.recipes.behind = func() bool { return len(u.free) == 0 }
	u.recipes.widen = sync.OnceFunc(func() {
		for range recipeOffers {
			u.free <- &batch{}
		}
	})
	u.background.Go(func() {
		_, err := originclient.AtOnce(u.remaining().Origins(), func(origin string) (none struct{}, _ error) {
			plans, err := u.lease(origin).Plans(u.dealWith(u.ctx, origin), nil)
			if err == nil && plans.Encoder != recipe.Encoder() {
				return none, errors.ErrUnsupported
			}
			return none, err
		})
		u.recipes.usable.Store(err == nil)
	})
}

// watch times the writing of a batch, which is the last of some queued bytes, until the call of done. The recipes may be nil.
func (r *recipes) watch(queued int64) (done func() bool) {
	if r == nil {
		return func() bool { return false }
	}
	return time.AfterFunc(max(slowBatch, time.Duration(queued/r.rate)*time.Millisecond), r.noteSlow).Stop
}

// noteSlow does nothing while the publisher has room for more batches. Its processors are then the limit, and recipes would add to their work.
func (r *recipes) noteSlow() {
	if r.usable.Load() && r.behind() {
		r.widen()
		r.mu.Lock()
		defer r.mu.Unlock()
		r.credit = recipeBatches
	}
}

// mayPay reports whether the next batch should be shortened, given the bytes that wait for the links. The recipes may be nil.
func (r *recipes) mayPay(queued int64) bool {
	if r == nil || !r.usable.Load() {
		return false
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.credit, r.rest = r.credit-1, r.rest-1
	return r.always || r.credit >= 0 && r.rest < 0 && queued >= leastQueue
}

// noteSaving takes a batch's length before and after. New files come in runs, so only many misses in a row earn a rest.
func (r *recipes) noteSaving(whole, short int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.misses++
	if short < whole-whole/16 {
		r.misses = 0
	}
	r.rest = min(longestRest, r.misses-recipeOffers)
}

// shorten returns the batch with recipes in place of some of the chosen pieces. After any failure, the pieces go whole.
func (u *transfer) shorten(b *batch, chosen []bool) (short *batch) {
	if !u.recipes.mayPay(u.queued.Load()) {
		return b
	}
	defer func() { u.recipes.noteSaving(len(b.data), len(short.data)) }()
	buf := piece.NewBuffer(piece.BufferSize)
	defer piece.Recycle(buf)
	plain := func(i int) []byte {
		plain, _ := piece.Decode(buf, b.frames[i][originapi.PieceHeader:]) // The origin reports a piece that does not decode.
		return plain
	}
	var asked []int
	var blocks originapi.Blocks
	for i, frame := range b.frames {
		if chosen[i] && len(frame) >= leastStored {
			asked, blocks = append(asked, i), append(blocks, recipe.Hashes(plain(i)))
		}
	}
	plans := u.plans(blocks)
	if len(plans) == 0 {
		return b
	}
	short = &batch{names: b.names, contents: b.contents, data: make([]byte, 0, len(b.data))}
	for i, frame := range b.frames {
		start := len(short.data)
		short.data = append(short.data, frame...)
		if at, found := slices.BinarySearch(asked, i); found && len(plans[at].Donors) > 0 {
			if made, err := plans[at].Recipe(plain(i)); err == nil && len(made) < len(frame)*7/8-originapi.PieceHeader {
				short.data = originapi.AppendRecipe(short.data[:start], b.names[i], made)
			}
		}
		short.frames = append(short.frames, short.data[start:])
	}
	return short
}

// plans asks the origins in turn. It keeps only the plans whose donors every origin has just read, and now spares from gc.
func (u *transfer) plans(blocks originapi.Blocks) []recipe.Plan {
	origins := u.remaining().Origins()
	if len(blocks) == 0 || len(origins) == 0 {
		return nil
	}
	origin := origins[u.recipes.turn.Add(1)%uint64(len(origins))]
	answer, err := u.lease(origin).Plans(u.dealWith(u.ctx, origin), blocks)
	if err != nil || len(answer.Plans) != len(blocks) {
		return nil
	}
	plans, places := make([]recipe.Plan, len(blocks)), map[piece.Name]int{}
	var donors []piece.Name
	for i, data := range answer.Plans {
		plans[i], _, err = recipe.Parse(data)
		if err != nil {
			return nil
		}
		for _, name := range plans[i].Donors {
			if _, listed := places[name]; !listed {
				places[name], donors = len(donors), append(donors, name)
			}
		}
	}
	if len(donors) == 0 {
		return nil
	}
	lacks, err := askAll(u, func(l originclient.Upload) ([]bool, error) { return l.KeepDonors(u.ctx, donors) })
	if err != nil {
		return nil
	}
	isLacked := func(name piece.Name) bool {
		return slices.ContainsFunc(lacks, func(lacks []bool) bool { return lacks != nil && lacks[places[name]] })
	}
	for i, plan := range plans {
		if slices.ContainsFunc(plan.Donors, isLacked) {
			plans[i] = recipe.Plan{}
		}
	}
	return plans
}
