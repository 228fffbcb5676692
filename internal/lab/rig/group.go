package rig

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sync/errgroup"
)

// ErrLoopback says that a rig on loopback has no links to shape or cut.
var ErrLoopback = errors.New("link rates and cuts need network namespaces")

// Group is some machines of one rig. Its actions reach them all together, and can be repeated.
type Group []*Machine

// Each runs act for every machine, a bounded number at once, and returns the first error.
func (g Group) Each(act func(*Machine) error) error {
	var all errgroup.Group
	all.SetLimit(max(64, 4*runtime.NumCPU()))
	for _, m := range g {
		all.Go(func() error {
			if err := act(m); err != nil {
				return fmt.Errorf("%s: %w", m.Name, err)
			}
			return nil
		})
	}
	return all.Wait()
}

// Addrs is the machines' addresses, separated by commas.
func (g Group) Addrs() string {
	addrs := make([]string, len(g))
	for i, m := range g {
		addrs[i] = m.Addr
	}
	return strings.Join(addrs, ",")
}

// Start starts the daemons that are not running, and does not wait for them to serve.
func (g Group) Start() error { return g.Each((*Machine).start) }

// AwaitServing waits until each daemon listens.
func (g Group) AwaitServing(ctx context.Context) error {
	return g.Each(func(m *Machine) error { return m.awaitServing(ctx) })
}

// Await waits until each of these hosts serves and knows this many members.
func (g Group) Await(ctx context.Context, members int) error {
	return g.Each(func(m *Machine) error { return m.await(ctx, members) })
}

// Crashes describes a daemon that ended without being told to, if any did.
func (g Group) Crashes() error { return g.Each((*Machine).crashed) }

// Kill ends the daemons as a crash would, and waits for them.
func (g Group) Kill() error { return g.end(syscall.SIGKILL) }

// Stop asks the daemons to end, and waits for them.
func (g Group) Stop() error { return g.end(syscall.SIGTERM) }

func (g Group) end(sig syscall.Signal) error {
	return g.Each(func(m *Machine) error { return m.end(sig) })
}

// Restart is Kill, then Start.
func (g Group) Restart() error { return errors.Join(g.Kill(), g.Start()) }

// Pause freezes the daemons, and waits for that. Their kernels still acknowledge TCP.
func (g Group) Pause() error {
	err := g.signal(syscall.SIGSTOP)
	for _, m := range g {
		m.awaitPause()
	}
	return err
}

// Resume undoes Pause.
func (g Group) Resume() error { return g.signal(syscall.SIGCONT) }

func (g Group) signal(sig syscall.Signal) error {
	for _, m := range g {
		m.signal(sig)
	}
	return nil
}

// Others is the rest of the rig.
func (g Group) Others() Group {
	if len(g) == 0 {
		return nil
	}
	return slices.DeleteFunc(g[0].rig.All(), func(m *Machine) bool { return slices.Contains(g, m) })
}

// CutTo silently drops what these machines send to those; the other direction still works.
func (g Group) CutTo(to Group) error {
	return g.onNetwork(func(r *Rig) error { return r.network.Drop(g.numbers(), to.numbers()) })
}

// Cut parts the group from the rest of the rig. Its machines still reach each other.
func (g Group) Cut() error { return errors.Join(g.CutTo(g.Others()), g.Others().CutTo(g)) }

// Slow sets each link's rate.
func (g Group) Slow(mbit float64) error {
	return g.onNetwork(func(r *Rig) error {
		return g.Each(func(m *Machine) error { return r.network.Shape(m.number, mbit) })
	})
}

// Choke is Slow for only what the machines receive, with a short queue.
func (g Group) Choke(mbit float64) error {
	return g.onNetwork(func(r *Rig) error {
		return g.Each(func(m *Machine) error { return r.network.Choke(m.number, mbit) })
	})
}

// Heal ends every cut from or to these machines, and gives their links their normal rates.
func (g Group) Heal() error {
	return g.onNetwork(func(r *Rig) error {
		return errors.Join(r.network.Rejoin(g.numbers()), g.Each(func(m *Machine) error { return r.network.Shape(m.number, m.mbit) }))
	})
}

func (g Group) onNetwork(act func(*Rig) error) error {
	switch {
	case len(g) == 0:
		return nil
	case g[0].rig.network == nil:
		return ErrLoopback
	}
	return act(g[0].rig)
}

func (g Group) numbers() (numbers []int) {
	for _, m := range g {
		numbers = append(numbers, m.number)
	}
	return numbers
}
