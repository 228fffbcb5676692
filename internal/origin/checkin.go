package origin

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/swarm/grid"
)

const (
	maxLabel = 128 // bytes in a rack's name or a run's
	// sendChunk keeps HTTP/2 frames small, since a connection keeps a buffer as large as its largest frame for life.
	sendChunk = 4 << 10
)

// checkIn keeps a host in the roster, takes its pulses and sends it the roster, until either side stops.
func (o *Origin) checkIn(w http.ResponseWriter, r *http.Request) error {
	messages := originapi.ReadMessages(r.Body, originapi.MaxMessage)
	var hello originapi.Hello
	if err := messages.Next(&hello); err != nil {
		return refused("unreadable check-in: %w", err)
	}
	if err := errors.Join(checkHost(hello.Self.Addr, hello.Self.Site, hello.Self.Rack, hello.Run),
		checkStates(hello.Self.Drain, hello.Self.Stock), checkCaller(hello.Caller)); err != nil {
		return err
	}
	if err := o.greet(r.Context(), hello); err != nil {
		return err
	}
	if err := o.arrive(hello.Caller); err != nil {
		o.log.Warn("a host's data folder is a copy, or lacks its secret, so it takes a new ID", "addr", hello.Self.Addr, "id", hello.Caller.ID)
		return err
	}
	o.show(hello.Caller.Receipt)
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	v := &visit{Hello: hello, end: cancel, ended: ctx.Done(), welcomed: make(chan struct{}), out: w}
	defer v.hangUp()
	defer o.visits.finish(v) // last, so that a host counts as down only once its departure is among the news
	defer o.catalog.Leave(hello.Caller.ID, 0)
	v.from, _, _ = net.SplitHostPort(r.RemoteAddr)
	clash, err := o.visits.begin(v)
	if err != nil {
		return err
	}
	if clash {
		o.settleClash(ctx, v)
	}
	if !v.stranger {
		if err := o.roster.Join(hello); err != nil {
			return err
		}
		defer o.unlistIfLeft(hello.Caller.ID)
		defer o.roster.Leave(hello.Self.Addr)
	}
	if err := v.send(o.welcome(v, clash)); err != nil {
		return err
	}
	close(v.welcomed)

	var reader sync.WaitGroup
	reader.Go(func() {
		defer cancel()
		o.takePulses(v, messages)
	})
	// However the feed ends, the host is Down until it checks in again.
	_ = o.roster.Listen(ctx, hello, v.send)
	cancel()
	r.Body.Close()
	reader.Wait()
	return nil
}

// greet turns away a host of another farm, unless this farm is all that the host has: it has as many origins as the host names,
// and a majority. The host then moves here.
func (o *Origin) greet(ctx context.Context, hello originapi.Hello) error {
	err := o.checkFarm(hello.Caller)
	if err != nil && o.catalog.Summary().Origins >= len(hello.Origins) && o.confirm(ctx) == nil {
		return nil
	}
	return err
}

func (o *Origin) checkFarm(caller catalog.Caller) error {
	if own := o.catalog.Farm(); own.Excludes(caller.Farm) {
		return fmt.Errorf("it is %w (%q) than this host (%q), which moves to a new farm only once every origin in its --origins has joined that",
			catalog.ErrOtherFarm, own, caller.Farm)
	}
	return nil
}

// welcome returns the first line for a host.
func (o *Origin) welcome(v *visit, clash bool) []byte {
	welcome := originapi.Welcome{Version: o.catalog.Host(v.Caller.ID).Version, Receipt: o.receipt(), Clash: clash, Origins: o.catalog.Summary().Origins}
	for _, name := range v.Knows {
		if _, err := o.catalog.Image(name); errors.Is(err, originapi.ErrRemoved) {
			welcome.Removed = append(welcome.Removed, name)
		}
	}
	v.Knows = nil // The visit lasts, and has no more use for these hundreds of names.
	if clash {
		o.log.Warn("two hosts have one address: give each its own with --advertise", "addr", v.Self.Addr, "from", v.from)
	}
	line, _ := json.Marshal(welcome) // it has only strings and numbers
	return append(line, '\n')
}

func checkCaller(c catalog.Caller) error {
	if c.ID == "" {
		return refused("the host has no ID")
	}
	return checkHost(c.Addr, c.ID)
}

func checkHost(addr string, labels ...string) error {
	if err := originapi.CheckAddress(addr); err != nil {
		return refused("the host's address: %w", err)
	}
	for _, label := range labels {
		if err := CheckLabel(label); err != nil {
			return refused("%w", err)
		}
	}
	return nil
}

// checkStates bounds the texts that a report adds to the roster, which every host receives and saves.
func checkStates(drain grid.Drain, stock grid.Stock) error {
	return errors.Join(CheckLabel(string(drain)), CheckLabel(string(stock)))
}

// CheckLabel reports whether an origin accepts a rack's name or a run's.
func CheckLabel(label string) error {
	if len(label) > maxLabel {
		return fmt.Errorf("the name %.40q is longer than %d bytes", label, maxLabel)
	}
	return nil
}

func (o *Origin) takePulses(v *visit, messages originapi.Messages) {
	for {
		var pulse originapi.Pulse
		if messages.Next(&pulse) != nil {
			return
		}
		if pulse.Statement != nil {
			caller := v.Caller
			caller.Statement = *pulse.Statement
			if o.catalog.Restate(caller) != nil {
				return // its next check-in hears why
			}
		}
		if pulse.Report != nil && !v.stranger {
			if checkStates(pulse.Report.Drain, pulse.Report.Stock) != nil {
				return // likewise
			}
			o.roster.SetReport(v.Self.Addr, v.number, *pulse.Report)
		}
		if pulse.Reply != nil {
			v.take(pulse.Reply)
		}
	}
}

// send writes and flushes part of a long reply, and fails if the caller does not take it in time.
func send(w http.ResponseWriter, parts ...[]byte) error {
	control := http.NewResponseController(w)
	if err := control.SetWriteDeadline(time.Now().Add(stallTimeout)); err != nil {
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
