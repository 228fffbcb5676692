package history

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"runtime"
	"slices"
	"sync"
	"time"

	"swarmboot/internal/disk/nbd"
	"swarmboot/internal/image/piece"
	standin "swarmboot/internal/lab/guest"
	"swarmboot/internal/lab/synth"
	"swarmboot/internal/platform/retry"
	"swarmboot/test/history/check"
	"swarmboot/test/poll"
)

const (
	sectorSize = 512
	// writeMark starts every sector that a guest writes.
	writeMark = "a guest wrote me"
	// hotSectors is the size of the area where a guest's writes overlap each other.
	hotSectors = 512
	// overlayLimit is what a limited guest reaches in about a second.
	overlayLimit = 512 << 10
)

// guest is one VM. It sends its requests in rounds, all of a round at once.
type guest struct {
	host    *machine
	id      uint64
	image   synth.Source
	random  *rand.Rand
	readers int // requests in a round, beside two of any kind
	hot     int // the first hot sector
	written []check.Op
	disk    check.Disk

	vm              string
	uri, keptURI    string
	vhostUser       string // the same disk as uri
	mixed           bool   // its connections take turns at the two front ends
	dials           uint64
	kept, committed bool // which disk the requests go to
	connections     int  // at once
}

// line is one of a guest's connections.
type line struct {
	standin.Disk
	dialled time.Duration
	virtio  bool
}

type lines []line

func (all lines) close() {
	for _, l := range all {
		l.Close()
	}
}

// runGuests runs one VM after another in one of a host's slots.
func (m *machine) runGuests(ctx context.Context, slot int) {
	f, random := m.farm, m.farm.random(fmt.Sprint("guests ", m.Name, slot))
	for n := 0; ctx.Err() == nil; n++ {
		label, image := fmt.Sprintf("%s-%d-%d", m.Name, slot, n), f.pickImage(random)
		vm := label
		if slot == 0 { // nothing of a detached disk may show in the next one of its name
			vm = "reused"
		}
		limit := []int64{0, 0, 0, overlayLimit}[random.IntN(4)]
		if g := m.newGuest(image, vm, label, limit); g != nil {
			g.readers, g.connections = []int{2, 16}[slot%2], 1+random.IntN(3)
			g.mixed = limit == 0 // virtio does not tell a full disk from a broken one
			g.hot = g.random.IntN(g.disk.Sectors - 2*hotSectors)
			span := between(random, 2*time.Second, 8*time.Second)
			if random.IntN(8) == 0 { // long enough to outlive its image
				span *= 5
			}
			life, end := context.WithTimeout(ctx, span)
			g.run(life)
			end()
			g.leave()
		}
		m.detach(vm)
	}
}

// leave detaches the disk, and hands in its history.
func (g *guest) leave() {
	// A guest that could not reconnect has recorded that, and has no way to hang up. A plain detach may keep a resumed disk again.
	g.settle("detach", g.vm, fmt.Sprint("--force=", g.disk.Ops[len(g.disk.Ops)-1].Kind == check.Connect), fmt.Sprint("--discard=", g.keptURI != ""))
	f := g.host.farm
	f.locked(func() {
		f.record.Disks = append(f.record.Disks, &g.disk)
		g.host.limited = slices.DeleteFunc(g.host.limited, func(vm string) bool { return vm == g.vm })
	})
}

// newGuest returns nil if the attach failed. The label is unique in the run, unlike the VM's name.
func (m *machine) newGuest(image *image, vm, label string, limit int64) *guest {
	f := m.farm
	began := f.now()
	out, ok := m.attach(image, vm, "--overlay-limit", fmt.Sprint(limit, "B"))
	if !ok {
		return nil
	}
	if limit > 0 {
		f.locked(func() { m.limited = append(m.limited, vm) })
	}
	g := m.guestOf(image, vm, label)
	g.uri, g.vhostUser, g.disk.Limit, g.disk.Attached = out.URI, out.VhostUser, limit, check.Span{Start: began, End: f.now()}
	return g
}

func (m *machine) guestOf(image *image, vm, label string) *guest {
	return &guest{host: m, vm: vm, connections: 1, id: piece.Sum([]byte(label)).Key(), image: image.source, random: m.farm.random(label),
		disk: check.Disk{Host: m.Name, VM: label, Image: image.name, Sectors: int(image.source.Size() / sectorSize)}}
}

// readWhole runs one VM that reads every sector of the newest image.
func (m *machine) readWhole() error {
	const vm, sectorsAtOnce = "whole", 2048
	newest := m.farm.newest()
	defer m.detach(vm)
	g := m.newGuest(newest, vm, vm, 0)
	if g == nil {
		return fmt.Errorf("%s could not attach %s", m.Name, newest.name)
	}
	g.scan(context.Background(), g.disk.Sectors, 1, sectorsAtOnce)
	g.leave()
	return nil
}

