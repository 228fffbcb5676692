package origin

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"sync"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/origin/serve"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/platform/retry"
)

const (
	// holdSilence is how long a hold outlasts a request that broke off, since its client may only be paused or cut off.
	holdSilence = time.Hour
	// A key that is no publisher's keeps at most maxNamedHolds names from retention, and gets no further image while it holds
	// maxRemovedHolds removed ones. Without these bounds, it could keep every release in the store.
	maxNamedHolds   = 16
	maxRemovedHolds = 16
)

// holds are the images that clients read: exports, standalone runs, and publishes that build on one. Clients take them again after a restart.
type holds struct {
	mu  sync.Mutex
	all map[holder]*hold
}

type holder struct{ key, image string }

// A hold stands for all of one key's requests for one image.
type hold struct {
	digest   piece.Name
	dataOnly bool
	from     string
	open     int       // requests
	brokeOff time.Time // the last time that one did
}

// hold keeps gc from an image for as long as the request lasts.
func (o *Origin) hold(w http.ResponseWriter, r *http.Request) error {
	messages := originapi.ReadMessages(r.Body, originapi.MaxMessage)
	var asked originapi.Hold
	if err := messages.Next(&asked); err != nil {
		return retry.Later(fmt.Errorf("unreadable hold: %w", err))
	} else if err := o.teams().CheckWords(serve.CallerOf(r.Context()).Holder, asked.Name, asked.Publishing); err != nil {
		return err
	}
	record, err := o.readable(asked)
	if errors.Is(err, store.ErrNotFound) && o.confirm(r.Context()) == nil { // the entry is on its way here
		record, err = o.readable(asked)
	}
	if err != nil {
		return err
	}
	end, err := o.holds.take(serve.CallerOf(r.Context()), record, o.isRemoved)
	if err != nil {
		return err
	}
	// The hold is noted before this look, so a sweep that has missed the hold has removed nothing that the look misses.
	if _, err := o.readable(asked); err != nil {
		end(true)
		return err
	}
	line, _ := json.Marshal(record)       // its times came from JSON
	_ = serve.Send(w, line, []byte("\n")) // the request then breaks off too
	end(errors.Is(messages.Next(&asked), io.EOF))
	return nil
}

// readable gives the store's word for a name that the log has yet to take, as a lookup does.
func (o *Origin) readable(hold originapi.Hold) (store.Record, error) {
	record, err := o.catalog.Readable(hold.Name, hold.Publishing, hold.Again)
	if errors.Is(err, store.ErrRemoved) && !o.speaksFor(catalog.Receipt{}) {
		return record, retry.Later(fmt.Errorf("it cannot confirm what %s means", hold.Name))
	}
	if errors.Is(err, store.ErrNotFound) && store.CheckName(hold.Name) == nil {
		if held, err := o.store.Image(hold.Name); err == nil && !held.Unfinished {
			return held.Bare(), nil
		}
	}
	return record, err
}

func (o *Origin) isRemoved(name string) bool {
	_, err := o.catalog.Image(name)
	return errors.Is(err, store.ErrRemoved)
}

// take counts a request until end, which hears whether its client has said that it is done.
func (h *holds) take(by serve.Caller, image store.Record, isRemoved func(name string) bool) (end func(done bool), _ error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	who := holder{by.String(), image.Name}
	if h.all[who] == nil {
		if by.Role != keys.Publisher && !h.makeRoom(who.key, isRemoved) {
			return nil, retry.Later(fmt.Errorf("exports and standalone runs with the key %s keep %d removed images from gc, so it gets no further image until one ends",
				who.key, maxRemovedHolds))
		}
		h.all[who] = &hold{digest: image.Digest, dataOnly: by.Role != keys.Publisher && h.countNamed(who.key) >= maxNamedHolds}
	}
	held := h.all[who]
	held.open, held.from = held.open+1, by.Addr
	return func(done bool) {
		h.mu.Lock()
		defer h.mu.Unlock()
		held.open--
		if !done {
			held.brokeOff = time.Now()
		}
		h.dropLapsed()
	}, nil
}

func (h *holds) countNamed(key string) (count int) {
	for who, held := range h.all {
		if who.key == key && !held.dataOnly {
			count++
		}
	}
	return count
}

// makeRoom reports whether a key is under its bound, for which its silent holds give way. The caller holds mu.
func (h *holds) makeRoom(key string, isRemoved func(name string) bool) bool {
	var silent []holder
	count := 0
	for who, held := range h.all {
		if who.key == key && isRemoved(who.image) {
			count++
			if held.open == 0 {
				silent = append(silent, who)
			}
		}
	}
	for ; count >= maxRemovedHolds && len(silent) > 0; count, silent = count-1, silent[1:] {
		delete(h.all, silent[0])
	}
	return count < maxRemovedHolds
}

func (h *holds) dropLapsed() {
	maps.DeleteFunc(h.all, func(_ holder, held *hold) bool { return held.open == 0 && time.Since(held.brokeOff) > holdSilence })
}

// readers lists the holds that have not lapsed.
func (h *holds) readers() (readers []originapi.Reader) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.dropLapsed()
	for who, held := range h.all {
		reader := originapi.Reader{Image: who.image, Digest: held.digest, Key: who.key, From: held.from, DataOnly: held.dataOnly}
		if held.open == 0 {
			reader.Silence = max(time.Since(held.brokeOff), 1)
		}
		readers = append(readers, reader)
	}
	return readers
}
