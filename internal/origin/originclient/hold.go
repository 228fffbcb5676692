package originclient

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http/httptrace"
	"sync"
	"sync/atomic"
	"time"

	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/platform/retry"
)

// holdPause is the wait before a hold that has broken off is taken again. An origin that has just started waits longer with a gc.
const holdPause = 500 * time.Millisecond

// holding is one call of Client.Hold.
type holding struct {
	originapi.Hold
	client  *Client
	done    chan struct{} // closed at the release
	begun   atomic.Bool
	answers chan outcome[store.Record] // each origin's first
}

// Hold keeps an image from gc until release. It returns once one origin has granted that, since gc asks them all.
func (c *Client) Hold(ctx context.Context, hold originapi.Hold) (_ store.Record, release func(), _ error) {
	requests, abandon := context.WithCancel(c.life)
	h := &holding{Hold: hold, client: c, done: make(chan struct{}), answers: make(chan outcome[store.Record], len(c.origins))}
	var all sync.WaitGroup
	for _, origin := range c.origins {
		all.Go(func() { h.keep(requests, origin) })
	}
	release = sync.OnceFunc(func() {
		close(h.done)
		defer abandon()
		defer time.AfterFunc(answerGrace, abandon).Stop()
		all.Wait()
	})
	record, err := h.await(ctx)
	if err == nil {
		h.begun.Store(true)
	} else {
		release()
	}
	return record, release, err
}

// await returns the first grant or verdict.
func (h *holding) await(ctx context.Context) (_ store.Record, failures error) {
	ctx, cancel := briefly(ctx)
	defer cancel()
	for range h.client.origins {
		select {
		case answer := <-h.answers:
			if answer.err == nil || isVerdict(answer.err) {
				return answer.reply, answer.err
			}
			failures = errors.Join(failures, answer.err)
		case <-ctx.Done():
			return store.Record{}, retry.Later(errors.Join(fmt.Errorf("no origin keeps %s from gc: %w", h.Name, ctx.Err()), failures))
		}
	}
	return store.Record{}, failures
}

// keep holds the image at one origin, through its restarts, until the release.
func (h *holding) keep(ctx context.Context, origin string) {
	var first sync.Once
	answer := func(record store.Record, err error) {
		first.Do(func() { h.answers <- outcome[store.Record]{reply: record, err: err} })
	}
	for {
		answer(store.Record{}, h.request(ctx, origin, func(record store.Record) { answer(record, nil) }))
		select {
		case <-time.After(holdPause):
		case <-h.done:
			return
		case <-ctx.Done():
			return
		}
	}
}

// request runs one request until it breaks off, or the origin has heard of the release.
func (h *holding) request(ctx context.Context, origin string, granted func(store.Record)) error {
	var sender sync.WaitGroup
	defer sender.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	body, pipe := io.Pipe()
	defer body.Close()
	context.AfterFunc(ctx, func() { body.Close() })
	sender.Go(func() {
		hold := h.Hold
		hold.Again = h.begun.Load()
		_ = json.NewEncoder(pipe).Encode(hold) // the request reports any failure
	})
	var connected atomic.Bool
	sender.Go(func() {
		select {
		case <-h.done:
			pipe.Close()
			if !connected.Load() { // the origin has no hold to end, and may never answer
				cancel()
			}
		case <-ctx.Done():
		}
	})
	traced := httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { connected.Store(true) }})
	reply, err := h.client.post(traced, origin, originapi.PathHold, body)
	if err != nil {
		return err
	}
	defer reply.Close()
	var record store.Record
	if err := originapi.ReadMessages(reply, originapi.MaxMessage).Next(&record); err != nil {
		return h.client.unreachable(origin, err)
	}
	granted(record)
	_, err = io.Copy(io.Discard, reply)
	return err
}

// HoldResolved is Hold for an image that Resolve has just given.
func (c *Client) HoldResolved(ctx context.Context, image Image) (release func(), _ error) {
	_, release, err := c.Hold(ctx, originapi.Hold{Name: image.Name})
	return release, image.explainRemoval(err)
}
