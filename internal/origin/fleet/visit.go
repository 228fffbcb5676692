package fleet

import (
	"context"
	"encoding/json"
	"net"
	"net/http"
	"sync"
	"sync/atomic"

	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/origin/serve"
)

// A visit is one check-in.
type visit struct {
	originapi.Hello
	number   uint64 // higher for a later visit
	from     string // the IP address that it came from
	stranger bool   // another host listens at its address; set before the welcome, under visits.mu
	end      func()
	ended    <-chan struct{}
	welcomed chan struct{} // closed once the host has been sent its first line

	asks    atomic.Uint64
	waiting sync.Map // by number, the channel for each ask's reply

	sending sync.Mutex
	out     http.ResponseWriter // nil once the handler may have returned
}

func (v *visit) send(line ...[]byte) error {
	v.sending.Lock()
	defer v.sending.Unlock()
	if v.out == nil {
		return net.ErrClosed
	}
	return serve.Send(v.out, line...)
}

func (v *visit) hangUp() {
	v.sending.Lock()
	defer v.sending.Unlock()
	v.out = nil
}

// ask returns the host's reply, or nil if ctx or the visit ends first.
func (v *visit) ask(ctx context.Context, ask originapi.Ask) *originapi.Reply {
	ask.Number = v.asks.Add(1)
	replies := make(chan *originapi.Reply, 1)
	v.waiting.Store(ask.Number, replies)
	defer v.waiting.Delete(ask.Number)
	line, _ := json.Marshal(originapi.Update{Ask: &ask}) // it has only strings and numbers
	go func() {                                          // a host that reads nothing can block this for longer than ctx
		select {
		case <-v.welcomed:
			_ = v.send(line, []byte("\n")) // a failure ends the visit
		case <-v.ended:
		}
	}()
	select {
	case reply := <-replies:
		return reply
	case <-ctx.Done():
	case <-v.ended:
	}
	return nil
}

func (v *visit) take(reply *originapi.Reply) {
	if replies, awaited := v.waiting.LoadAndDelete(reply.Number); awaited {
		replies.(chan *originapi.Reply) <- reply
	}
}
