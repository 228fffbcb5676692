package profile

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"testing"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/platform/checksum"
	"swarmboot/test/must"
)

type sourceFunc func(piece.Name) ([]byte, bool)

func (read sourceFunc) Get(_ context.Context, ref piece.Ref, _ piece.Need) ([]byte, error) {
	if stored, ok := read(ref.Name); ok {
		return stored, nil
	}
	return nil, errors.New("no such piece")
}

func samplePlan(pieces int) *Plan {
	p := &Plan{Boots: 3}
	for i := range pieces {
		p.Pieces = append(p.Pieces, Planned{piece.Ref{Name: piece.Sum(fmt.Append(nil, i)), Size: piece.MaxStored}, uint8(i % 4)})
		p.Hot = append(p.Hot, int32(pieces-1-i))
	}
	return p
}

func TestTheLargestPlanTravels(t *testing.T) {
	plan := samplePlan(maxPlanPieces)
	ref, pieces := plan.Encode()
	source := sourceFunc(func(name piece.Name) ([]byte, bool) { return pieces[name], pieces[name] != nil })
	head := must.Get(FetchHead(t.Context(), source, ref))
	if ref.Size > 16<<10 || len(head.First) != headPieces || head.First[0] != plan.Pieces[plan.Hot[0]].Ref {
		t.Errorf("the head has %d bytes and %d first pieces", ref.Size, len(head.First))
	}
	if !reflect.DeepEqual(must.Get(head.FetchPlan(t.Context(), source)), plan) {
		t.Error("the plan changed on its way")
	}
	if _, err := FetchHead(t.Context(), source, head.Pages[1]); !errors.Is(err, ErrBadPlan) {
		t.Errorf("a page taken for a head: %v", err)
	}
}

func TestImpossibleBootsAreRefused(t *testing.T) {
	for _, offsets := range [][]int64{{-4096}, {512}, make([]int64, MaxBootPieces+1)} {
		if _, err := (Boot{offsets}).MarshalBinary(); err == nil {
			t.Errorf("accepted %d offsets from %d", len(offsets), offsets[0])
		}
	}
}

func FuzzBoot(f *testing.F) {
	f.Add(must.Get(Boot{[]int64{8192, 0, 1 << 62}}.MarshalBinary()))
	f.Add([]byte(bootMagic + "\x01\x01"))
	f.Fuzz(func(t *testing.T, data []byte) {
		var b, again Boot
		if b.UnmarshalBinary(data) != nil {
			return
		}
		must.Pass(t, again.UnmarshalBinary(must.Get(b.MarshalBinary())))
		if !slices.Equal(again.Offsets, b.Offsets) {
			t.Errorf("%v became %v", b, again)
		}
	})
}

func FuzzFile(f *testing.F) {
	file := must.Get(encodeFile("vm", Boot{[]int64{4096}}))
	f.Add(file[:len(file)-4])
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _, _ = decodeFile(data)
		if id, b, err := decodeFile(checksum.IEEE.Append(slices.Clip(data), 0)); err == nil {
			if again, _, err := decodeFile(must.Get(encodeFile(id, b))); err != nil || again != id {
				t.Errorf("%q became %q: %v", id, again, err)
			}
		}
	})
}

func FuzzHead(f *testing.F) {
	ref, pieces := samplePlan(2).Encode()
	f.Add(must.Get(piece.Decode(nil, pieces[ref.Name])))
	f.Fuzz(func(t *testing.T, data []byte) {
		if head, err := parseHead(data); err == nil && (len(head.First) > headPieces || len(head.Pages) > maxPlanPages) {
			t.Error("accepted an oversized head")
		}
	})
}

func FuzzPlan(f *testing.F) {
	f.Add(samplePlan(3).body())
	f.Add([]byte{0, 0, 1, 0})
	f.Fuzz(func(t *testing.T, data []byte) {
		plan, err := parseBody(data)
		if err != nil {
			return
		}
		plan.Encode() // It follows indexes in Hot.
		if !reflect.DeepEqual(must.Get(parseBody(plan.body())), plan) {
			t.Error("the plan changed on its way")
		}
	})
}
