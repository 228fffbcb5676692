package origin

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"time"

	"swarmboot/internal/farm"
)

const maxLabel = 128 // bytes in a rack's name or a run's

// checkIn keeps a host in the roster, takes its pulses and sends it the roster, until either side stops.
func (o *Origin) checkIn(w http.ResponseWriter, r *http.Request) error {
	opened := time.Now()
	messages := farm.ReadMessages(r.Body, farm.MaxMessage)
	var hello farm.Hello
	if err := messages.Next(&hello); err != nil {
		return refused("unreadable check-in: %w", err)
	}
	if err := checkHost(hello.Self.Addr, hello.Self.Rack, hello.Run); err != nil {
		return err
	}
	if err := o.roster.Join(hello.Self); err != nil {
		return err
	}
	defer o.roster.Leave(hello.Self.Addr)

	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	var reader sync.WaitGroup
	reader.Go(func() {
		defer cancel()
		o.takePulses(hello, opened, messages)
	})
	// However the feed ends, the host is Down until it checks in again.
	_ = o.roster.Listen(ctx, func(line []byte) error { return send(w, line) })
	r.Body.Close()
	reader.Wait()
	return nil
}

func checkHost(addr string, labels ...string) error {
	if err := farm.CheckAddress(addr); err != nil {
		return refused("the host's address: %w", err)
	}
	for _, label := range labels {
		if err := CheckLabel(label); err != nil {
			return refused("%w", err)
		}
	}
	return nil
}

// CheckLabel reports whether an origin accepts a rack's name or a run's.
func CheckLabel(label string) error {
	if len(label) > maxLabel {
		return fmt.Errorf("the name %.40q is longer than %d bytes", label, maxLabel)
	}
	return nil
}

func (o *Origin) takePulses(hello farm.Hello, opened time.Time, messages farm.Messages) {
	for {
		var pulse farm.Pulse
		if messages.Next(&pulse) != nil {
			return
		}
		o.roster.SetReport(hello.Self.Addr, pulse.Report)
		// The holds go first: a host that forgets an image may have just started a VM on it.
		err := o.holds.Update(hello, opened, pulse)
		if err == nil {
			err = o.memories.Update(hello, opened, farm.Pulse{Holds: pulse.Remembered})
		}
		if err != nil {
			o.diskTrouble.Do(func() { o.log.Error("cannot record a host's holds", "host", hello.Self.Addr, "error", err) })
		}
	}
}

// send writes and flushes part of a long reply, and fails if the caller does not take it in time.
func send(w http.ResponseWriter, data []byte) error {
	control := http.NewResponseController(w)
	if err := control.SetWriteDeadline(time.Now().Add(stallTimeout)); err != nil {
		return err
	}
	if _, err := w.Write(data); err != nil {
		return err
	}
	if err := control.Flush(); err != nil {
		return err
	}
	return control.SetWriteDeadline(time.Time{})
}
