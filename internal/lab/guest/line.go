package guest

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"swarmboot/internal/lab/trace"
	"swarmboot/internal/platform/retry"
)

const retryInterval = 50 * time.Millisecond

type connection struct{ Disk }

// line is a guest's connection, made again whenever it breaks.
type line struct {
	guest  *Guest
	client atomic.Pointer[connection] // nil while disconnected

	mu      sync.Mutex // held while connecting; taken before the guest's
	address string     // "" until attached
	gaveUp  bool
}

// request repeats op over new connections, as QEMU does, until it is answered or the guest gives up.
func (l *line) request(ctx context.Context, op trace.Op, data []byte) (answered bool, err error) {
	var brokeAt time.Time
	for client := l.connect(ctx); client != nil; client = l.connect(ctx) {
		switch op.Kind {
		case trace.Read:
			err = client.ReadAt(data, op.Offset)
		case trace.Write:
			err = client.WriteAt(data, op.Offset)
		default:
			err = client.Flush()
		}
		if err == nil || Refused(err) {
			return true, err
		}
		l.broke(ctx, client, err)
		if brokeAt.IsZero() {
			brokeAt = time.Now()
		} else if l.timedOut(brokeAt) {
			break
		}
		retry.Sleep(ctx, retryInterval)
	}
	return false, nil
}

func (l *line) broke(ctx context.Context, client *connection, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.client.CompareAndSwap(client, nil) {
		return // another request noticed first
	}
	client.Close()
	l.note(ctx, err)
	g := l.guest
	g.mu.Lock()
	defer g.mu.Unlock()
	g.result.Reconnects++
	if g.config.PowerLoss {
		g.model.lostPower()
		g.log(powerLost)
	}
}

// connect returns the open connection, or nil once the guest has given up.
func (l *line) connect(ctx context.Context) *connection {
	l.mu.Lock()
	defer l.mu.Unlock()
	for since := time.Now(); l.client.Load() == nil && !l.gaveUp && ctx.Err() == nil; {
		if err := l.dial(ctx); err != nil {
			l.note(ctx, err)
			l.gaveUp = l.gaveUp || l.timedOut(since)
			retry.Sleep(ctx, retryInterval)
		}
	}
	if ctx.Err() != nil {
		return nil
	}
	return l.client.Load()
}

func (l *line) dial(ctx context.Context) error {
	config := l.guest.config
	if config.Timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, config.Timeout)
		defer cancel()
	}
	if l.address == "" {
		address, err := config.Attach(ctx)
		if err != nil {
			return err
		}
		l.address = address
	}
	client, err := Dial(ctx, l.address)
	if err != nil {
		return err
	}
	if client.Size() < config.Image.Size() {
		client.Close()
		l.gaveUp = true
		return fmt.Errorf("the disk has %d bytes, but the image %d", client.Size(), config.Image.Size())
	}
	l.client.Store(&connection{client})
	return nil
}

func (l *line) timedOut(since time.Time) bool {
	timeout := l.guest.config.Timeout
	return timeout > 0 && time.Since(since) >= timeout
}

func (l *line) note(ctx context.Context, err error) {
	if ctx.Err() == nil {
		l.guest.mu.Lock()
		defer l.guest.mu.Unlock()
		l.guest.result.LastError = fmt.Sprintf("%.200s", err)
	}
}

// breakAtEnd fails the requests in flight when ctx ends, until its result is called.
func (l *line) breakAtEnd(ctx context.Context) func() bool {
	return context.AfterFunc(ctx, l.hangUp)
}

func (l *line) hangUp() {
	if client := l.client.Swap(nil); client != nil {
		client.Close()
	}
}
