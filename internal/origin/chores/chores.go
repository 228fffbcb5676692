// Package chores runs an origin's requests and background work, so that all of it has ended before the store is closed.
package chores

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"swarmboot/internal/platform/retry"
)

// LookPeriod is how often most chores look for work. So it is how soon hosts hear of an image that another process has published into the store.
const LookPeriod = time.Second

// Group is all the tasks of one origin.
type Group struct {
	log     *slog.Logger
	ctx     context.Context
	stop    context.CancelFunc
	running sync.WaitGroup
	trouble rate.Sometimes
	mu      sync.Mutex // orders new tasks before Stop
}

// New returns a group with no tasks.
func New(log *slog.Logger) *Group {
	g := &Group{log: log, trouble: rate.Sometimes{Interval: 10 * time.Second}}
	g.ctx, g.stop = context.WithCancel(context.Background())
	return g
}

// Context ends at Stop.
func (g *Group) Context() context.Context { return g.ctx }

// Go runs a task. The caller is a task itself, or is starting the origin.
func (g *Group) Go(task func()) { g.running.Go(task) }

// Enter counts a task until Done, unless the group has stopped.
func (g *Group) Enter() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.ctx.Err() != nil {
		return false
	}
	g.running.Add(1)
	return true
}

// Done ends a task that Enter has counted.
func (g *Group) Done() { g.running.Done() }

// Every runs a chore until the group stops, and logs its failures.
func (g *Group) Every(period time.Duration, what string, chore func() error) {
	for retry.Sleep(g.ctx, period) {
		if err := chore(); err != nil && g.ctx.Err() == nil {
			g.Sometimes(func() { g.log.Error("cannot "+what, "err", err) })
		}
	}
}

// GoEvery is Every, as a task of its own.
func (g *Group) GoEvery(period time.Duration, what string, chore func() error) {
	g.Go(func() { g.Every(period, what, chore) })
}

// Sometimes skips a complaint that follows another closely, so that a failing disk cannot flood the log.
func (g *Group) Sometimes(complain func()) { g.trouble.Do(complain) }

// Stop tells every task to end, and admits no more.
func (g *Group) Stop() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.stop()
}

// Wait follows Stop, and returns once every task has ended.
func (g *Group) Wait() { g.running.Wait() }
