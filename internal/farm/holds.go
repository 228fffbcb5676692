package farm

import (
	"bytes"
	"crypto/rand"
	"slices"
	"sync"
	"time"

	"swarmboot/internal/piece"
)

// unreleasedLife is how long an image that nobody releases stays held without a VM.
const unreleasedLife = 10 * time.Minute

// Holds lists, for each digest, the hosts that have VMs on it.
type Holds map[piece.Name][]string

// holds covers the time between resolving an image and reporting a VM that stands on it.
type holds struct {
	mu        sync.Mutex
	holder    Holder // Host is empty until Follow
	resolving int
	resolved  map[uint64]resolvedImage // by ticket
}

type resolvedImage struct {
	digest piece.Name
	at     time.Time
}

// Hold is Resolve for an image that the Follower lists as remembered. It asks no origin.
func (c *Client) Hold(image Image) Image {
	c.holds.finish(c.holds.begin(), &image)
	return image
}

// Release ends the hold that Resolve or Hold took. Call it once the Follower's Report lists the new VM,
// or when there will be none.
func (c *Client) Release(image Image) {
	c.holds.mu.Lock()
	defer c.holds.mu.Unlock()
	delete(c.holds.resolved, image.ticket)
}

// identify names the host, and returns its run.
func (h *holds) identify(host string) string {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.resolved == nil {
		h.holder.Run, h.resolved = rand.Text(), map[uint64]resolvedImage{}
	}
	h.holder.Host = host
	return h.holder.Run
}

// begin notes a query. It returns nil on a client that is not a host.
func (h *holds) begin() *Holder {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.holder.Host == "" {
		return nil
	}
	h.holder.Ticket++
	h.resolving++
	return new(h.holder)
}

// finish notes a query's result, which is zero if it failed.
func (h *holds) finish(holder *Holder, image *Image) {
	if holder == nil {
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.resolving--
	if image.Name != "" {
		image.ticket = holder.Ticket
		h.resolved[holder.Ticket] = resolvedImage{image.Digest, time.Now()}
	}
}

// pulse describes the host. An image goes from being remembered to being held, and then to having a VM
// or only being remembered. It reads those in the same order, so as to miss none that moves meanwhile.
func (h *holds) pulse(f Follower) (pulse Pulse) {
	if f.Remembered != nil {
		pulse.Remembered = f.Remembered()
	}
	h.mu.Lock()
	pulse.Ticket, pulse.Resolving = h.holder.Ticket, h.resolving > 0
	for ticket, image := range h.resolved {
		pulse.Holds = append(pulse.Holds, image.digest)
		if time.Since(image.at) > unreleasedLife {
			delete(h.resolved, ticket)
		}
	}
	h.mu.Unlock()
	if f.Report != nil {
		pulse.Report = f.Report()
	}
	for _, vm := range pulse.Report.VMs {
		pulse.Holds = append(pulse.Holds, vm.Digest)
	}
	if f.Remembered != nil {
		pulse.Remembered = append(pulse.Remembered, f.Remembered()...)
	}
	pulse.Holds, pulse.Remembered = distinct(pulse.Holds), distinct(pulse.Remembered)
	return pulse
}

func distinct(digests []piece.Name) []piece.Name {
	slices.SortFunc(digests, func(a, b piece.Name) int { return bytes.Compare(a[:], b[:]) })
	return slices.Compact(digests)
}
