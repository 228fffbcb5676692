package roster

import (
	"context"
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/swarm/grid"
	"swarmboot/test/must"
)

// listen returns a function that lets time pass, and returns the updates since its last call.
func listen(t *testing.T, r *Roster) func(time.Duration) []originapi.Update {
	return listenAs(t, r, originapi.Hello{})
}

func listenAs(t *testing.T, r *Roster, hello originapi.Hello) func(time.Duration) []originapi.Update {
	updates := make(chan originapi.Update, 100)
	ctx, cancel := context.WithCancel(context.Background())
	t.Cleanup(func() { cancel(); r.Close() })
	go func() {
		_ = r.Listen(ctx, hello, func(line ...[]byte) error {
			var update originapi.Update
			err := json.Unmarshal(slices.Concat(line...), &update)
			updates <- update
			return err
		})
	}()
	return func(d time.Duration) (got []originapi.Update) {
		time.Sleep(d)
		synctest.Wait()
		for range len(updates) {
			got = append(got, <-updates)
		}
		return got
	}
}

func TestLifeOfAHost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := New()
		after := listen(t, r)
		expect := func(d time.Duration, want ...originapi.Update) {
			t.Helper()
			if got := after(d); !reflect.DeepEqual(got, want) {
				t.Fatalf("got %+v, want %+v", got, want)
			}
		}
		host := grid.Member{Addr: "a:1", Rack: "r"}
		join := func() {
			if err := r.Join(originapi.Hello{Self: host}); err != nil {
				t.Fatal(err)
			}
		}
		up := originapi.Update{Members: []grid.Member{host}, Settled: true}
		down := originapi.Update{Members: []grid.Member{{Addr: "a:1", Rack: "r", Down: true}}, Settled: true}

		expect(settle-1, originapi.Update{})
		expect(time.Second, originapi.Update{Settled: true})
		join()
		expect(0, up)
		join() // restarted, while the old check-in lingers
		r.Leave(host.Addr, time.Now())
		expect(time.Second)
		r.Leave(host.Addr, time.Now())
		expect(time.Minute, down)
		join()
		expect(time.Hour, up)
		r.Leave(host.Addr, time.Now())
		expect(linger-1, down)
		expect(1, originapi.Update{Gone: []string{"a:1"}, Settled: true})
	})
}

func TestJoinsAreCoalescedAndPrompt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := New()
		after := listen(t, r)
		after(0)
		updates, told := 0, 0
		for i := range 1100 {
			if i < 1000 {
				if err := r.Join(originapi.Hello{Self: grid.Member{Addr: fmt.Sprint("h:", i)}}); err != nil {
					t.Fatal(err)
				}
			}
			for _, update := range after(time.Millisecond) {
				updates, told = updates+1, told+len(update.Members)
			}
			if told < min(1000, i-100) {
				t.Fatalf("after %d ms only %d joins were told", i, told)
			}
		}
		if told != 1000 || updates > 21 {
			t.Fatalf("%d joins in %d updates", told, updates)
		}
	})
}

func TestAHostCannotKeepChangingItsSpeed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := New()
		after := listen(t, r)
		if err := r.Join(originapi.Hello{Self: grid.Member{Addr: "a:1"}}); err != nil {
			t.Fatal(err)
		}
		after(2 * settle)
		changes := 0
		for second := range 100 {
			r.SetReport("a:1", 1, originapi.Report{Mbit: 100 + second})
			changes += len(after(time.Second))
		}
		if changes != 9 {
			t.Errorf("the hosts heard of %d changes, want eight at once and one a minute", changes)
		}
	})
}

func TestALargeFarmHearsOfMembersSeldomAndOfOrdersAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := New()
		for _, member := range fleet(5000) {
			must.Pass(t, r.Join(originapi.Hello{Self: member}))
		}
		after := listen(t, r)
		after(2 * settle)
		updates := 0
		for _, member := range fleet(100) {
			r.Leave(member.Addr, time.Now())
			updates += len(after(10 * time.Millisecond))
		}
		r.Leave(fleet(101)[100].Addr, time.Now())
		r.Warm(originapi.WarmOrder{ID: "a"})
		if last := after(coalesce); updates > 3 || len(last) != 1 || len(last[0].Orders) != 1 {
			t.Errorf("a second of departures took %d updates, and an order brought %+v", updates, last)
		}
	})
}

func TestAnAbandonedCheckInDoesNotTakeBackANewerReport(t *testing.T) {
	r := New()
	defer r.Close()
	hello := originapi.Hello{Self: grid.Member{Addr: "a:1"}}
	expect := func(what string, checkIn uint64, started, dated int64, kept bool) {
		t.Helper()
		r.SetReport("a:1", checkIn, originapi.Report{Started: time.Unix(started, 0), Dated: time.Unix(dated, 0)})
		if got := r.Hosts()[0].Report.Dated.Unix(); (got == dated) != kept {
			t.Errorf("after %s, the roster has the one dated %d", what, got)
		}
	}
	must.Pass(t, r.Join(hello), r.Join(hello))
	expect("the first report", 2, 10, 50, true)
	expect("an older report", 1, 10, 40, false)
	expect("a report by a clock that was set back, while the old check-in lasts", 2, 10, 35, true)
	expect("an older report from before the clock was set back", 1, 10, 45, false)
	expect("a report of another run", 1, 5, 30, true)
	r.Leave("a:1", time.Now())
	expect("a report by a clock that was set back", 1, 5, 20, true)
}
