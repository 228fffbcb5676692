package prefetch

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/profile"
)

// fakeOrigin keeps a real live profile.
type fakeOrigin struct {
	live    profile.Live
	reports atomic.Int32
	down    atomic.Bool
}

func (f *fixture) withOrigin() *fakeOrigin {
	o := new(fakeOrigin)
	f.config.Exchange = func(_ context.Context, report profile.Report) (profile.News, time.Duration, error) {
		o.reports.Add(1)
		if o.down.Load() {
			return profile.News{}, 0, errors.New("no answer")
		}
		return o.live.Exchange(report), time.Millisecond, nil
	}
	return o
}

// bootElsewhere has two guests on hosts of their own read pieces, and forgets what those prefetched.
func (f *fixture) bootElsewhere(numbers []int) {
	for range 2 {
		f.read(f.start().Guest(), numbers...)
	}
	time.Sleep(2 * reportDelay)
	f.take(piece.Soon)
	f.take(piece.Bulk)
}

// scattered is an order that no read-ahead could guess.
func scattered(pieces int) (numbers []int) {
	for i := range pieces {
		numbers = append(numbers, 3500-i*10)
	}
	return numbers
}

func TestAHostLearnsFromGuestsThatAreStillBooting(t *testing.T) {
	scenario(t, func(f *fixture) {
		origin, order := f.withOrigin(), scattered(300)
		f.bootElsewhere(order)
		origin.down.Store(true)
		g := f.start().Guest()
		f.read(g, 1)
		time.Sleep(2 * reportDelay)
		f.want(piece.Bulk)

		origin.down.Store(false)
		f.read(g, 101)
		time.Sleep(retryReportAfter + reportDelay)
		f.want(piece.Bulk, order)
		f.read(g, order[0])
		f.want(piece.Soon, order[1:1+firstWindow])
		f.read(g, order[1:150]...)
		if got := f.take(piece.Soon); len(got) < 150+steerWindow/2-firstWindow || !slices.Equal(got, order[1+firstWindow:][:len(got)]) {
			f.Errorf("a guest that keeps to the run had %v prefetched", got)
		}
	})
}

func TestGuestsThatKeepToThePlanReportNothing(t *testing.T) {
	scenario(t, func(f *fixture) {
		origin := f.withOrigin()
		f.plan(count(0, 500), count(0, 500))
		f.read(f.start().Guest(), count(0, 500)...)
		time.Sleep(time.Hour)
		if origin.reports.Load() > 0 {
			f.Errorf("%d reports", origin.reports.Load())
		}
	})
}

func TestNewsThatDoesNotFitTheImageIsIgnored(t *testing.T) {
	for name, news := range map[string]profile.News{
		"past its end":  {Epoch: 1, Listed: profile.Offsets{0, 1 << 50}, Back: []uint32{0, 1}, Hot: profile.Offsets{0}},
		"missing links": {Epoch: 1, Listed: profile.Offsets{0, plainSize}, Hot: profile.Offsets{0}},
		"a wild link":   {Epoch: 1, Listed: profile.Offsets{0, plainSize}, Back: []uint32{7, 7}},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, func(f *fixture) {
				f.config.Exchange = func(context.Context, profile.Report) (profile.News, time.Duration, error) { return news, 0, nil }
				g := f.start().Guest()
				f.read(g, 2000)
				time.Sleep(2 * reportDelay)
				f.read(g, 0)
				f.want(piece.Soon)
				f.want(piece.Bulk)
			})
		})
	}
}
