package virtqueue

import (
	"bytes"
	"slices"
	"testing"

	"golang.org/x/sys/unix"
	"pgregory.net/rapid"

	"swarmboot/internal/disk/vhostuser/protocol"
	"swarmboot/test/must"
)

const (
	testSize    = 8
	availableAt = testSize * DescriptorSize
	usedAt      = 256
	ringsEnd    = 512
	memorySize  = 4096
)

var testLayout = Layout{Size: testSize, Addresses: protocol.VringAddr{Available: availableAt, Used: usedAt}, EventIndex: true}

// shared is a guest's memory and a front end's record.
type shared struct {
	*Memory
	*Records
	ram []byte
}

func newShared(t testing.TB) shared { return newSharedAskingFor(t, testSize) }

func newSharedAskingFor(t testing.TB, entries uint16) shared {
	shape := protocol.Inflight{Queues: 1, QueueSize: entries}
	record, ram := must.Get(NewRecords(&shape)), must.Get(unix.MemfdCreate("guest", unix.MFD_CLOEXEC))
	defer unix.Close(record)
	defer unix.Close(ram)
	must.Pass(t, unix.Ftruncate(ram, 3*memorySize))
	s := shared{Memory: must.Get(Map([]protocol.Region{{Size: memorySize, Offset: 1000}}, []int{ram})), Records: must.Get(OpenRecords(shape, record))}
	s.ram = s.regions[0].bytes
	t.Cleanup(s.Unmap)
	t.Cleanup(s.Close)
	return s
}

// The back end dies between any two stores of Finish, and starts again. The guest reuses a head as soon as it has its answer.
func TestEveryRequestIsAnsweredOnceWhereverTheBackEndDies(t *testing.T) {
	exact, tooShort := newShared(t), newSharedAskingFor(t, testSize/2)
	rapid.Check(t, func(t *rapid.T) {
		s := exact
		if rapid.Bool().Draw(t, "the queue is longer than its record") {
			s = tooShort
		}
		clear(s.ram)
		clear(s.bytes)
		offered := rapid.SampledFrom([]uint16{0, 65530}).Draw(t, "start")
		Store16(&s.ram[availableAt+IndexAt], offered)
		Store16(&s.ram[usedAt+IndexAt], offered)
		ring := must.Get(Start(s.Memory, testLayout, s.Records))
		var due, taken []uint16 // in the order of their offers
		restart := func(*rapid.T) {
			ring, due, taken = must.Get(Start(s.Memory, testLayout, s.Records)), append(taken, due...), nil
		}
		t.Repeat(map[string]func(*rapid.T){
			"restart": restart,
			"offer": func(t *rapid.T) {
				head := rapid.Uint16Range(0, testSize-1).Draw(t, "head")
				if slices.Contains(due, head) || slices.Contains(taken, head) {
					t.Skip()
				}
				Store16(&s.ram[availableAt+EntriesAt+offered%testSize*AvailableEntry], head)
				offered, due = offered+1, append(due, head)
				Store16(&s.ram[availableAt+IndexAt], offered)
			},
			"take": func(t *rapid.T) {
				if len(due) == 0 {
					t.Skip()
				}
				var c Chain
				if err := ring.Take(&c); err != nil || c.head != due[0] {
					t.Fatalf("took %d, want %d: %v", c.head, due[0], err)
				}
				due, taken = due[1:], append(taken, c.head)
			},
			"finish": func(t *rapid.T) {
				if len(taken) == 0 {
					t.Skip()
				}
				i, undone := rapid.IntRange(0, len(taken)-1).Draw(t, "which"), rapid.IntRange(0, 3).Draw(t, "stores that did not happen")
				head, before := taken[i], ring.nextUsed
				if err := ring.Finish(&Chain{head: head}, 0); err != nil {
					t.Fatal(err)
				}
				for _, undo := range []struct {
					field *byte
					old   uint16
				}{{&ring.record[usedIndexAt], before}, {&ring.record.entry(head)[0], 1}, {&ring.used[IndexAt], before}}[:undone] {
					Store16(undo.field, undo.old)
				}
				if undone < 3 {
					taken = slices.Delete(taken, i, i+1)
				}
				if undone > 0 {
					restart(t)
				}
			},
			"": func(t *rapid.T) {
				if waiting, err := ring.Waiting(); err != nil || waiting != len(due) {
					t.Fatalf("%d requests wait, want %v: %v", waiting, due, err)
				}
			},
		})
	})
}

