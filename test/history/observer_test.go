package history

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/platform/retry"
	"swarmboot/internal/swarm/link"
	"swarmboot/internal/swarm/wire"
	"swarmboot/test/history/check"
)

// sweepStep is how many advertised pieces are asked for at a time, in order, of a host whose cache was
// tampered with. Other hosts' advertisements are only sampled.
const sweepStep = 32

// observe is a peer that subscribes to a host's advertisements, and asks it both for what it
// advertised and for its guests' writes. It dials from the host's own network, so no cut hides anything.
func (m *machine) observe(ctx context.Context, namespace string) (err error) {
	ring, err := keys.Load(m.farm.rig.Key)
	if err != nil {
		return err
	}
	config, err := ring.Client(keys.Node, keys.Node)
	if err != nil {
		return err
	}
	if namespace != "" {
		// The thread must outlive this goroutine, or the daemons that it once started would die with it.
		runtime.LockOSThread()
		home, err := os.Open("/proc/thread-self/ns/net")
		if err != nil {
			return err
		}
		defer func() {
			if enter(home) == nil {
				runtime.UnlockOSThread()
			}
		}()
		there, err := os.Open(namespace)
		if err = errors.Join(err, enter(there)); err != nil {
			return err
		}
	}
	for random := m.farm.random("observer " + m.Name); retry.Sleep(ctx, 20*time.Millisecond); {
		m.observeLife(ctx, ring, config, random)
	}
	return nil
}

func enter(namespace *os.File) error {
	defer namespace.Close()
	return unix.Setns(int(namespace.Fd()), unix.CLONE_NEWNET)
}

// namespace is the file of a machine's network, or "" on loopback.
func (m *machine) namespace() (string, error) {
	for _, arg := range m.Command(context.Background()).Args {
		if path, ok := strings.CutPrefix(arg, "--net="); ok {
			return path, nil
		}
	}
	if m.farm.network {
		return "", errors.New("cannot tell a machine's namespace from its command")
	}
	return "", nil
}

// observeLife keeps one link until it breaks.
func (m *machine) observeLife(ctx context.Context, ring *keys.Ring, config *tls.Config, random *rand.Rand) {
	f, caller := m.farm, link.NewCaller()
	ctx, hangUp := context.WithCancel(ctx)
	var life *check.Life
	var stall *stallWatch
	f.locked(func() { life, stall = m.life, m.stall })
	open := map[piece.Name]bool{} // requests, and whether each was advertised; guarded by f.mu
	var unexplained []int         // of life.Answers: the newest refusals of advertised pieces; likewise
	again := map[uint64]bool{}    // the requests that repeat one which met a stall; likewise
	ask := func(name piece.Name, advertised bool) {
		if _, asked := open[name]; !asked {
			open[name] = advertised
			caller.Send(&wire.Message{Kind: wire.Ask, Name: name, Mode: wire.Held, Urgency: piece.Idle})
		}
	}
	askFor := func(advertised uint64) {
		if name, ok := f.names[advertised]; ok {
			ask(name, true)
		}
	}
	var asking sync.WaitGroup
	asking.Go(func() {
		for retry.Sleep(ctx, time.Second) {
			m.lookForStall(ctx, stall)
		}
	})
	asking.Go(func() {
		swept := 0 // of life.Adverts
		for retry.Sleep(ctx, 100*time.Millisecond) {
			var refused []int
			if f.locked(func() { refused, unexplained = unexplained, nil }); len(refused) > 0 {
				m.lookForStall(ctx, stall)
			}
			f.locked(func() {
				if stall.ticksLeft > 0 {
					stall.ticksLeft--
					for _, i := range refused {
						a := &life.Answers[i]
						a.Stalled, again[a.Key] = true, true
						askFor(a.Key)
					}
				}
				for _, name := range m.private {
					ask(name, false)
				}
				if m.private = nil; len(life.Adverts) > 0 {
					askFor(life.Adverts[random.IntN(len(life.Adverts))])
				}
				for end := min(swept+sweepStep, len(life.Adverts)); life.Tainted && swept < end; swept++ {
					askFor(life.Adverts[swept])
				}
			})
		}
	})
	caller.Send(&wire.Message{Kind: wire.Subscribe})
	stale := false
	_ = caller.Run(ctx, "observer:1", m.Addr, ring, config, func(message *wire.Message) { // links break all the time
		f.locked(func() {
			if stale = stale || message.Kind == wire.Hello && m.life != life; stale {
				hangUp() // it cannot tell which process answered
				return
			}
			if message.Kind == wire.Refuse && open[message.Name] {
				unexplained = append(unexplained, len(life.Answers))
			}
			m.heard(life, open, again, message)
		})
	})
	hangUp()
	asking.Wait()
}

func (m *machine) heard(life *check.Life, open map[piece.Name]bool, again map[uint64]bool, message *wire.Message) {
	answer := check.Answer{Key: message.Name.Key(), Advertised: open[message.Name], Refused: message.Kind == wire.Refuse}
	switch message.Kind {
	case wire.Have:
		life.Adverts = append(life.Adverts, message.Keys...)
		select {
		case m.advertised <- struct{}{}:
		default:
		}
		return
	case wire.Piece:
		plain, _ := piece.Decode(nil, message.Data) // what does not decode is searched as it is
		answer.Wrong = piece.Sum(message.Data) != message.Name
		answer.Private = bytes.Contains(slices.Concat(plain, message.Data), []byte(writeMark))
	case wire.Refuse:
	default:
		return
	}
	answer.Again = again[answer.Key]
	delete(open, message.Name)
	delete(again, answer.Key)
	life.Answers = append(life.Answers, answer)
}

// notePrivate has the observer look out for names that must never be served.
func (m *machine) notePrivate(names ...piece.Name) {
	m.farm.locked(func() {
		m.private = append(m.private, names...)
		for _, name := range names {
			m.farm.record.Private = append(m.farm.record.Private, name.Key())
		}
	})
}
