// Package serve has what the handlers of an origin's control API share: who is calling, and bounded reading and writing.
package serve

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"time"

	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/platform/retry"
)

// StallTimeout bounds a handshake, a request's arrival, and any one write.
const StallTimeout = 20 * time.Second

const (
	// MaxLabel is the most bytes in a rack's name or a run's.
	MaxLabel = 128
	// sendChunk keeps HTTP/2 frames small, since a connection keeps a buffer as large as its largest frame for life.
	sendChunk = 4 << 10
)

// Handler serves one path. Its error becomes the reply, unless it has begun one.
type Handler func(http.ResponseWriter, *http.Request) error

// Answer makes a Handler of a function from one JSON value to another.
func Answer[Request, Reply any](f func(*http.Request, Request) (Reply, error)) Handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		request, err := Decode[Request](w, r)
		if err != nil {
			return err
		}
		reply, err := f(r, request)
		if err != nil {
			return err
		}
		_ = json.NewEncoder(w).Encode(reply) // fails only if the caller has gone
		return nil
	}
}

// Decode reads a request of one JSON value.
func Decode[Request any](w http.ResponseWriter, r *http.Request) (request Request, err error) {
	err = Read(w, r, func(body io.Reader) error { return json.NewDecoder(body).Decode(&request) })
	return request, err
}

// Read bounds a request's size, and the wait for it.
func Read(w http.ResponseWriter, r *http.Request, parse func(io.Reader) error) error {
	if err := http.NewResponseController(w).SetReadDeadline(time.Now().Add(StallTimeout)); err != nil {
		return err
	}
	limit := int64(originapi.MaxMessage)
	if r.URL.Path == originapi.PathRaft {
		limit = originapi.MaxReply
	}
	err := parse(http.MaxBytesReader(w, r.Body, limit))
	if errors.Is(err, os.ErrDeadlineExceeded) { // as when an upload that waits for the disk fills the connection's window
		return retry.Later(fmt.Errorf("the request did not arrive in time: %w", err))
	} else if err != nil {
		return Refused("unreadable request: %w", err)
	}
	return nil
}

// Refused blames the request.
func Refused(format string, args ...any) error {
	return fmt.Errorf("%w: %w", originapi.ErrRefused, fmt.Errorf(format, args...))
}

// Send writes and flushes part of a long reply, and fails if the caller does not take it in time.
func Send(w http.ResponseWriter, parts ...[]byte) error {
	control := http.NewResponseController(w)
	if err := control.SetWriteDeadline(time.Now().Add(StallTimeout)); err != nil {
		return err
	}
	for _, part := range parts {
		for chunk := range slices.Chunk(part, sendChunk) {
			if _, err := w.Write(chunk); err != nil {
				return err
			}
		}
	}
	if err := control.Flush(); err != nil {
		return err
	}
	return control.SetWriteDeadline(time.Time{})
}

// CheckLabel reports whether an origin accepts a rack's name or a run's.
func CheckLabel(label string) error {
	if len(label) > MaxLabel {
		return fmt.Errorf("the name %.40q is longer than %d bytes", label, MaxLabel)
	}
	return nil
}
