package store

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/recipe"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/must"
)

// addDonors commits just enough pieces for a file of ends, and returns the last.
func addDonors(t *testing.T, s *Store, seed byte) (name piece.Name, plain []byte) {
	w, random := must.Get(s.NewWriter()), rand.NewChaCha8([32]byte{seed})
	for range leastEnds {
		plain = make([]byte, 3*piece.BlockSize)
		must.Get(random.Read(plain))
		stored := piece.Raw.Encode(nil, plain)
		name = piece.Sum(stored)
		must.Pass(t, w.Add(name, stored))
	}
	must.Pass(t, w.Commit())
	return name, plain
}

func TestDonorsAreFoundByEitherEndAndOnlyWhileTheyAreStored(t *testing.T) {
	disk := crashfs.New(1)
	s := must.Get(Open(disk, "store"))
	addDonors(t, s, 1)
	held := s.Donors() // which must learn of later writers
	name, plain := addDonors(t, s, 2)
	blocks := recipe.Hashes(plain)
	asked := [][]uint64{{blocks[0], blocks[1], 7}, {7, blocks[1], blocks[2]}, {7, 8}}
	plans := s.Donors().Plans(asked)
	for i, want := range [][]recipe.Place{{{Donor: 1}, {Donor: 1, Block: 1}, {}}, {{}, {Donor: 1, Block: 1}, {Donor: 1, Block: 2}}, nil} {
		if !slices.Equal(plans[i].Blocks, want) || want != nil && !slices.Equal(plans[i].Donors, []piece.Name{name}) {
			t.Errorf("plan %d is %v", i, plans[i])
		}
	}
	must.Pass(t, disk.RemoveAll(s.path(packsDir)))
	if plan := must.Get(Open(disk, "store")).Donors().Plans(asked)[0]; len(plan.Donors) > 0 || held == nil {
		t.Errorf("a piece that is gone is in the plan %v", plan)
	}
}

func TestOnlyTheNewestEndsAreKeptAndDamagedOnesDoNoHarm(t *testing.T) {
	s := must.Get(Open(crashfs.New(1), "store"))
	oldest, older := fmt.Sprint("0-a.ends", maxEnds/2), fmt.Sprint("0-b.ends", maxEnds/2)
	for _, name := range []string{oldest, older, "foreign"} {
		s.writeNote(endsDir, name, []byte(endsMagic+"cut short"))
	}
	_, plain := addDonors(t, s, 1)
	if files := must.Get(s.list(endsDir)); len(files) != 3 || slices.Contains(files, oldest) {
		t.Errorf("the files are %v", files)
	}
	if plans := s.Donors().Plans([][]uint64{recipe.Hashes(plain)}); len(plans[0].Donors) != 1 {
		t.Errorf("the plan is %v", plans[0])
	}
}

func TestALeaseLacksDonorsThatAreAbsentOrDamaged(t *testing.T) {
	s := must.Get(Open(crashfs.New(1), "store"))
	rotted, _ := addDonors(t, s, 1)
	sound, _ := addDonors(t, s, 2)
	flip(t, s, must.Get(s.Read(rotted)))
	lease := must.Get(s.NewLease(t.Context()))
	defer lease.Close()
	if lacks := lease.LacksDonors([]piece.Name{sound, rotted, {1}}); !slices.Equal(lacks, []bool{false, true, true}) {
		t.Errorf("of a sound, a rotted and an absent donor, it lacks %v", lacks)
	}
}
