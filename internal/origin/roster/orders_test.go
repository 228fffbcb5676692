package roster

import (
	"fmt"
	"reflect"
	"testing"
	"testing/synctest"
	"time"

	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/swarm/grid"
	"swarmboot/test/must"
)

func ordersIn(updates []originapi.Update) (orders []originapi.WarmOrder) {
	for _, update := range updates {
		orders = append(orders, update.Orders...)
	}
	return orders
}

func TestAnOrderReachesEachHostOnceUntilItExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, order := New(), originapi.WarmOrder{ID: "1"}
		expect := func(after func(time.Duration) []originapi.Update, want int) {
			t.Helper()
			if got := ordersIn(after(time.Minute)); len(got) != want {
				t.Fatalf("got %v, want %d orders", got, want)
			}
		}
		early := listen(t, r)
		expect(early, 0)
		r.Warm(order)
		expect(early, 1)
		r.Warm(order)
		expect(early, 0)
		expect(listen(t, r), 1)
		time.Sleep(orderLife)
		expect(listen(t, r), 0)

		for i := range 2 * originapi.MaxWarmOrders {
			r.Warm(originapi.WarmOrder{ID: fmt.Sprint(i)})
		}
		time.Sleep(time.Second)
		expect(listen(t, r), originapi.MaxWarmOrders)
	})
}

func TestAnOrderThatAHostHasForgottenIsPassedOnAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, waited := New(), originapi.WarmOrder{ID: "waited for"}
		after, report := listen(t, r), originapi.Report{Warmed: map[string]originapi.WarmOutcome{}}
		must.Pass(t, r.Join(originapi.Hello{Self: grid.Member{Addr: "host:1"}}))
		after(time.Second)
		for i := range originapi.MaxWarmOrders {
			r.Warm(waited)
			r.Warm(originapi.WarmOrder{ID: fmt.Sprint(i)})
			report.Warmed[fmt.Sprint(i)] = originapi.WarmOutcome{State: originapi.WarmPending}
		}
		r.SetReport("host:1", 1, report)
		after(remindPause + time.Second)
		r.Warm(waited)
		r.Warm(waited)
		if got := ordersIn(after(time.Second)); !reflect.DeepEqual(got, []originapi.WarmOrder{waited}) {
			t.Errorf("the host heard %v", got)
		}
	})
}

func TestProgressCountsOnlyThisOrderAndHostsInService(t *testing.T) {
	r := New()
	defer r.Close()
	done := originapi.WarmOutcome{State: originapi.WarmDone}
	for addr, report := range map[string]originapi.Report{
		"done:1":    {Warmed: map[string]originapi.WarmOutcome{"new": done}},
		"earlier:1": {Warmed: map[string]originapi.WarmOutcome{"old": done}},
		"down:1":    {Warmed: map[string]originapi.WarmOutcome{"new": done}},
		"drained:1": {Drain: grid.Drained},
	} {
		if err := r.Join(originapi.Hello{Self: grid.Member{Addr: addr}}); err != nil {
			t.Fatal(err)
		}
		r.SetReport(addr, 1, report)
	}
	r.Leave("down:1", time.Now())
	want := map[string]originapi.WarmOutcome{"done:1": done, "earlier:1": {State: originapi.WarmPending}, "down:1": {}, "drained:1": {Drained: true}}
	if got := r.Warm(originapi.WarmOrder{ID: "new"}).Hosts; !reflect.DeepEqual(got, want) {
		t.Errorf("got %v", got)
	}
}

func TestAnOrdersChecksReachTheHostsAndDisplaceNoOtherOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := New()
		early := listen(t, r)
		r.Warm(originapi.WarmOrder{ID: "other"})
		for check := range originapi.MaxWarmOrders {
			r.Warm(originapi.WarmOrder{ID: "checked", Check: check + 1})
		}
		heard, kept := ordersIn(early(time.Second)), ordersIn(listen(t, r)(time.Second))
		if want := []originapi.WarmOrder{{ID: "other"}, {ID: "checked", Check: originapi.MaxWarmOrders}}; !reflect.DeepEqual(kept, want) || heard[len(heard)-1] != want[1] {
			t.Errorf("one host heard %v, and a later one %v", heard, kept)
		}
	})
}