// A running guest carries this record from one release of the node to the next.
func TestVersion1OfTheRecord(t *testing.T) {
	s := newShared(t)
	header := protocol.Encode(uint64(0), []uint16{1, testSize, 0, 0})
	copy(s.bytes, protocol.Encode(header, []uint64{0, 0, 1, 9, 0, 7, 1, 8}))
	if ring := must.Get(Start(s.Memory, testLayout, s.Records)); !slices.Equal(ring.again, []uint16{3, 1}) || !bytes.HasPrefix(s.bytes, header) {
		t.Errorf("the requests %v are repeated, and the header is %x", ring.again, s.bytes[:recordHeader])
	}
	s.bytes[versionAt]++
	if _, err := Start(s.Memory, testLayout, s.Records); err == nil {
		t.Error("a later version was taken for this one")
	}
}

func TestEachLongerQueueHasItsOwnSpareRecord(t *testing.T) {
	shape := protocol.Inflight{Queues: 2, QueueSize: testSize}
	fd := must.Get(NewRecords(&shape))
	defer unix.Close(fd)
	records := must.Get(OpenRecords(shape, fd))
	defer records.Close()
	const asked, spare = 16 + testSize*16, 16 + MaxSize*16
	for start, queue := range map[int]Layout{
		0: {Size: testSize}, asked: {Size: testSize, Addresses: protocol.VringAddr{Index: 1}},
		2 * asked: {Size: MaxSize}, 2*asked + spare: {Size: MaxSize, Addresses: protocol.VringAddr{Index: 1}},
	} {
		if got := must.Get(records.of(queue)); &got[0] != &records.bytes[start] || got.entries() != queue.Size {
			t.Errorf("the record of %+v is not at %d, or has %d entries", queue, start, got.entries())
		}
	}

	shape.Size = 2 * asked // as a release without spares made it
	earlier := must.Get(OpenRecords(shape, fd))
	defer earlier.Close()
	must.Get(earlier.of(Layout{Size: testSize, Addresses: protocol.VringAddr{Index: 1}}))
}

// FuzzRing serves whatever the memory and the record hold. Its writes may land on the ring itself, but never outside the region.
func FuzzRing(f *testing.F) {
	ram := make([]byte, ringsEnd)
	copy(ram, protocol.Encode([]uint64{16, 32 | IsTable<<32, 600, 16 | HasNext<<32 | 1<<48, 4000, 96 | DeviceWrites<<32}))
	ram[availableAt+IndexAt] = 2
	f.Add(ram, []byte{})
	f.Add(ram, protocol.Encode([]uint64{0, 1 | 5<<32 | 1<<48, 1, 1, 1, 0}))
	s := newShared(f)
	f.Fuzz(func(t *testing.T, ram, record []byte) {
		whole := s.regions[0].whole
		clear(whole)
		clear(s.bytes)
		copy(s.ram, ram)
		copy(s.bytes, record)
		ring, err := Start(s.Memory, testLayout, s.Records)
		for i := 0; err == nil && i < 4*testSize; i++ {
			err = serveOne(ring)
		}
		if outside := slices.Concat(whole[:1000], whole[1000+memorySize:]); slices.Max(outside) != 0 {
			t.Fatal("a write left the guest's memory")
		}
	})
}

func serveOne(r *Ring) error {
	if waiting, err := r.Waiting(); waiting == 0 {
		return err
	}
	var c Chain
	if err := r.Take(&c); err != nil {
		return err
	}
	if err := r.memory.Gather(make([]byte, min(c.Readable.Len, 2*memorySize)), &c.Readable, 0); err != nil {
		return err
	}
	if err := r.memory.Scatter(&c.Writable, 0, bytes.Repeat([]byte{1}, int(min(c.Writable.Len, 2*memorySize)))); err != nil {
		return err
	}
	if err := r.Finish(&c, 1); err != nil {
		return err
	}
	_, err := r.WantsInterrupt()
	return err
}