// run connects again after each break, and now and then by choice, when it may first have its disk kept for a while.
// It begins each time by reading back the latest writes, and the last time it does nothing else.
func (g *guest) run(life context.Context) {
	think := time.Duration(g.readers+2) * 8 * time.Millisecond
	if runtime.NumCPU() < 8 {
		think *= 3
	}
	for {
		client := g.connect(g.uri)
		if client == nil {
			return
		}
		last := life.Err() != nil
		alive := g.readBack(client)
		for alive && g.random.IntN(60) > 0 && retry.Sleep(life, between(g.random, 0, 2*think)) {
			alive = g.round(client, g.plan())
		}
		if client.close(); last && alive {
			return
		}
		if g.random.IntN(4) == 0 {
			g.keepAndResume()
		}
	}
}

func (g *guest) readBack(client lines) (alive bool) {
	alive = g.round(client, []check.Op{{First: g.hot, Count: hotSectors}})
	for batch := range slices.Chunk(g.written[max(0, len(g.written)-64):], g.readers) {
		alive = alive && g.round(client, batch)
	}
	return alive
}

// keepAndResume keeps the disk, puts it through a job's usual commands, and looks at it before going on.
func (g *guest) keepAndResume() {
	g.keptURI, g.kept = g.settle("detach", g.vm, "--keep"), true
	g.settle("detach", g.vm)
	if _, err := g.host.Attach(context.Background(), g.disk.Image, g.vm); err == nil {
		g.host.farm.t.Errorf("a plain attach got the kept disk of %s", g.disk.VM)
	}
	if client := g.connect(g.keptURI); client != nil {
		_ = g.round(client, []check.Op{{Kind: check.Write, First: g.hot, Count: 1}}) && g.readBack(client)
		client.close()
	}
	switch g.random.IntN(4) {
	case 0:
		g.commitAndCompare()
	case 1:
		g.commitAndFail()
	}
	g.settle("attach", g.disk.Image, "--vm", g.vm, "--resume")
	g.kept = false
}

// commitAndCompare makes an image of the kept disk, and reads that as if it were the disk.
func (g *guest) commitAndCompare() {
	f, name := g.host.farm, fmt.Sprint("of-", g.disk.VM, "-", len(g.disk.Ops))
	defer f.removals.Go(func() { persist(func() int { return f.remove(name) }) }) // or a soak's stores would grow
	commit := func(signalled bool) (result, int) {
		return f.command(check.Command{Verb: "commit", Name: name, Content: name, Host: g.host.Name, Signalled: signalled}, nil,
			f.toOrigins("--to", g.vm, "--name", name, "--data", g.host.Data, "--allow-incomplete")...) // its guest may have met a fault
	}
	image, exit := commit(g.random.IntN(3) == 0)
	if image.unknown() && !(poll.Wait{Limit: timeout(), Every: 200 * time.Millisecond}).Holds(func() bool { image, exit = commit(false); return exit == 0 }) {
		f.t.Errorf("no repeat settled the commit of %s: %s", name, image.failure)
	}
	if exit != 0 {
		return
	}
	f.learnPieces(image.Digest, image.Size) // only now are the guest's writes no longer private
	defer g.settle("detach", name, "--force")
	out, exit := f.command(check.Command{Verb: "attach", Name: name, Host: g.host.Name}, nil, name, "--vm", name, "--data", g.host.Data)
	if exit != 0 {
		if exit != exitRetry && !check.BlamesRoom(out.failure) {
			f.t.Errorf("%s was committed, and could not be attached at %v: %s", name, f.now(), out.failure)
		}
		return
	}
	client := g.connect(out.URI)
	defer client.close()
	g.committed = true
	_ = client != nil && g.readBack(client) && g.round(client, g.randomReads(g.readers))
	g.committed = false
}

// settle repeats a command that needs the disk to be unused, and returns its output. A node that missed
// the guest's hanging up takes it for idle, since this process lives on, so it hangs up again between tries.
func (g *guest) settle(args ...string) string {
	ctx, cancel := context.WithTimeout(context.Background(), timeout())
	defer cancel()
	for {
		out, err := g.host.Run(ctx, args...)
		if err == nil {
			return out
		}
		if exit, ok := errors.AsType[*exec.ExitError](err); !ok || exit.ExitCode() != 75 || !retry.Sleep(ctx, 100*time.Millisecond) {
			g.host.farm.t.Errorf("%s at %v: %v", g.disk.VM, g.host.farm.now(), err)
			return ""
		}
		for _, uri := range []string{g.uri, g.keptURI} {
			if client, err := nbd.Dial(ctx, uri); err == nil {
				client.Close()
			}
		}
	}
}

// connect returns nil if it gave up.
func (g *guest) connect(uri string) (all lines) {
	f := g.host.farm
	ctx, cancel := context.WithTimeout(context.Background(), timeout())
	defer cancel()
	for start := f.now(); len(all) < g.connections; {
		dialled, address := f.now(), g.nextAddress(uri)
		if client, err := dialDisk(ctx, address); err == nil {
			all = append(all, line{client, dialled, address != uri})
		} else if !retry.Sleep(ctx, 20*time.Millisecond) {
			g.disk.Ops = append(g.disk.Ops, check.Op{Kind: check.Connect, Span: check.Span{Start: start, End: f.now()}, Error: err.Error()})
			all.close()
			return nil
		}
	}
	return all
}

