package ingest

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/platform/gate"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/platform/retry"
	"swarmboot/internal/swarm/grid"
	"swarmboot/internal/swarm/link"
)

const (
	vouchPause = 100 * time.Millisecond
	// leastVouched pieces are about half a gigabyte. The origins read fewer as quickly as the hosts can be asked.
	leastVouched = 16384
)

// A voucher is a host whose readings a Proof hears.
type voucher struct {
	conn  *tls.Conn
	heard *io.PipeWriter
}

// askHosts has the hosts read their shares of what a release's rereading has left, for as long as they have much of it.
func (u *Uploads) askHosts(lease *publish) {
	var vouchers sync.Map
	for round := uint64(0); retry.Sleep(lease.ctx, vouchPause); {
		names := lease.Proof.Unread()
		if len(names) < leastVouched {
			continue
		}
		hosts := u.config.Hosts()
		all, rows := grid.New(hosts), []grid.View(nil)
		for _, host := range hosts {
			if view := all.View(host.Addr); view.Position() == 0 {
				rows = append(rows, view)
			}
		}
		if len(rows) == 0 {
			return
		}
		dealt := map[string][]piece.Name{}
		for _, name := range names {
			row := rows[(uint64(binary.BigEndian.Uint32(name[8:]))+round)%uint64(len(rows))]
			addr := row.Row()[row.Delegate(name.Key())].Addr
			dealt[addr] = append(dealt[addr], name)
		}
		var asking sync.WaitGroup
		var vouched atomic.Int64
		for addr, names := range dealt {
			asking.Go(func() { vouched.Add(u.askHost(lease, &vouchers, addr, names)) })
		}
		asking.Wait()
		u.config.Log.Info("hosts have read pieces", "asked", len(names), "vouched", vouched.Load(), "hosts", len(dealt))
		if round++; vouched.Load() < int64(len(names)/4) {
			return
		}
	}
}

func (u *Uploads) askHost(lease *publish, vouchers *sync.Map, addr string, names []piece.Name) (vouched int64) {
	known, _ := vouchers.Load(addr)
	v, _ := known.(*voucher)
	if v == nil {
		config, err := u.config.Keys.Client(keys.Origin, keys.Node)
		if err != nil {
			return 0
		}
		raw, err := gate.Dial(lease.ctx, addr)
		if err != nil {
			return 0
		}
		config.NextProtos = []string{link.VouchProtocol}
		stream, heard := io.Pipe()
		v = &voucher{tls.Client(raw, config), heard}
		vouchers.Store(addr, v)
		context.AfterFunc(lease.ctx, func() { raw.Close(); heard.Close() })
		u.config.Tasks.Go(func() { stream.CloseWithError(lease.Proof.Hear(stream)) })
	}
	for some := range slices.Chunk(names, link.MaxVouched) {
		question := binary.BigEndian.AppendUint32(nil, uint32(len(some)))
		for _, name := range some {
			question = append(question, name[:]...)
		}
		_ = v.conn.SetDeadline(time.Now().Add(2 * time.Second))
		var size uint32
		if _, err := v.conn.Write(question); err != nil || binary.Read(v.conn, binary.BigEndian, &size) != nil {
			v.heard.Close()
			return 0
		} else if _, err := io.CopyN(v.heard, v.conn, int64(size)); err != nil {
			v.heard.Close()
			return 0
		}
		vouched += int64(size / 16)
	}
	return vouched
}
