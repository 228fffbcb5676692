package snapshot

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"strings"
	"time"
)

// A clone's hardware clock is right, since QEMU reckons it from the host's. But a kernel reads that only when it boots or wakes,
// so something in the guest must set the system's clock. journal/snapshots.md has the other ways that were weighed.

// agentSocket returns the path on which the user's own -chardev for the agent listens, or "".
func (g *guest) agentSocket() string {
	own := g.options.ownAgent()
	if own["backend"] != "socket" || own["path"] == "" || own["server"] != "on" && own["server"] != "true" {
		return ""
	}
	return g.resolve(own["path"])
}

// hasAgent reports whether the guest has its agent's port open, and that port can be reached.
func (g *guest) hasAgent() (bool, error) {
	label := prefix + "agent"
	if own := g.options.ownAgent(); own != nil && g.agentSocket() == "" {
		return false, nil
	} else if own != nil {
		label = own["id"]
	}
	var chardevs []struct {
		Label string
		Open  bool `json:"frontend-open"`
	}
	err := g.monitor.call("query-chardev", nil, &chardevs)
	for _, c := range chardevs {
		if c.Label == label {
			return c.Open, nil
		}
	}
	return false, err
}

// setClock has the guest agent set the time, as soon as the guest runs.
func (g *guest) setClock(ctx context.Context) error {
	if _, err := g.monitor.await(func(e message) bool { return e.Event == "RESUME" }); err != nil {
		return err
	}
	conn := g.agent
	if g.options.ownAgent() != nil {
		own, err := new(net.Dialer).DialContext(ctx, "unix", g.agentSocket())
		if err != nil {
			return err
		}
		defer own.Close()
		defer context.AfterFunc(ctx, func() { own.Close() })()
		conn = own
	}
	// The first exchange clears what an earlier client left unfinished, and takes the page faults that would make the time late.
	id, replies := rand.Int32(), bufio.NewScanner(conn)
	if _, err := fmt.Fprintf(conn, "\xff"+`{"execute":"guest-sync","arguments":{"id":%d}}`+"\n", id); err != nil {
		return errEnded
	}
	for !strings.Contains(replies.Text(), fmt.Sprint(id)) {
		if !replies.Scan() {
			return errEnded
		}
	}
	if _, err := fmt.Fprintf(conn, `{"execute":"guest-set-time","arguments":{"time":%d}}`+"\n", time.Now().UnixNano()); err != nil || !replies.Scan() {
		return errEnded
	}
	var reply message
	if err := json.Unmarshal(replies.Bytes(), &reply); err != nil {
		return err
	} else if reply.Error != nil && !strings.Contains(reply.Error.Desc, "hwclock") { // The agent sets the system's clock first.
		return errors.New("the guest agent says: " + reply.Error.Desc)
	}
	return nil
}
