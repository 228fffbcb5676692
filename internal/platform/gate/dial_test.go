package gate

import (
	"context"
	"errors"
	"net"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"swarmboot/test/must"
	"swarmboot/test/slow"
)

// zone is a resolver with one answer for every name.
type zone struct {
	delay     time.Duration
	addresses []string
	err       error
}

func (z *zone) lookup(ctx context.Context, _ string) ([]string, error) {
	now := *z
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-time.After(now.delay):
		return now.addresses, now.err
	}
}

func TestSlowAndDeadNameServersCostLittle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slow = 2 * connectTime
		first, moved := []string{"127.0.0.1"}, []string{"127.0.0.2"}
		z := &zone{delay: slow, addresses: first}
		n := &names{lookup: z.lookup}
		impatient, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := n.addresses(impatient, "origin"); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("a caller that gave up got %v", err)
		}
		for _, step := range []struct {
			what string
			zone zone
			want []string
		}{
			{"the abandoned lookup has ended", zone{delay: slow, addresses: first}, first},
			{"the name servers are down", zone{err: &net.DNSError{IsTimeout: true}}, first},
			{"the name has moved", zone{addresses: moved}, moved},
			{"the name is gone", zone{err: &net.DNSError{IsNotFound: true}}, nil},
		} {
			time.Sleep(slow)
			synctest.Wait()
			*z = step.zone
			start := time.Now()
			got, err := n.addresses(t.Context(), "origin")
			if !slices.Equal(got, step.want) || (err == nil) != (got != nil) || time.Since(start) > headStart {
				t.Errorf("once %s: %v, %v after %v", step.what, got, err, time.Since(start))
			}
		}
	})
}

func TestLearnWaitsOnlyForNewNames(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := &names{lookup: (&zone{delay: time.Minute, addresses: []string{"127.0.0.1"}}).lookup}
		for _, want := range []time.Duration{time.Minute, 0} {
			start := time.Now()
			if n.learn(t.Context(), []string{"a:1", "b:1", "127.0.0.1:1"}); time.Since(start) != want {
				t.Errorf("it took %v, not %v", time.Since(start), want)
			}
		}
	})
}

func TestDialWaitsForTheLookupAndTriesEveryAddress(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	z := &zone{delay: connectTime + headStart, addresses: []string{"127.0.0.2", "127.0.0.1", "127.0.0.3"}}
	n := &names{lookup: z.lookup}
	conn, err := n.dial(t.Context(), "origin:"+port)
	if err != nil {
		t.Fatal(err)
	}
	conn.Close()
	listener.Close()
	if _, err := n.dial(t.Context(), "origin:"+port); !errors.Is(err, syscall.ECONNREFUSED) {
		t.Errorf("with nobody listening, got %v", err)
	}
}
