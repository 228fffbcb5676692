package roster

import (
	"context"
	"encoding/json"
	"maps"
	"slices"
	"time"

	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/swarm/grid"
)

// feed batches the roster's changes. Each batch is encoded once, whatever the number of listeners.
type feed struct {
	changed    map[string]bool   // addresses since the last batch; false for a host that has only returned
	images     map[string]bool   // names since the last batch
	tags       []catalog.Pointer // those that have moved since, the latest first
	newTrash   bool
	newReceipt bool
	previews   []originapi.Preview
	orders     []originapi.WarmOrder // since the last batch
	timer      *time.Timer           // non-nil while a batch is due
	urgent     bool                  // it has more than members
	sent       time.Time
	next       *news
	// whole is all but the members, at some moment since the last batch, or nil. Updates state facts,
	// not differences, so it does no harm that the next batch repeats some of it.
	whole []byte
}

func newFeed(next *news) feed {
	return feed{changed: map[string]bool{}, images: map[string]bool{}, next: next}
}

// news is one batch in a list that each listener walks at its own pace.
type news struct {
	ready chan struct{} // closed once the other fields are set
	line  []byte        // nil if this only marks the end of the gathering
	// brief is the line for a host that waits for the end of the gathering, or nil if it has nothing to hear.
	brief []byte
	next  *news
}

func newNews() *news { return &news{ready: make(chan struct{})} }

// Listen passes send what a host lacks and then the changes, until send fails or ctx ends. The parts of each call make one line,
// with an originapi.Update. Unsent changes pile up behind send, so it must have a deadline.
func (r *Roster) Listen(ctx context.Context, hello originapi.Hello, send func(line ...[]byte) error) error {
	first, next, waits := r.whole(hello)
	err := send(first...)
	for ; err == nil; next = next.next {
		select {
		case <-next.ready:
		case <-ctx.Done():
			return ctx.Err()
		}
		switch {
		case waits && next.line == nil:
			waits, err = false, send(r.catchUp(hello.Roster)...)
		case waits && next.brief != nil:
			err = send(next.brief)
		case !waits && next.line != nil:
			err = send(next.line)
		}
	}
	return err
}

// whole returns a host's first update, and whether that leaves the members until the end of the gathering.
func (r *Roster) whole(hello originapi.Hello) (line [][]byte, next *news, waits bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if orders := r.liveOrders(); r.feed.whole == nil {
		update := originapi.Update{Images: r.images, Tags: r.tags, Orders: orders, Receipt: r.receipt}
		if len(r.trash) > 0 {
			update.Trash = &r.trash
		}
		r.feed.whole = r.encode(update)
	}
	if hello.Returning && r.gathering() {
		return [][]byte{r.feed.whole}, r.feed.next, true
	}
	return r.buckets.catchUp(hello.Roster, r.feed.whole), r.feed.next, false
}

func (r *Roster) catchUp(has originapi.RosterSums) [][]byte {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.buckets.catchUp(has, r.encode(originapi.Update{}))
}

// endGathering needs mu.
func (r *Roster) endGathering() {
	if r.gathering() {
		if r.feed.timer != nil && r.feed.timer.Stop() { // or every host would hear of the last returns
			r.flush()
		}
		mark := r.feed.next
		mark.next = newNews()
		r.feed.next, r.gatherUntil = mark.next, time.Time{}
		close(mark.ready)
	}
}

// Preview tells the hosts that are checked in of a page.
func (r *Roster) Preview(p originapi.Preview) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.feed.previews = append(r.feed.previews, p)
	r.schedule()
}

// announce tells every host of a member's entry, or that it has none.
func (r *Roster) announce(addr string) {
	r.feed.changed[addr] = true
	r.relist(addr)
}

// relist is announce for the hosts that do not wait for the end of the gathering.
func (r *Roster) relist(addr string) {
	if e := r.hosts[addr]; e != nil {
		r.buckets.put(e.Member)
	} else {
		r.buckets.remove(addr)
	}
	if !r.feed.changed[addr] {
		r.feed.changed[addr] = false
	}
	if r.feed.timer == nil && !r.closed {
		pause := max(coalesce, time.Duration(len(r.hosts))*memberPause)
		r.feed.timer = time.AfterFunc(time.Until(r.feed.sent.Add(pause)), r.sendBatch)
	}
}

// schedule sends a batch at once after a quiet spell, and otherwise when the last is old enough.
func (r *Roster) schedule() {
	if !r.feed.urgent && !r.closed && (r.feed.timer == nil || r.feed.timer.Stop()) {
		r.feed.timer = time.AfterFunc(time.Until(r.feed.sent.Add(coalesce)), r.sendBatch)
	}
	r.feed.urgent = true
}

func (r *Roster) sendBatch() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.flush()
}

// flush sends the batch that is due. It needs mu.
func (r *Roster) flush() {
	update := originapi.Update{Tags: r.feed.tags, Orders: r.feed.orders, Previews: r.feed.previews}
	var returned []grid.Member
	for addr, isNews := range r.feed.changed {
		switch e := r.hosts[addr]; {
		case e == nil:
			update.Gone = append(update.Gone, addr)
		case isNews:
			update.Members = append(update.Members, e.Member)
		default:
			returned = append(returned, e.Member)
		}
	}
	for _, image := range r.images {
		if r.feed.images[image.Name] {
			update.Images = append(update.Images, image)
			delete(r.feed.images, image.Name)
		}
	}
	update.Unlisted = slices.Collect(maps.Keys(r.feed.images))
	if r.feed.newTrash {
		update.Trash = &r.trash
	}
	if r.feed.newReceipt {
		update.Receipt = r.receipt
	}
	batch := r.feed.next
	if r.gathering() && (r.feed.urgent || len(returned) < len(r.feed.changed)) {
		batch.brief = r.encode(update)
	}
	update.Members = append(update.Members, returned...)
	batch.line, batch.next = r.encode(update), newNews()
	r.feed = newFeed(batch.next)
	r.feed.sent = time.Now()
	close(batch.ready)
}

func (r *Roster) encode(update originapi.Update) []byte {
	update.Settled, update.Storm, update.Placing = r.settled, r.storm.on, r.placing.on
	update.Revoked = r.revoked
	line, _ := json.Marshal(update) // its strings, numbers and times all came from JSON or from the clock
	return append(line, '\n')
}
