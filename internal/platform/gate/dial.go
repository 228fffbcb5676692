package gate

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"swarmboot/internal/platform/network"
)

const (
	// connectTime starts once the name has been looked up. The resolver has limits of its own.
	connectTime = 5 * time.Second
	// headStart is how long a fresh lookup, or one of a name's addresses, has before the next best is tried.
	headStart = 250 * time.Millisecond
)

// names remembers each name's latest addresses. A stale one does no harm, since keys say who is who.
type names struct {
	lookup func(ctx context.Context, host string) ([]string, error)
	known  sync.Map
}

var system = &names{lookup: func(ctx context.Context, host string) ([]string, error) { return network.Current.LookupHost(ctx, host) }}

// Dial connects to HOST:PORT, with no keep-alive: both protocols ping. It tries any further IP addresses after the host's own.
func Dial(ctx context.Context, addr string, also ...string) (net.Conn, error) {
	return system.dial(ctx, addr, also...)
}

// Addresses returns the IP addresses that Dial would try for HOST:PORT, or none if they are not found before ctx ends.
func Addresses(ctx context.Context, addr string) []string {
	host, _, _ := net.SplitHostPort(addr)
	found, _ := system.addresses(ctx, host)
	return found
}

// Learn looks up the names that have never been resolved, so that a time limit can start afterwards. Dial reports any failure.
func Learn(ctx context.Context, addrs ...string) { system.learn(ctx, addrs) }

type outcome[T any] struct {
	value T
	err   error
}

// addresses returns a host's addresses, or those that it last had if the name servers are slow or down.
// The lookup outlives ctx, so a caller that gives up on it profits at its next try.
func (n *names) addresses(ctx context.Context, host string) ([]string, error) {
	if _, err := netip.ParseAddr(host); err == nil {
		return []string{host}, nil
	}
	answer := make(chan outcome[[]string], 1)
	go func() {
		found, err := n.lookup(context.WithoutCancel(ctx), host)
		if err == nil {
			n.known.Store(host, found)
		}
		answer <- outcome[[]string]{found, err}
	}()
	var headStartOver <-chan time.Time
	last, known := n.known.Load(host)
	if known {
		headStartOver = time.After(headStart)
	}
	select {
	case <-ctx.Done():
		return nil, &net.DNSError{UnwrapErr: ctx.Err(), Err: "no name server has answered", Name: host}
	case <-headStartOver:
	case fresh := <-answer:
		if failure, ok := errors.AsType[*net.DNSError](fresh.err); !known || !ok || failure.IsNotFound {
			return fresh.value, fresh.err
		}
	}
	return last.([]string), nil
}

func (n *names) learn(ctx context.Context, addrs []string) {
	var lookups sync.WaitGroup
	for _, addr := range addrs {
		host, _, _ := net.SplitHostPort(addr)
		if _, known := n.known.Load(host); !known {
			lookups.Go(func() { _, _ = n.addresses(ctx, host) })
		}
	}
	lookups.Wait()
}

func (n *names) dial(ctx context.Context, addr string, also ...string) (net.Conn, error) {
	host, port, err := net.SplitHostPort(addr)
	if err != nil {
		return nil, err
	}
	addresses, err := n.addresses(ctx, host)
	if err != nil {
		return nil, err
	}
	return race(ctx, slices.Concat(addresses, also), port)
}

// race returns the first connection to any of the addresses. Each is tried when the one before it has failed or had its head start.
func race(ctx context.Context, addresses []string, port string) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if len(addresses) == 1 { // on the caller's thread, and so in its network namespace
		return connect(ctx, addresses[0], port)
	}
	attempts, decided := make(chan outcome[net.Conn]), make(chan struct{})
	defer close(decided)
	var firstErr error
	for started, failed := 0, 0; failed < len(addresses); {
		var next <-chan time.Time
		if started < len(addresses) {
			go func(ip string) {
				conn, err := connect(ctx, ip, port)
				select {
				case attempts <- outcome[net.Conn]{conn, err}:
				case <-decided:
					if err == nil {
						conn.Close()
					}
				}
			}(addresses[started])
			started, next = started+1, time.After(headStart)
		}
		select {
		case <-next:
		case attempt := <-attempts:
			if attempt.err == nil {
				return attempt.value, nil
			}
			failed, firstErr = failed+1, cmp.Or(firstErr, attempt.err)
		}
	}
	return nil, firstErr
}

func connect(ctx context.Context, ip, port string) (net.Conn, error) {
	return network.Current.Dial(ctx, net.Dialer{Timeout: connectTime, KeepAlive: -1}, "tcp", net.JoinHostPort(ip, port))
}
