package sim_test

import (
	"testing"
	"time"

	"swarmboot/test/slow"
)

// The other storms are too small to have inlets.
func TestAFarmWithInletsMeetsItsDeadlineWhileATenthFail(t *testing.T) {
	slow.Test(t)
	s := newStorm(1, 220, 20, true)
	for _, n := range s.random.Perm(s.hosts)[:s.hosts/10] {
		s.fail(n, 20*time.Second)
	}
	s.fail(s.hosts, 20*time.Second)
	s.check(t, 2*time.Second)
}
