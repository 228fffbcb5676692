package workload

import (
	"slices"
	"testing"
)

func TestHostsAndImagesAreUneven(t *testing.T) {
	s := Spec{Hosts: 1000, Guests: 64, FewestGuests: 2, Images: 8}
	var guests []int
	boots := make([]float64, s.Images)
	for host := range s.Hosts {
		guests = append(guests, s.GuestsOn(host))
		for i := range s.GuestsOf(host) {
			boots[s.ImageOf(i)]++
		}
	}
	slices.Sort(guests)
	if guests[0] != 2 || guests[500] != 11 || guests[999] != 64 {
		t.Errorf("hosts have %d to %d guests, with a median of %d", guests[0], guests[999], guests[500])
	}
	for k, count := range boots {
		if share := count * float64(k+1) / boots[0]; share < 0.85 || share > 1.15 {
			t.Errorf("the images have %v boots", boots)
		}
	}
}
