package origin

import (
	"context"
	"net"
	"net/http/httptrace"
	"testing"

	"swarmboot/internal/origin/originclient"
	"swarmboot/test/bubble"
	"swarmboot/test/slow"
)

func TestTheLogLeavesAConnectionOnWhichACallHadNoAnswer(t *testing.T) {
	slow.Test(t)
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 1)
		peer := originclient.NewPeer(r.origins[0].addr, r.ring)
		defer peer.Close()
		var used net.Conn
		traced := httptrace.WithClientTrace(context.Background(), &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) { used = info.Conn }})
		answered := func() bool { _, err := peer.Raft(traced, []byte(`{"from":{"format":3}}`)); return err == nil }
		eventually(t, "a call is answered", answered)
		stranded, calls := used, 0
		r.origins[0].gate.strand()
		eventually(t, "a call is answered again", func() bool {
			used = nil
			ok := answered()
			if used == stranded {
				calls++
			}
			return ok
		})
		if calls > 2 { // the second may meet it as it closes
			t.Errorf("%d calls were sent on the silent connection", calls)
		}
	})
}
