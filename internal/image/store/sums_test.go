package store

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/platform/vfs"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/must"
	"swarmboot/test/poll"
)

func TestFindUnreadLeavesRotToTheProof(t *testing.T) {
	s, m := open(t, crashfs.New(1), "store"), newImage("rc", 0, 40, 1)
	must.Pass(t, m.publish(s))
	rotten := m.pieces[17]
	flip(t, s, rotten)
	lease := must.Get(s.NewLease(t.Context()))
	for _, stored := range m.pieces {
		finds := lease.FindUnread(contentOf(stored))
		if !finds[0].Held || finds[0].Ref.Name != piece.Sum(stored) {
			t.Fatalf("it finds %v", finds)
		}
	}
	if forged := (Content{Hint: contentOf(m.pieces[0]).Hint}); lease.FindUnread(forged)[0].Held {
		t.Error("a hint alone was taken for the content")
	}
	damaged := must.Get(lease.Proof.DamagedOld(t.Context(), m.Record))
	if len(damaged) != 1 || damaged[0].Name != piece.Sum(rotten) || lease.FindUnread(contentOf(rotten))[0].Held {
		t.Errorf("the proof lists %v, or the piece still counts as held", damaged)
	}
}

func TestSumsThatAreLostOrWrongCostOnlyReading(t *testing.T) {
	for name, spoil := range map[string]func(sums []byte) []byte{
		"empty":           func([]byte) []byte { return nil },
		"short":           func(sums []byte) []byte { return sums[:len(sumsMagic)+1] },
		"a newer version": func(sums []byte) []byte { return bytes.Replace(sums, []byte("1"), []byte("2"), 1) },
		"garbage":         func(sums []byte) []byte { slices.Reverse(sums[len(sumsMagic):]); return sums },
	} {
		t.Run(name, func(t *testing.T) {
			s, m := open(t, crashfs.New(1), "store"), newImage("rc", 0, 40, 1)
			must.Pass(t, m.publish(s))
			for _, file := range mustList(t, s, sumsDir) {
				path := s.path(sumsDir, file)
				must.Pass(t, vfs.ReplaceFile(s.fs, path, spoil(must.Get(vfs.ReadFile(s.fs, path))), 0o666))
			}
			flip(t, s, m.pieces[17])
			if damaged := must.Get(open(t, s.fs, "store").Damaged(t.Context(), m.Record)); len(damaged) != 1 {
				t.Errorf("%d pieces seem damaged", len(damaged))
			}
			lease := must.Get(s.NewLease(t.Context()))
			for i, stored := range m.pieces {
				if held := lease.FindUnread(contentOf(stored))[0].Held; held == (i == 17) {
					t.Errorf("piece %d: held is %v", i, held)
				}
			}
		})
	}
}

func TestTheScrubGivesAnOlderStoreItsSums(t *testing.T) {
	s, m := open(t, vfs.OS, t.TempDir()), newImage("rc", 0, 40, 1)
	must.Pass(t, m.publish(s))
	all := func() (sums []byte) {
		for _, file := range mustList(t, s, sumsDir) {
			sums = append(sums, must.Get(vfs.ReadFile(s.fs, s.path(sumsDir, file)))...)
		}
		return sums
	}
	written := all()
	must.Pass(t, s.fs.RemoveAll(s.path(sumsDir)))
	if scrubAll(t, s); len(written) == 0 || !bytes.Equal(all(), written) {
		t.Error("the scrub's sums are not the writer's")
	}
	must.Pass(t, s.Remove("rc"))
	collect(t, s)
	if scrubAll(t, s); len(all()) > 0 {
		t.Error("sums have outlived their packs")
	}
}

func TestALeaseReadsEachPieceOnce(t *testing.T) {
	s, m := open(t, crashfs.New(1), "store"), newImage("rc", 0, 40, 1)
	must.Pass(t, m.publish(s))
	lease := must.Get(s.NewLease(t.Context()))
	for _, stored := range m.pieces {
		lease.Find(contentOf(stored))
	}
	if damaged := must.Get(lease.Proof.DamagedOld(t.Context(), m.Record)); len(damaged) > 0 || lease.Proof.Bytes() > 0 {
		t.Errorf("the proof read %d bytes, and lists %v", lease.Proof.Bytes(), damaged)
	}
}

func TestALeaseRereadsWhileTheUploadGoesOn(t *testing.T) {
	s, m := open(t, crashfs.New(1), "store"), newImage("rc", 0, rereadBatch, 1)
	s.packBytes = 1 << 20
	must.Pass(t, m.publish(s))
	flip(t, s, m.pieces[17])
	lease := must.Get(s.NewLease(t.Context()))
	go lease.Reread(t.Context())
	for _, stored := range m.pieces {
		lease.FindUnread(contentOf(stored))
	}
	poll.Wait{Limit: time.Minute, Every: time.Millisecond}.Until(t, "the rot is known", func() bool { return !s.Has(piece.Sum(m.pieces[17])) })
}
