package roster

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/swarm/grid"
	"swarmboot/test/must"
)

func TestAStormLastsWhileAnyHostIsBusyButAFewCannotHoldTheFarmForEver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := New()
		addr := func(host int) string { return fmt.Sprint("h", host, ":1") }
		for host := range 5 {
			must.Pass(t, r.Join(originapi.Hello{Self: grid.Member{Addr: addr(host)}}))
		}
		say := func(busy bool, hosts ...int) {
			for _, host := range hosts {
				r.SetReport(addr(host), 1, originapi.Report{Busy: busy})
			}
		}
		after, on := listen(t, r), false
		expect := func(wait time.Duration, want bool, when string) {
			t.Helper()
			for _, update := range after(wait) {
				on = update.Storm
			}
			if on != want {
				t.Fatalf("%s, the storm is on: %v", when, on)
			}
		}
		say(true, 0, 1)
		expect(coalesce, true, "with two hosts busy")
		say(false, 0)
		expect(time.Second, true, "with one left")
		r.Leave(addr(1), time.Now())
		expect(coalesce, false, "with that one dead")

		time.Sleep(time.Minute)
		say(true, 0)
		expect(stormCredit-time.Second, true, "just within the credit")
		expect(2*time.Second, false, "just after it")
		say(true, 2, 3)
		expect(2*stormCredit, true, "with most hosts busy")
		say(false, 0, 2, 3)
		expect(10*time.Second, false, "with none busy")
		say(true, 0)
		expect(9*time.Second, true, "within what has come back")
		expect(2*time.Second, false, "after that")
	})
}

func TestFillingIsHeldWhileAHostLacksItsShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := New()
		for _, addr := range []string{"a:1", "b:1", "c:1"} {
			must.Pass(t, r.Join(originapi.Hello{Self: grid.Member{Addr: addr}}))
		}
		after := listen(t, r)
		for _, state := range []originapi.WarmState{originapi.WarmPending, originapi.WarmFailed, originapi.WarmPending, originapi.WarmDone} {
			r.SetReport("a:1", 1, originapi.Report{Images: map[string]originapi.WarmState{"old": originapi.WarmDone, "rc": state}})
			updates := after(time.Second)
			if last := updates[len(updates)-1]; last.Placing != (state == originapi.WarmPending) || last.Storm {
				t.Errorf("with an image that is %v, hosts are told %+v", state, last)
			}
		}
	})
}
