package store

import (
	"context"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/must"
)

// N2613: a guess read the index of every release, and the publish failed once that took too long.
func TestAGuessReadsNoIndexOfAnOlderRelease(t *testing.T) {
	const count = 5 * maxSample / 4
	disk := &countingFS{FS: crashfs.New(1)}
	s, next := open(t, disk, "store"), newImage("next", 0, count, 1)
	var releases []Record
	for i, m := range []testImage{newImage("far", count/2, 2*count, 1), newImage("near", count/10, count+count/10, 1), newImage("other", 3*count, 4*count, 1)} {
		m.uploadSome(t, s, func(int) bool { return false })
		m.Seq = uint64(i)
		must.Pass(t, s.writeRecord(m.Record, disk.Link))
		releases = append(releases, m.Record)
	}
	packs := mustList(t, s, packsDir)
	must.Pass(t, s.ReviewRecords())
	s.KeepSamples(t.Context(), releases, func() {})
	for _, name := range packs { // with the releases' indexes
		must.Pass(t, disk.Remove(s.path(packsDir, name)))
	}
	next.uploadSome(t, s, func(int) bool { return false })
	guess := func() piece.Name {
		restarted := open(t, disk, "store")
		must.Pass(t, restarted.ReviewRecords())
		restarted.KeepSamples(t.Context(), releases, func() {})
		return restarted.ClosestAmong(t.Context(), next.Record, releases, 0)
	}
	if got := guess(); got != releases[1].Digest {
		t.Errorf("the closest is %s", got)
	}
	rewrite(t, s, s.path(samplesDir, releases[1].Digest.String()), func(data []byte) []byte { data[20]++; return data })
	if got := guess(); got != releases[0].Digest {
		t.Errorf("beside a damaged sample, the closest is %s", got)
	}
	must.Pass(t, s.Drop(t.Context(), "other"))
	releases = releases[:2]
	guess()
	if files := mustList(t, s, samplesDir); !slices.Equal(files, []string{releases[0].Digest.String()}) {
		t.Errorf("the samples that are left are %v", files)
	}
}

func TestALargeImagesSampleIsTheSameFromTheLeavesThatAreKnown(t *testing.T) {
	const pieces, changed = 600 * manyLeaves, 2000
	disk := &countingFS{FS: crashfs.New(1)}
	s := open(t, disk, "store")
	s.packBytes = 1 << 30
	indexOf := func(version byte) (r Record) { // no piece needs to be stored
		w := must.Get(s.NewWriter())
		b := index.NewBuilder(func(name piece.Name, stored []byte) error {
			if s.Has(name) {
				return nil
			}
			return w.Add(name, stored)
		})
		for n := range pieces {
			seed := binary.BigEndian.AppendUint32(nil, uint32(n))
			if n < changed {
				seed = append(seed, version)
			}
			must.Do(b.Add(index.Entry{Offset: r.Size, Length: piece.BlockSize, Ref: piece.Ref{Name: piece.Sum(seed), Size: uint32(1 + n%1000)}}))
			r.Size += piece.BlockSize
		}
		r.Digest = must.Get(b.Finish(r.Size))
		must.Pass(t, w.Commit())
		return r
	}
	first := indexOf(1)
	packs, next := mustList(t, s, packsDir), indexOf(2)
	o := must.Get(s.outline(t.Context(), next.Digest, next.Size))
	want := s.sampleUpTo(t.Context(), o, slices.Concat(o.leaves...), math.MaxUint64)
	s.sampleOf(t.Context(), first)
	for _, name := range packs { // with every leaf that has not changed
		must.Pass(t, disk.Remove(s.path(packsDir, name)))
	}
	must.Get(s.refresh())
	if got := s.sampleOf(t.Context(), next); !got.whole || !reflect.DeepEqual(got, want) {
		t.Errorf("it has %d pieces up to %x, and not %d up to %x", len(got.keys), got.highest, len(want.keys), want.highest)
	}
}

func TestAGuessThatHasNoTimeGivesNoParent(t *testing.T) {
	s, old, next := open(t, crashfs.New(1), "store"), newImage("old", 0, 20, 1), newImage("next", 0, 21, 1)
	must.Pass(t, old.publish(s), next.upload(s))
	late, cancel := context.WithCancel(t.Context())
	cancel()
	if got := s.Closest(late, next.Record); got != (piece.Name{}) {
		t.Errorf("with no time, the closest is %s", got)
	}
	if got := s.Closest(t.Context(), next.Record); got != old.Digest {
		t.Errorf("after that, the closest is %s", got)
	}
}

func TestAComparisonGivesUpOnlyOnAnImageThatCannotBeTheClosest(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for round := range 200 {
		own, other := sample{highest: math.MaxUint64 >> random.IntN(3)}, keptSample{highest: math.MaxUint64 >> random.IntN(3)}
		for range 1 + random.IntN(300) {
			own.keys = append(own.keys, random.Uint64()&own.highest)
		}
		slices.Sort(own.keys)
		var sum, all, shared uint64
		for _, key := range own.keys {
			size := 1 + random.Uint64N(1000)
			sum += size
			own.bytes = append(own.bytes, sum)
			other.keys = append(other.keys, shorten(random.Uint64()&other.highest, other.highest))
			if key <= other.highest {
				all += size
				if random.IntN(200) < round {
					other.keys, shared = append(other.keys, shorten(key, other.highest)), shared+size
				}
			}
		}
		slices.Sort(other.keys)
		want, least := float64(shared)/float64(max(all, 1)), random.Float64()
		if got := own.shareIn(other, least); got != want && (got != 0 || want > least) {
			t.Fatalf("the share is %v and not %v, where more than %v counts", got, want, least)
		}
	}
}
