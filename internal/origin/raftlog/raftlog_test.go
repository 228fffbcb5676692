package raftlog_test

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"testing"
	"time"

	"swarmboot/internal/origin/raftlog"
	"swarmboot/test/bubble"
)

const briefly = 300 * time.Millisecond

func TestALoneOriginNeedsNoSetUpAndCanMove(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		if _, _, err := raftlog.Load(f.disk("a"), "/store", &words{}); !errors.Is(err, fs.ErrNotExist) {
			t.Fatalf("an empty store gave %v", err)
		}
		a := f.start("a")
		if status := a.Status(); !status.Awake || status.Problem != nil || status.Self != "" {
			t.Fatalf("after Open: %+v", status)
		}
		for i := range 300 {
			a.set(fmt.Sprint("tag=", i))
		}
		loaded := &words{}
		if seats, pending, err := raftlog.Load(f.disk("a"), "/store", loaded); err != nil || len(seats) != 1 || pending != nil || loaded.get("tag") != "299" {
			t.Fatalf("Load gave %v, %q, %v and %v", seats, pending, err, loaded.values)
		}
		f.disks["b"] = f.disk("a").Crash()
		b := f.start("b", "b")
		b.expect("tag=299")
		b.set("tag=moved")
	})
}

func TestFoundersBringTheirSeeds(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		f.seeds["a"], f.seeds["c"] = "x=1", "y=2"
		a := f.start("a", "B", "c")
		f.start("b", "a", "b", "B", "C")
		f.awaitProblem("a", "waiting for c")
		_, err := a.Propose(within(t, briefly), []byte("x=2"))
		expectRefusal(t, err, "waiting for c")
		f.start("c", "A", "b")
		f.awaitVoters("a", "b", "c")
		for _, name := range []string{"a", "b", "c"} {
			f.get(name).expect("x=1")
			f.get(name).expect("y=2")
			f.get(name).set("z=" + name)
			a.expect("z=" + name)
		}
	})
}

func TestCopiesOfALoneStoreBecomeOneFarm(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		f.start("a").set("tag=1")
		f.disks["b"] = f.disk("a").Kill()
		f.get("a").set("tag=2")
		f.stop("a")
		f.startAll("b", "a")
		f.get("b").expect("tag=2")
		f.get("b").set("tag=3")
		f.get("a").expect("tag=3")
	})
}

func TestARunningLoneOriginGrows(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		f.start("a").set("tag=1")
		f.start("b", "a", "b").expect("tag=1")
		f.awaitVoters("a", "b")
		f.start("c", "a", "b", "c").expect("tag=1")
		f.awaitVoters("a", "b", "c")
		f.stop("a")
		f.get("c").set("tag=2")
		f.start("a").expect("tag=2")
	})
}

func TestANewcomerThatNobodyListsSaysSo(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		f.start("a").set("tag=1")
		f.start("b", "a")
		f.awaitProblem("b", "add it to peers")
	})
}

func TestALoneOriginGoesOnIfItCannotTakeANewcomer(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		f.seeds["b"] = "unfit"
		a := f.start("a")
		f.start("b", "a", "b")
		f.awaitProblem("a", "a seed is unfit")
		f.awaitProblem("b", "a seed is unfit")
		a.set("tag=1")
		f.stop("b")
		f.await("the problem has passed", func() bool { return a.Status().Problem == nil })
	})
}

func TestABlankLogGivesWayAndOthersStayApart(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		f.startAll("a", "b")
		f.get("a").set("tag=1")
		f.stop("b")
		f.disks["b"] = nil
		b := f.start("b")
		f.await("b has joined", func() bool { return len(b.Status().Seats) == 2 })
		b.expect("tag=1")

		f.start("x").set("tag=other")
		f.stop("x")
		x := f.start("x", "a", "x")
		f.awaitProblem("x", "another farm")
		f.awaitProblem("a", "another farm")
		f.get("a").set("tag=2")
		if x.get("tag") != "other" || len(b.Status().Seats) != 2 {
			t.Fatalf("the farms mixed: %v, %v", x.values, b.Status())
		}
	})
}

