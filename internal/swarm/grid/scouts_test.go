package grid

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

func TestScoutsLeaveTheSiteInEachRoundAndComeToEveryHost(t *testing.T) {
	var members []Member
	for n := range 60 {
		site := fmt.Sprint("site", n%3)
		members = append(members, Member{Addr: fmt.Sprint(site, "-", n), Site: site, Rack: fmt.Sprint(n % 6), Down: n%3 == 2})
	}
	view, seen := New(members).View("site0-0"), map[string]bool{}
	for round := range members {
		scouts := view.Scouts(round, 7)
		if !slices.ContainsFunc(scouts, func(addr string) bool { return !strings.HasPrefix(addr, "site0") }) {
			t.Errorf("round %d stays at the site: %v", round, scouts)
		}
		for _, addr := range scouts {
			seen[addr] = true
		}
	}
	if len(seen) != len(members)-1 || seen["site0-0"] {
		t.Errorf("the scouts were %v", seen)
	}
}
