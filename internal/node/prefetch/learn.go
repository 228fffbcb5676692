package prefetch

import (
	"context"
	"errors"
	"sync"
	"time"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/profile"
	"swarmboot/internal/platform/retry"
)

const (
	// A host reports once a guest has read reportBatch pieces outside its plan. Fewer are mostly private, and wait for reportDelay.
	reportBatch, reportDelay = 48, 500 * time.Millisecond
	// A report has at most maxReported pieces from each of maxReporters guests. The origin counts only a sample of the farm anyway.
	maxReporters, maxReported = 8, 4096
	// retryReportAfter spares an origin that is down, or too old to know the request.
	retryReportAfter = 2 * time.Second
)

// Exchange sends a report to an origin. It returns the news, and how long to wait before the next report.
type Exchange func(context.Context, profile.Report) (profile.News, time.Duration, error)

// unreported holds the reads outside the plan that no origin has heard of. It is safe for concurrent use.
type unreported struct {
	some, many chan struct{} // each holds a token once a guest has that much to report

	mu    sync.Mutex
	reads map[uint64]profile.Offsets
}

func newUnreported() *unreported {
	return &unreported{some: make(chan struct{}, 1), many: make(chan struct{}, 1), reads: map[uint64]profile.Offsets{}}
}

func (u *unreported) add(guest uint64, offset int64) {
	u.mu.Lock()
	defer u.mu.Unlock()
	offsets := u.reads[guest]
	if offsets == nil && len(u.reads) == maxReporters || len(offsets) == maxReported {
		return
	}
	if len(u.reads) == 0 {
		raise(u.some)
	}
	u.reads[guest] = append(offsets, offset)
	if len(offsets)+1 == reportBatch {
		raise(u.many)
	}
}

// await takes the next report's reads, or returns nil once ctx ends.
func (u *unreported) await(ctx context.Context) (reads map[uint64]profile.Offsets) {
	select {
	case <-u.some:
	case <-ctx.Done():
		return nil
	}
	select {
	case <-u.many:
	case <-time.After(reportDelay):
	case <-ctx.Done():
		return nil
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	reads, u.reads = u.reads, map[uint64]profile.Offsets{}
	return reads
}

func raise(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

// learn trades this host's reads outside the plan for the farm's live profile, until ctx ends.
// A host whose guests keep to the plan, or read nothing new, neither reports nor learns.
func (m *Image) learn(ctx context.Context) {
	l := learner{Image: m}
	for reads := m.unreported.await(ctx); reads != nil; reads = m.unreported.await(ctx) {
		news, pause, err := m.Exchange(ctx, profile.Report{Digest: m.Index.Digest(), Known: l.known, Reads: reads})
		if err == nil {
			err = l.adopt(ctx, news)
		}
		if err != nil {
			m.Log.Debug("cannot learn from other hosts' guests", "image", m.Index.Digest(), "err", err)
			pause = retryReportAfter
		}
		retry.Sleep(ctx, pause)
	}
}

// learner is the state of the goroutine that follows the live profile.
type learner struct {
	*Image
	known profile.Cursor
}

// adopt takes up all of the news, or none.
func (l *learner) adopt(ctx context.Context, news profile.News) error {
	if news.Epoch != l.known.Epoch {
		l.known = profile.Cursor{Epoch: news.Epoch}
		l.runs.Store(newRuns())
	}
	listed, err := l.piecesAt(ctx, news.Listed)
	if err != nil {
		return err
	}
	hot, err := l.piecesAt(ctx, news.Hot)
	if err != nil {
		return err
	}
	if err := l.runs.Load().extend(listed, news.Back); err != nil {
		return err
	}
	l.known.Listed += uint32(len(listed))
	l.known.Hot += uint32(len(hot))
	hot = within(hot, l.lead())
	if len(hot) > 0 {
		l.Swarm.Prefetch(l.tag|piece.Speculative, hot, piece.Bulk)
	}
	return nil
}

var errBadNews = errors.New("the live profile does not fit the image")

func (m *Image) piecesAt(ctx context.Context, offsets []int64) ([]piece.Ref, error) {
	refs := make([]piece.Ref, len(offsets))
	var one [1]index.Entry
	for i, offset := range offsets {
		entries, err := m.Index.Lookup(ctx, piece.Need{Urgency: piece.Soon}, one[:0], offset, 1)
		if err != nil {
			return nil, err
		}
		if len(entries) == 0 {
			return nil, errBadNews
		}
		refs[i] = m.Striped(entries[0].Ref)
	}
	return refs, nil
}
