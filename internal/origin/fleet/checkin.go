package fleet

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"sync"

	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/origin/serve"
	"swarmboot/internal/swarm/further"
	"swarmboot/internal/swarm/grid"
)

// CheckIn keeps a host in the roster, takes its pulses and sends it the roster, until either side stops.
func (f *Fleet) CheckIn(w http.ResponseWriter, r *http.Request) error {
	messages := originapi.ReadMessages(r.Body, originapi.MaxMessage)
	var hello originapi.Hello
	if err := messages.Next(&hello); err != nil {
		return serve.Refused("unreadable check-in: %w", err)
	}
	if err := errors.Join(checkHost(hello.Self.Addr, hello.Self.Site, hello.Self.Rack, hello.Run),
		checkStates(hello.Self.Drain, hello.Self.Stock), CheckCaller(hello.Caller)); err != nil {
		return err
	}
	if err := further.Check(hello.Self.Also); err != nil {
		return serve.Refused("the host's further addresses: %w", err)
	}
	if err := f.greet(r.Context(), hello); err != nil {
		return err
	}
	lastAddr := f.config.Catalog.Host(hello.Caller.ID).Addr
	if err := f.Arrive(hello.Caller); err != nil {
		f.config.Log.Warn("a host's data folder is a copy, or lacks its secret, so it takes a new ID", "addr", hello.Self.Addr, "id", hello.Caller.ID)
		return err
	}
	f.config.Member.Show(hello.Caller.Receipt)
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	v := &visit{Hello: hello, end: cancel, ended: ctx.Done(), welcomed: make(chan struct{}), out: w}
	defer v.hangUp()
	defer f.visits.finish(v) // last, so that a host counts as down only once its departure is among the news
	defer f.config.Catalog.Leave(hello.Caller.ID, 0)
	v.from, _, _ = net.SplitHostPort(r.RemoteAddr)
	clash, err := f.visits.begin(v)
	if err != nil {
		return err
	}
	if clash {
		f.settleClash(ctx, v)
	}
	if !v.stranger {
		if err := f.config.Roster.Join(hello); err != nil {
			return err
		}
		f.unlistIfMoved(hello.Caller.ID, lastAddr)
		defer f.unlistIfMoved(hello.Caller.ID, hello.Self.Addr)
		defer f.unlistIfLeft(hello.Caller.ID)
		defer func() { f.config.Roster.Leave(hello.Self.Addr, serve.LastHeard(ctx)) }()
	}
	if err := v.send(f.welcome(v, clash)); err != nil {
		return err
	}
	close(v.welcomed)
	f.followMove(v)

	var reader sync.WaitGroup
	reader.Go(func() {
		defer cancel()
		f.takePulses(v, messages)
	})
	// However the feed ends, the host is Down until it checks in again.
	_ = f.config.Roster.Listen(ctx, hello, v.send)
	cancel()
	r.Body.Close()
	reader.Wait()
	return nil
}

// greet turns away a host of another farm, unless this farm is all that the host has: it has as many origins as the host names,
// and a majority. The host then moves here.
func (f *Fleet) greet(ctx context.Context, hello originapi.Hello) error {
	err := f.CheckFarm(hello.Caller)
	if err != nil && f.config.Catalog.Summary().Origins >= len(hello.Origins) && f.config.Member.Confirm(ctx) == nil {
		return nil
	}
	return err
}

// CheckFarm fails if a host is of another farm.
func (f *Fleet) CheckFarm(caller catalog.Caller) error {
	if own := f.config.Catalog.Farm(); own.Excludes(caller.Farm) {
		return fmt.Errorf("it is %w (%q) than this host (%q), which moves to a new farm only once every origin in its --origins has joined that",
			catalog.ErrOtherFarm, own, caller.Farm)
	}
	return nil
}

// welcome returns the first line for a host.
func (f *Fleet) welcome(v *visit, clash bool) []byte {
	welcome := originapi.Welcome{
		Version: f.config.Catalog.Host(v.Caller.ID).Version, Receipt: f.config.Member.Receipt(),
		Clash: clash, Origins: f.config.Catalog.Summary().Origins,
	}
	for _, name := range v.Knows {
		if _, err := f.config.Catalog.Image(name); errors.Is(err, originapi.ErrRemoved) {
			welcome.Removed = append(welcome.Removed, name)
		}
	}
	v.Knows = nil // The visit lasts, and has no more use for these hundreds of names.
	if clash {
		f.config.Log.Warn("two hosts have one address: give each its own with --advertise", "addr", v.Self.Addr, "from", v.from)
	}
	line, _ := json.Marshal(welcome) // it has only strings and numbers
	return append(line, '\n')
}

// CheckCaller refuses a host whose ID or address is malformed.
func CheckCaller(c catalog.Caller) error {
	if c.ID == "" {
		return serve.Refused("the host has no ID")
	}
	return checkHost(c.Addr, c.ID)
}

func checkHost(addr string, labels ...string) error {
	if err := originapi.CheckAddress(addr); err != nil {
		return serve.Refused("the host's address: %w", err)
	}
	for _, label := range labels {
		if err := serve.CheckLabel(label); err != nil {
			return serve.Refused("%w", err)
		}
	}
	return nil
}

// checkStates bounds the texts that a report adds to the roster, which every host receives and saves.
func checkStates(drain grid.Drain, stock grid.Stock) error {
	return errors.Join(serve.CheckLabel(string(drain)), serve.CheckLabel(string(stock)))
}

func (f *Fleet) takePulses(v *visit, messages originapi.Messages) {
	for {
		var pulse originapi.Pulse
		if messages.Next(&pulse) != nil {
			return
		}
		if pulse.Statement != nil {
			caller := v.Caller
			caller.Statement = *pulse.Statement
			if f.config.Catalog.Restate(caller) != nil {
				return // its next check-in hears why
			}
		}
		if pulse.Report != nil && !v.stranger {
			if checkStates(pulse.Report.Drain, pulse.Report.Stock) != nil {
				return // likewise
			}
			f.config.Roster.SetReport(v.Self.Addr, v.number, *pulse.Report)
		}
		if pulse.Reply != nil {
			v.take(pulse.Reply)
		}
	}
}
