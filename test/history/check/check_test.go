package check

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"
)

func at(start, end time.Duration) Span { return Span{start * time.Second, end * time.Second} }

func op(kind OpKind, start, end time.Duration) Op {
	return Op{Kind: kind, Span: at(start, end), Count: 1}
}

func read(start, end time.Duration, got Content) Op {
	return Op{Span: at(start, end), Count: 1, Got: []Run{{1, got}}}
}

func broken(o Op) Op {
	o.Error, o.Broken = "EOF", true
	return o
}

func wrote(number int) Content { return Content{Written: true, Write: number} }

func guest(ops ...Op) []*Disk { return []*Disk{{Host: "h0", Sectors: 1, Ops: ops}} }

func down(s Span, machines ...string) []Fault { return []Fault{{Span: s, Machines: machines}} }

func TestRules(t *testing.T) {
	image := Content{Image: true}
	restart, killed := down(at(9, 11), "h0"), []*Life{{Host: "h0", Span: at(0, 10)}}
	powerLost := []*Life{{Host: "h0", Span: at(0, 10), PowerLost: true}}
	late := guest(read(1, 4, image))
	failedIn := func(read Span, kind, victim string) Record {
		return Record{Faults: []Fault{{at(0, 610), kind, []string{victim}}}, Disks: guest(Op{Span: read, Error: "EIO"})}
	}
	lostAdvert := func(first, second Life) Record {
		first.Adverts, second.PowerLost, second.Searched = []uint64{7}, true, 1
		return Record{Pieces: []uint64{7}, Lives: []*Life{&first, &second}}
	}
	refused, stalled := Answer{Advertised: true, Refused: true}, Answer{Advertised: true, Refused: true, Stalled: true}
	answered := func(l Life, answers ...Answer) Record {
		l.Answers = answers
		return Record{Private: []uint64{9}, Lives: []*Life{&l}}
	}
	committed := func(bound []uint64, a Answer) Record {
		r := answered(Life{Adverts: []uint64{9}}, a)
		r.Pieces = bound
		return r
	}
	published := Command{Verb: "publish", Name: "a", Digest: "d", Content: "c", Span: at(1, 2)}
	removed := Command{Verb: "rm", Name: "a", Span: at(3, 4)}
	attach := func(exit int, digest string) Command {
		return Command{Verb: "attach", Name: "a", Host: "h0", Exit: exit, Error: map[int]string{1: wasRemoved}[exit], Digest: digest, Span: at(7, 7)}
	}
	after := func(commands ...Command) Record { return Record{Commands: append([]Command{published}, commands...)} }
	next := Command{Verb: "publish", Name: "b", Content: "e", Span: at(3, 4)}
	gc := Command{Verb: "gc", KeepLast: 1, Removed: []string{"a"}, Span: at(5, 6)}
	failsAfterRemoval := func(attached Span) Record {
		r := after(removed)
		r.Disks = []*Disk{{Image: "a", Attached: attached, Ops: []Op{{Span: at(9, 69), Error: "EIO"}}}}
		return r
	}
	attachWhileCut := func(cut Span, unsure bool) Record {
		r := after(removed, Command{Verb: "attach", Name: "a", Host: "h0", Digest: "d", StaleOK: true, Unsure: unsure, Span: at(20, 21)})
		r.Faults = down(cut, "h0")
		return r
	}
	full := func(limit int64) Record {
		return Record{Disks: []*Disk{{Sectors: 1, Limit: limit, Ops: []Op{{Kind: Write, Count: 1, Error: "ENOSPC", Full: true}}}}}
	}
	usage := func(last Usage) Record {
		return Record{Usage: map[string][]Usage{"h0": {{1, 1}, {100 << 20, 50}, {100 << 20, 50}, last}}}
	}
	rested := func(loaded, rss int64) Record {
		r := usage(Usage{loaded, 50})
		r.Rested = map[string]int64{"h0": rss}
		return r
	}
	restedFiles := func(count int) Record {
		r := usage(Usage{100 << 20, 50})
		r.RestedFiles = map[string]int{"h0": count}
		return r
	}
	burdened := func(r Record, kind, victim string) Record {
		r.Burdens = []Fault{{at(0, 10), kind, []string{victim}}}
		return r
	}
	outOfRoom := func(verb string) Record {
		return Record{Commands: []Command{{Verb: verb, Exit: 1, Error: "no space left on device"}}}
	}
	wiped := func(r Record, origin string, answered time.Duration) Record {
		r.Wipes = []Fault{{Span: Span{-time.Second, answered}, Machines: []string{origin}}}
		return r
	}
	lodged := func(r Record, lastRead time.Duration) Record {
		r.Disks = []*Disk{{Image: "a", Attached: at(2, 2), Ops: []Op{read(lastRead, lastRead, image)}}}
		return r
	}
	frees := Command{Verb: "gc", Freed: []string{"a"}, Span: at(5, 6)}
	replaced := func(spared ...string) Record {
		return lodged(Record{Stores: []Store{{Span: at(5, 6), Replaceable: true, Spared: spared}}}, 7)
	}

	for _, c := range []struct {
		name   string
		breaks Promise
		Record
	}{
		{"garbage", RightBytes, Record{Disks: guest(read(1, 2, Content{}))}},
		{"zeros for data", RightBytes, Record{Disks: guest(read(1, 2, Content{Zeros: true}))}},
		{"a write from the future", RightBytes, Record{Disks: guest(read(1, 2, wrote(1)), op(Write, 3, 4))}},
		{"another guest's write", PrivateWrites, Record{Disks: guest(read(1, 2, Content{Foreign: true}))}},
		{"a read beside a write", "", Record{Disks: guest(op(Write, 1, 3), read(2, 4, image), read(2, 4, wrote(0)))}},
		{"writes side by side", "", Record{Disks: guest(op(Write, 1, 3), op(Write, 2, 4), read(5, 6, wrote(0)))}},
		{"an overwritten write", KeptWrites, Record{Disks: guest(op(Write, 1, 2), op(Write, 3, 4), read(5, 6, wrote(0)))}},
		{"the image behind zeros", KeptWrites, Record{Disks: guest(op(Zero, 1, 2), read(3, 4, image))}},
		{"a write lost to a kill", KeptWrites, Record{Lives: killed, Disks: guest(op(Write, 1, 2), read(12, 13, image))}},
		{"a write lost with the power", "", Record{Lives: powerLost, Disks: guest(op(Write, 1, 2), read(12, 13, image))}},
		{"a write lost before the power", KeptWrites, Record{Lives: powerLost, Disks: guest(op(Write, 1, 2), read(3, 4, image), op(Write, 12, 13))}},
		{"a flushed write lost", KeptWrites, Record{Lives: powerLost, Disks: guest(op(Write, 1, 2), op(Flush, 3, 4), read(12, 13, image))}},
		{"a flush beside the write", "", Record{Lives: powerLost, Disks: guest(op(Write, 1, 3), op(Flush, 2, 4), read(12, 13, image))}},
		{"a FUA write lost", KeptWrites, Record{Lives: powerLost, Disks: guest(Op{Kind: Write, FUA: true, Span: at(1, 2), Count: 1}, read(12, 13, image))}},
		{"a write to a kept disk", KeptWrites, Record{Disks: guest(Op{Kind: Write, Kept: true, Count: 1})}},
		{"a kept disk that refuses", "", Record{Disks: guest(Op{Kind: Write, Kept: true, Count: 1, Error: "EPERM"})}},
		{"a kept disk that refuses, but changes", RightBytes, Record{Disks: guest(Op{Kind: Write, Kept: true, Count: 1, Error: "EPERM"}, read(1, 2, wrote(0)))}},
		{"full at the limit", "", full(1024)},
		{"full far below the limit", KeptWrites, full(1 << 20)},
		{"full with no limit", KeptWrites, full(0)},
		{"a write cut off", "", Record{Faults: restart, Lives: killed, Disks: guest(broken(op(Write, 9, 10)), read(12, 13, wrote(0)))}},
		{"a write cut off, over a later one", KeptWrites, Record{Faults: restart, Lives: killed,
			Disks: guest(broken(op(Write, 9, 10)), op(Write, 12, 13), read(14, 15, wrote(0)))}},
		{"a break noticed late", "", Record{Faults: restart, Lives: killed, Disks: guest(broken(op(Read, 12, 13)))}},
		{"a break after reconnecting", TimelyReads, Record{Faults: restart, Lives: killed, Disks: guest(broken(Op{Span: at(12, 13), Dialled: 11 * time.Second}))}},
		{"a break with no restart", TimelyReads, Record{Faults: restart, Disks: guest(broken(op(Read, 9, 10)))}},
		{"an I/O error", TimelyReads, Record{Faults: restart, Lives: killed, Disks: guest(Op{Span: at(9, 10), Error: "EIO"})}},
		{"late, with a tenth down", TimelyReads, Record{Faults: down(at(0, 5), "h1", "o0"), Disks: late}},
		{"late, with a fifth down", "", Record{Faults: down(at(0, 5), "h1", "h2"), Disks: late}},
		{"late, with one host down after another", TimelyReads, Record{Faults: append(down(at(0, 1), "h1"), down(at(2, 5), "h2")...), Disks: late}},
		{"late, before a fifth went down", TimelyReads, Record{Faults: down(at(4, 5), "h1", "h2"), Disks: late}},
		{"late, with no origin", "", Record{Faults: down(at(0, 5), "o0", "o1"), Disks: late}},
		{"late, on the failed host", "", Record{Faults: down(at(0, 5), "h0"), Disks: late}},
		{"late, and greedy", "", Record{Disks: []*Disk{{Greedy: true, Ops: late[0].Ops}}}},
		{"late, beside a greedy guest", TimelyReads, Record{Disks: []*Disk{late[0], {Host: "h0", Greedy: true, Ops: late[0].Ops}}}},
		{"an I/O error after ten minutes cut off", "", failedIn(at(1, 602), "cut", "h0")},
		{"an I/O error too soon", TimelyReads, failedIn(at(1, 595), "cut", "h0")},
		{"an I/O error on a crawling link", TimelyReads, failedIn(at(1, 602), "crawl", "h0")},
		{"an I/O error with an origin left", TimelyReads, failedIn(at(1, 602), "cut", "o0")},

		{"an advertised piece lost", HonestAdverts, lostAdvert(Life{}, Life{})},
		{"an advertised piece kept", "", lostAdvert(Life{}, Life{Survivors: []uint64{7}})},
		{"an advertised piece evicted", "", lostAdvert(Life{Evicted: []uint64{7}}, Life{})},
		{"an advertised piece lost, and another evicted", HonestAdverts, lostAdvert(Life{Evicted: []uint64{8}}, Life{})},
		{"an advertised piece refused, and another evicted", HonestAdverts, answered(Life{Evicted: []uint64{8}}, refused)},
		{"an advertised piece refused by a full cache with no journal", "", answered(Life{Crowded: true}, refused)},
		{"an advertised piece wiped", "", lostAdvert(Life{}, Life{Tainted: true})},
		{"an advertised piece refused", HonestAdverts, answered(Life{}, refused)},
		{"an advertised piece refused, and then served", HonestAdverts, answered(Life{}, refused, Answer{Again: true})},
		{"an advertised piece refused in a stall, and then served", "", answered(Life{}, stalled, stalled, Answer{Again: true})},
		{"an advertised piece refused in a stall, and served some other time", HonestAdverts, answered(Life{}, stalled, Answer{})},
		{"an advertised piece refused beyond a stall", HonestAdverts, answered(Life{}, stalled, refused, Answer{Again: true})},
		{"an advertised piece served, and then refused in a stall", HonestAdverts, answered(Life{}, Answer{Again: true}, stalled)},
		{"an advertised piece refused in a stall, and another served", HonestAdverts, answered(Life{}, stalled, Answer{Key: 8, Again: true})},
		{"an advertised piece refused in a stall, and then a lie", HonestAdverts, answered(Life{Lying: true}, stalled, Answer{Wrong: true, Again: true})},
		{"wrong bytes served", HonestAdverts, answered(Life{}, Answer{Wrong: true})},
		{"a write served by name", PrivateWrites, answered(Life{}, Answer{Key: 9})},
		{"a write served as a piece", PrivateWrites, answered(Life{Lying: true}, Answer{Wrong: true, Private: true})},
		{"a write advertised after a commit that failed", PrivateWrites, committed(nil, Answer{Key: 9, Refused: true})},
		{"a write served after a commit that bound it", "", committed([]uint64{9}, Answer{Key: 9, Private: true})},
		{"a write served after a commit that bound others", PrivateWrites, committed([]uint64{8}, Answer{Key: 9, Private: true})},
		{"a write served in place of a committed piece", PrivateWrites, committed([]uint64{9}, Answer{Key: 9, Wrong: true, Private: true})},
		{"a write refused", "", answered(Life{}, Answer{Key: 9, Refused: true})},

		{"a live image said to be removed", FixedNames, after(attach(1, ""))},
		{"an image with a new digest", FixedNames, after(attach(0, "e"))},
		{"a name with new bytes", FixedNames, after(Command{Verb: "publish", Name: "a", Digest: "d", Content: "e", Span: at(5, 6)})},
		{"a removed image refused", "", after(removed, attach(1, ""))},
		{"a removed image attached", FixedNames, after(removed, attach(0, "d"))},
		{"a removal that a host missed", "", attachWhileCut(at(3, 21), true)},
		{"the same with no warning", FixedNames, attachWhileCut(at(3, 21), false)},
		{"a removal that a host forgot", FixedNames, attachWhileCut(at(19, 21), true)},
		{"a removed name published", FixedNames, after(removed, Command{Verb: "publish", Name: "a", Digest: "d", Content: "c", Span: at(5, 6)})},
		{"a commit that fails in a sound farm", KeptImages, after(Command{Verb: "commit", Name: "b", Exit: 75})},
		{"an old image collected", "", after(next, gc, attach(1, ""))},
		{"the newest image collected", KeptImages, after(gc, attach(1, ""))},
		{"an image collected while in use", KeptImages, Record{Commands: []Command{published, next, gc},
			Disks: []*Disk{{Image: "a", Attached: at(2, 3), Ops: []Op{op(Flush, 7, 8)}}}}},
		{"gc under a VM", TimelyReads, failsAfterRemoval(at(2, 2))},
		{"gc before an attach from memory", TimelyReads, failsAfterRemoval(at(7, 8))},
		{"an image published after a gc that was cut off", FixedNames, Record{Commands: []Command{
			{Verb: "publish", Name: "z", Content: "z"}, {Verb: "gc", KeepLast: 1, Exit: -1, Unknown: true, Signalled: true}, published, next, attach(1, "")}}},
		{"an image lost from a store", KeptImages, Record{Commands: []Command{published}, Stores: []Store{{Span: at(5, 6)}}}},
		{"a verify that fails", KeptImages, after(removed, Command{Verb: "verify", Exit: 75})},
		{"a verify during an early upload", "", verifiedEarly(exitDone)},
		{"one that left out pieces on offer", KeptImages, verifiedEarly(exitDone, "b")},
		{"one that fails for the unsent pieces", KeptImages, verifiedEarly(exitRetry)},
		{"a live image freed", KeptImages, after(frees)},
		{"data freed under a VM", KeptImages, lodged(after(removed, frees), 7)},
		{"data freed after its VM", "", lodged(after(removed, frees), 4)},
		{"a replaced origin has a removed image", "", replaced("a")},
		{"a replaced origin lacks one", KeptImages, replaced()},

		{"a write refused on a full host", "", burdened(full(0), FullDisk, "")},
		{"a write refused beside a full host", KeptWrites, burdened(full(0), FullDisk, "h1")},
		{"a late read on a full host", TimelyReads, burdened(Record{Disks: late}, FullDisk, "h0")},
		{"a publish to a full origin", "", burdened(outOfRoom("publish"), FullDisk, "o0")},
		{"a publish that blames a disk with room", KeptImages, burdened(outOfRoom("publish"), "busy loops", "o0")},
		{"a gc that a full origin stops", KeptImages, burdened(outOfRoom("gc"), FullDisk, "o0")},
		{"an rm that an origin stops, full from its start", "", wiped(burdened(outOfRoom("rm"), FullDisk, "o0"), "o0", time.Millisecond)},
		{"the same, but it had answered", KeptImages, wiped(burdened(outOfRoom("rm"), FullDisk, "o0"), "o0", -time.Millisecond)},
		{"the same, but the other is new", KeptImages, wiped(burdened(outOfRoom("rm"), FullDisk, "o0"), "o1", time.Millisecond)},
		{"a failed commit's piece advertised", PrivateWrites, Record{Abandoned: []uint64{9}, Lives: []*Life{{Adverts: []uint64{9}}}}},

		{"bursts that are given back", "", rested(110<<20, 110<<20)},
		{"bursts that grow", FlatUsage, rested(500<<20, 110<<20)},
		{"bursts that are kept", FlatUsage, rested(110<<20, 140<<20)},
		{"packs that are closed at rest", "", restedFiles(50)},
		{"packs that stay open", FlatUsage, restedFiles(80)},
		{"flat usage", "", usage(Usage{110 << 20, 55})},
		{"growing memory", FlatUsage, usage(Usage{140 << 20, 50})},
		{"growing descriptors", FlatUsage, usage(Usage{100 << 20, 80})},
	} {
		expect(t, c.name, c.breaks, c.Record)
	}
}

// expect wants a record of two origins and ten hosts to break one promise only, or none.
func expect(t *testing.T, name string, breaks Promise, r Record) {
	t.Helper()
	r.Origins = []string{"o0", "o1"}
	for i := range 10 {
		r.Hosts = append(r.Hosts, fmt.Sprint("h", i))
	}
	got := Check(&r).Violations
	if want := slices.DeleteFunc([]Promise{breaks}, func(p Promise) bool { return p == "" }); !slices.Equal(slices.Collect(maps.Keys(got)), want) {
		t.Errorf("%s: got %v, want a violation of %q only", name, got, breaks)
	}
}

// verifiedEarly has a verify follow an early publish of b that was cut off.
func verifiedEarly(exit int, neglected ...string) Record {
	return Record{Repairs: []Repair{{at(7, 8), neglected}}, Commands: []Command{
		publish("b", "B").killed().with(func(c *Command) { c.Early, c.Span = true, at(5, 6) }),
		{Verb: "verify", Exit: exit, Span: at(7, 8)},
	}}
}
