package roster

import (
	"context"
	"encoding/json"
	"maps"
	"slices"
	"strings"
	"time"

	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/swarm/grid"
)

// feed batches the roster's changes. Each batch is encoded once, whatever the number of listeners.
type feed struct {
	changed    map[string]bool // addresses since the last batch
	images     map[string]bool // names since the last batch
	newTrash   bool
	newReceipt bool
	previews   []originapi.Preview
	orders     []originapi.WarmOrder // since the last batch
	timer      *time.Timer           // non-nil while a batch is due
	sent       time.Time
	next       *news
	// whole is the roster at some moment since the last batch, or nil. Updates state facts,
	// not differences, so it does no harm that the next batch repeats some of it.
	whole []byte
}

func newFeed(next *news) feed {
	return feed{changed: map[string]bool{}, images: map[string]bool{}, next: next}
}

// news is one batch in a list that each listener walks at its own pace.
type news struct {
	ready chan struct{} // closed once the other fields are set
	line  []byte
	next  *news
}

func newNews() *news { return &news{ready: make(chan struct{})} }

// Listen passes send the whole roster and then its changes, each an originapi.Update on one line,
// until send fails or ctx ends. Unsent changes pile up behind send, so it must have a deadline.
func (r *Roster) Listen(ctx context.Context, send func(line []byte) error) error {
	line, next := r.whole()
	for {
		if err := send(line); err != nil {
			return err
		}
		select {
		case <-next.ready:
			line, next = next.line, next.next
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (r *Roster) whole() ([]byte, *news) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if orders := r.liveOrders(); r.feed.whole == nil {
		update := originapi.Update{Images: r.images, Orders: orders, Receipt: r.receipt}
		if len(r.trash) > 0 {
			update.Trash = &r.trash
		}
		for _, e := range r.hosts {
			update.Members = append(update.Members, e.Member)
		}
		r.feed.whole = r.encode(update)
	}
	return r.feed.whole, r.feed.next
}

// Preview tells the hosts that are checked in of a page.
func (r *Roster) Preview(p originapi.Preview) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.feed.previews = append(r.feed.previews, p)
	r.schedule()
}

func (r *Roster) announce(addr string) {
	r.feed.changed[addr] = true
	r.schedule()
}

// schedule sends a batch at once after a quiet spell, and otherwise when the last is old enough.
func (r *Roster) schedule() {
	if r.feed.timer == nil && !r.closed {
		r.feed.timer = time.AfterFunc(time.Until(r.feed.sent.Add(coalesce)), r.sendBatch)
	}
}

func (r *Roster) sendBatch() {
	r.mu.Lock()
	defer r.mu.Unlock()
	update := originapi.Update{Orders: r.feed.orders, Previews: r.feed.previews}
	for addr := range r.feed.changed {
		if e := r.hosts[addr]; e != nil {
			update.Members = append(update.Members, e.Member)
		} else {
			update.Gone = append(update.Gone, addr)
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
	batch.line, batch.next = r.encode(update), newNews()
	r.feed = newFeed(batch.next)
	r.feed.sent = time.Now()
	close(batch.ready)
}

func (r *Roster) encode(update originapi.Update) []byte {
	update.Settled, update.Storm = r.settled, r.storm.on
	// Hosts keep their rosters sorted, so sorted input is appended, not inserted.
	slices.SortFunc(update.Members, func(a, b grid.Member) int { return strings.Compare(a.Addr, b.Addr) })
	line, _ := json.Marshal(update) // its strings, numbers and times all came from JSON or from the clock
	return append(line, '\n')
}
