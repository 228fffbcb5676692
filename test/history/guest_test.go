package history

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"time"

	"swarmboot/internal/lab/synth"
	"swarmboot/internal/nbd"
	"swarmboot/internal/piece"
	"swarmboot/internal/retry"
	"swarmboot/test/history/check"
)

const (
	sectorSize = 512
	// writeMark starts every sector that a guest writes.
	writeMark = "a guest wrote me"
	// hotSectors is the size of the area where a guest's writes overlap each other.
	hotSectors = 512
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
	dialled time.Duration
	disk    check.Disk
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
		if g, uri := m.newGuest(image, vm, label); g != nil {
			g.readers = []int{2, 16}[slot%2]
			g.hot = g.random.IntN(g.disk.Sectors - 2*hotSectors)
			span := between(random, 2*time.Second, 8*time.Second)
			if random.IntN(8) == 0 { // long enough to outlive its image
				span *= 5
			}
			life, end := context.WithTimeout(ctx, span)
			g.run(life, uri)
			end()
			f.locked(func() { f.record.Disks = append(f.record.Disks, &g.disk) })
		}
		m.detach(vm)
	}
}

// newGuest returns nil if the attach failed. The label is unique in the run, unlike the VM's name.
func (m *machine) newGuest(image *image, vm, label string) (g *guest, uri string) {
	f := m.farm
	began := f.now()
	uri, ok := m.attach(image, vm)
	if !ok {
		return nil, ""
	}
	return &guest{host: m, id: piece.Sum([]byte(label)).Key(), image: image.source, random: f.random(label), disk: check.Disk{
		Host: m.Name, VM: label, Image: image.name, Attached: check.Span{Start: began, End: f.now()}, Sectors: int(image.source.Size() / sectorSize),
	}}, uri
}

// readWhole runs one VM that reads every sector of the newest image.
func (m *machine) readWhole() error {
	const vm, sectorsAtOnce = "whole", 2048
	f := m.farm
	var newest *image
	f.locked(func() { newest = f.images[len(f.images)-1] })
	defer m.detach(vm)
	g, uri := m.newGuest(newest, vm, vm)
	if g == nil {
		return fmt.Errorf("%s could not attach %s", m.Name, newest.name)
	}
	if client := g.connect(uri); client != nil {
		defer client.Close()
		for first := 0; first < g.disk.Sectors; first += sectorsAtOnce {
			g.round(client, []check.Op{{Kind: check.Read, First: first, Count: min(sectorsAtOnce, g.disk.Sectors-first)}})
		}
	}
	f.locked(func() { f.record.Disks = append(f.record.Disks, &g.disk) })
	return nil
}

// run connects again after each break, and now and then by choice. Each connection begins by
// reading back the latest writes, and the last one does nothing else.
func (g *guest) run(life context.Context, uri string) {
	think := time.Duration(g.readers+2) * 8 * time.Millisecond
	if runtime.NumCPU() < 8 {
		think *= 3
	}
	for {
		client := g.connect(uri)
		if client == nil {
			return
		}
		last := life.Err() != nil
		alive := g.round(client, []check.Op{{First: g.hot, Count: hotSectors}})
		for batch := range slices.Chunk(g.written[max(0, len(g.written)-64):], g.readers) {
			alive = alive && g.round(client, batch)
		}
		for alive && g.random.IntN(60) > 0 && retry.Sleep(life, between(g.random, 0, 2*think)) {
			alive = g.round(client, g.plan())
		}
		if client.Close(); last && alive {
			return
		}
	}
}

func (g *guest) connect(uri string) *nbd.Client {
	f := g.host.farm
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	for start := f.now(); ; {
		g.dialled = f.now()
		client, err := nbd.Dial(ctx, uri)
		if err == nil {
			return client
		}
		if !retry.Sleep(ctx, 20*time.Millisecond) {
			g.disk.Ops = append(g.disk.Ops, check.Op{Kind: check.Connect, Span: check.Span{Start: start, End: f.now()}, Error: err.Error()})
			return nil
		}
	}
}

func (g *guest) plan() []check.Op {
	ops := make([]check.Op, g.readers+2)
	for i := range ops {
		op := check.Op{Count: 1 + g.random.IntN(1<<g.random.IntN(9))}
		if op.First = g.random.IntN(g.disk.Sectors - op.Count); g.random.IntN(4) == 0 {
			op.First = g.hot + g.random.IntN(hotSectors)
		}
		if i < 2 {
			op.Kind = []check.OpKind{check.Read, check.Write, check.Write, check.Write, check.Write, check.Write, check.Zero, check.Flush}[g.random.IntN(8)]
		}
		if op.Kind == check.Write || op.Kind == check.Zero {
			g.written = append(g.written, check.Op{First: op.First, Count: op.Count})
		}
		ops[i] = op
	}
	return ops
}

// round reports whether the connection survived. It breaks one that hangs.
func (g *guest) round(client *nbd.Client, ops []check.Op) bool {
	defer time.AfterFunc(2*patience, func() { client.Close() }).Stop()
	first := len(g.disk.Ops)
	g.disk.Ops = append(g.disk.Ops, ops...)
	var all sync.WaitGroup
	for i := range ops {
		all.Go(func() { g.send(client, first+i) })
	}
	all.Wait()
	return !slices.ContainsFunc(g.disk.Ops[first:], func(op check.Op) bool { return op.Broken })
}

func (g *guest) send(client *nbd.Client, number int) {
	f, op := g.host.farm, &g.disk.Ops[number]
	data, off := make([]byte, op.Count*sectorSize), int64(op.First)*sectorSize
	if op.Kind == check.Write {
		for i := range op.Count {
			fillSector(data[i*sectorSize:], g.id, number, op.First+i)
		}
	}
	var err error
	op.Dialled, op.Start = g.dialled, f.now()
	switch op.Kind {
	case check.Write:
		err = client.WriteAt(data, off)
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
		op.Error, op.Broken = err.Error(), !errors.As(err, new(nbd.Errno))
	case op.Kind == check.Read:
		op.Got = g.describe(data, op.First)
	case op.Kind == check.Write && number%8 == 0:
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