func (g *guest) nextAddress(uri string) string {
	g.dials++
	if g.mixed && uri == g.uri && (g.id+g.dials)%2 == 0 {
		return g.vhostUser
	}
	return uri
}

func (g *guest) randomReads(count int) []check.Op {
	ops := make([]check.Op, count)
	for i := range ops {
		op := check.Op{Count: 1 + g.random.IntN(1<<g.random.IntN(9))}
		if op.First = g.random.IntN(g.disk.Sectors - op.Count); g.random.IntN(4) == 0 {
			op.First = g.hot + g.random.IntN(hotSectors)
		}
		ops[i] = op
	}
	return ops
}

func (g *guest) plan() []check.Op {
	ops := g.randomReads(g.readers + 2)
	for i := range 2 {
		op := &ops[i]
		op.Kind = []check.OpKind{check.Read, check.Write, check.Write, check.Write, check.Write, check.Write, check.Zero, check.Flush}[g.random.IntN(8)]
		op.FUA = op.Kind == check.Write && g.random.IntN(5) == 0
		if op.Kind == check.Write || op.Kind == check.Zero {
			g.written = append(g.written, check.Op{First: op.First, Count: op.Count})
		}
	}
	return ops
}

// round spreads requests over the connections, and reports whether all survived. It breaks those that hang.
func (g *guest) round(client lines, ops []check.Op) bool {
	defer time.AfterFunc(2*timeout(), client.close).Stop()
	first := len(g.disk.Ops)
	g.disk.Ops = append(g.disk.Ops, ops...)
	var all sync.WaitGroup
	for i := range ops {
		op := &g.disk.Ops[first+i]
		op.Kept, op.Committed, op.Connection = g.kept, g.committed, g.random.IntN(len(client))
		all.Go(func() { g.send(client[op.Connection], first+i) })
	}
	all.Wait()
	return !slices.ContainsFunc(g.disk.Ops[first:], func(op check.Op) bool { return op.Broken })
}

func (g *guest) send(client line, number int) {
	f, op := g.host.farm, &g.disk.Ops[number]
	data, off := make([]byte, op.Count*sectorSize), int64(op.First)*sectorSize
	if op.Kind == check.Write {
		for i := range op.Count {
			fillSector(data[i*sectorSize:], g.id, number, op.First+i)
		}
	}
	var err error
	op.Dialled, op.Virtio, op.Start = client.dialled, client.virtio, f.now()
	switch op.Kind {
	case check.Write:
		write := client.WriteAt
		if op.FUA {
			write = client.WriteDurablyAt
		}
		err = write(data, off)
	case check.Zero:
		err = client.Zero(off, int64(len(data)))
	case check.Flush:
		err = client.Flush()
	default:
		err = client.ReadAt(data, off)
	}
	op.End = f.now()
	switch {
	case err != nil:
		op.Error, op.Broken, op.Full = err.Error(), !standin.Refused(err), errors.Is(err, nbd.ENOSPC)
	case op.Kind == check.Read:
		op.Got = g.describe(data, op.First)
	case op.Kind == check.Write && synth.Mix(g.id+uint64(number))%8 == 0: // not every eighth request, since writes have fixed places in a round
		g.host.notePrivate(piece.Sum(data), piece.Sum(piece.Raw.Encode(nil, data)), piece.Sum(piece.Zstd.Encode(nil, data)))
	}
}

// fillSector makes bytes that say who wrote them, in which write, and where.
func fillSector(sector []byte, guest uint64, write, place int) {
	sector = append(sector[:0], writeMark...)
	sector = binary.LittleEndian.AppendUint64(sector, guest)
	sector = binary.LittleEndian.AppendUint64(sector, uint64(write))
	for x := guest ^ uint64(write)<<32 ^ uint64(place); len(sector) < sectorSize; {
		x = synth.Mix(x + 1)
		sector = binary.LittleEndian.AppendUint64(sector, x)
	}
}

// describe says what each sector equals, comparing every byte. It does not judge.
func (g *guest) describe(data []byte, first int) (runs []check.Run) {
	image := make([]byte, len(data))
	_, _ = g.image.ReadAt(image, int64(first)*sectorSize) // a generated image fails only past its end
	var zeros, written [sectorSize]byte
	for i := range len(data) / sectorSize {
		sector := data[i*sectorSize:][:sectorSize]
		c := check.Content{Image: bytes.Equal(sector, image[i*sectorSize:][:sectorSize]), Zeros: bytes.Equal(sector, zeros[:])}
		if header, ok := bytes.CutPrefix(sector, []byte(writeMark)); ok {
			c.Foreign, c.Write = binary.LittleEndian.Uint64(header) != g.id, int(binary.LittleEndian.Uint64(header[8:]))
			fillSector(written[:], g.id, c.Write, first+i)
			c.Written = bytes.Equal(sector, written[:])
		}
		if n := len(runs); n == 0 || runs[n-1].Content != c {
			runs = append(runs, check.Run{Content: c})
		}
		runs[len(runs)-1].Count++
	}
	return runs
}