func TestAPairReadsAloneAndRefusesChanges(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		f.startAll("a", "b")
		names := f.roles("a", "b")
		f.get(names[0]).set("tag=1")
		survivor := f.get(names[1])
		f.await("the commit is known", func() bool { return survivor.get("tag") == "1" })
		f.stop(names[0])
		survivor.expect("tag=1")
		expectRefusal(t, survivor.Read(within(t, briefly), nil), "")
		_, err := survivor.Propose(within(t, briefly), []byte("tag=2"))
		expectRefusal(t, err, "")
		f.awaitProblem(names[1], names[0]+" does not answer")
		f.start(names[0], "a", "b").set("other=1")
		survivor.expect("tag=1")
	})
}

func TestOldAndEmptyDisksCatchUpBeforeTheyAnswer(t *testing.T) {
	for _, names := range [][]string{{"a", "b"}, {"a", "b", "c"}} {
		t.Run(fmt.Sprint(len(names)), func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				f := newFarm(t)
				f.startAll(names...)
				f.get("a").set("tag=1")
				old := f.disk("a").Kill()
				f.get("a").set("tag=2")
				for _, bad := range []bool{true, false} {
					f.stop(names...)
					f.disks["a"] = nil
					if bad {
						f.disks["a"] = old
					}
					a := f.start("a", names...)
					expectRefusal(t, a.Read(within(t, briefly), touching("tag")), "waiting for b")
					for _, name := range names[1:] {
						f.start(name, names...)
					}
					a.expect("tag=2")
				}
			})
		})
	}
}

func TestThreeOutliveTheirLeader(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		f.startAll("a", "b", "c")
		names := f.roles("a", "b", "c")
		f.get(names[1]).set("tag=1")
		f.pause(names[0], true)
		var readers sync.WaitGroup
		for i := range 2000 {
			readers.Go(func() {
				if o := f.get(names[1+i%2]); o.Read(within(t, timeout), touching("tag")) != nil || o.get("tag") != "1" {
					t.Error("a read failed")
				}
			})
		}
		readers.Wait()
		f.get(names[2]).set("tag=2")
		expectRefusal(t, f.get(names[0]).Read(within(t, briefly), touching("tag")), "")
		f.awaitVoters(names[1:]...)
		f.pause(names[0], false)
		f.get(names[0]).expect("tag=2")
		f.awaitVoters(names...)
	})
}

func TestForgettingEitherOfAPair(t *testing.T) {
	for role := range 2 {
		t.Run(fmt.Sprint(role), func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				f := newFarm(t)
				f.startAll("a", "b")
				names := f.roles("a", "b")
				gone, stays := names[role], names[1-role]
				if err := f.get(stays).Forget(within(t, timeout), gone, false); err != nil {
					t.Fatal(err)
				}
				f.get(stays).set("tag=1")
				f.awaitProblem(gone, "forgotten")
				f.stop(gone, stays)
				f.start(stays, "a", "b")
				f.awaitProblem(stays, "waiting for "+gone) // its disk may be from before the other's return
				f.stop(stays)
				f.start(stays, stays).set("tag=2")
				f.start(gone, "a", "b").expect("tag=2")
				f.awaitVoters("a", "b")
			})
		})
	}
}

func TestForgettingWithNoMajorityNeedsForce(t *testing.T) {
	for name, prepare := range map[string]func(f *farm) []string{
		"awake":    func(f *farm) []string { f.startAll("a", "z"); f.stop("z"); return []string{"a"} },
		"founding": func(f *farm) []string { f.start("a", "a", "z"); return []string{"a"} },
		"waking": func(f *farm) []string {
			f.startAll("a", "b", "z")
			f.stop("z", "a", "b")
			f.start("a", "a", "b", "z")
			f.start("b", "a", "b", "z")
			return []string{"a", "b"}
		},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				f := newFarm(t)
				left := prepare(f)
				a := f.get("a")
				expectRefusal(t, a.Forget(within(t, briefly), "z", false), "")
				if err := a.Forget(within(t, timeout), "typo", true); err == nil || errors.Is(err, raftlog.ErrUnknown) {
					t.Fatalf("forgetting a stranger gave %v", err)
				}
				if err := a.Forget(within(t, timeout), "z", true); err != nil {
					t.Fatal(err)
				}
				f.awaitVoters(left...)
				a.set("tag=1")
				all := append(slices.Clone(left), "z")
				f.start("z", all...).expect("tag=1")
				f.awaitVoters(all...)
			})
		})
	}
}
