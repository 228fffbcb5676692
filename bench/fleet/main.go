// Fleet measures what a large and changing fleet costs the origins: joining, idling, a storm, operators' commands, and a restart of both.
// Two origins and one node are real processes on loopback, and the node attaches by tag throughout. The other hosts are stand-ins.
//
//	unshare --net sh -c 'ip link set lo up && go run ./bench/fleet -bin PATH_TO_SWARMBOOT'
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"log/slog"
	"os"
	"runtime/debug"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"swarmboot/internal/image/profile"
	"swarmboot/internal/node/nodeapi"
)

var (
	binary   = flag.String("bin", "swarmboot", "the program")
	hosts    = flag.Int("hosts", 5000, "how many stand-ins; each takes two descriptors")
	guests   = flag.Int("guests", 2, "how many each stand-in reports")
	departed = flag.Int("departed", 0, "how many hosts come and vanish beforehand")
	silence  = flag.Duration("silence", 0, "the departed hosts are ephemeral, and are forgotten after this long")
	restarts = flag.Int("restarts", 3, "how often both origins restart")
	verbose  = flag.Bool("v", false, "show the daemons' logs")

	failures atomic.Int64 // of attaches
)

func main() {
	flag.Parse()
	// Every stand-in would log each revocation.
	slog.SetLogLoggerLevel(slog.LevelWarn)
	debug.SetGCPercent(400) // the stand-ins share the origins' cores, which real hosts do not
	run()
	if failures.Load() > 0 {
		log.Fatal(failures.Load(), " attaches failed")
	}
}

func run() {
	f := &farm{}
	defer f.close()
	f.open()
	if *departed > 0 {
		f.phase("depart", f.comeAndGo)
	}
	f.join(0, 0)
	f.hosts = make([]*standIn, *hosts)
	f.phase("join", func() string {
		return f.untilAllAreIn(func() { spread(*hosts, 5*time.Second, func(i int) { f.hosts[i] = f.join(1+i, 0) }) })
	})
	f.phase("idle", func() string { time.Sleep(3 * time.Second); return "" })
	f.phase("storm", func() string { defer time.Sleep(7 * time.Second); return f.attachAll() })
	for range *restarts {
		f.phase("restart", func() string { return f.untilAllAreIn(f.restartOrigins) })
	}
	f.phase("restart in a storm", func() string {
		attaches := make(chan string)
		go func() { attaches <- f.attachAll() }()
		return f.untilAllAreIn(f.restartOrigins) + "; " + <-attaches
	})
	booted := f.hosts[0]
	check(booted.client.HandIn(context.Background(), booted.digests()[0], profile.NewBootID(time.Now()), profile.Boot{Offsets: []int64{0, 1 << 20}}))
	f.phase("revoke", func() string { // Each waits up to 5 s for every host to confirm.
		return f.timed("revoke a --force") + f.timed("revoke b --force") + f.timed("revoke c --force")
	})
	f.phase("commands", func() string {
		return f.timed("farm", "farm", "farm", "hosts", "hosts --image latest", "drain "+booted.addr, "rm old") + f.collect()
	})
	if *departed > 0 {
		f.phase("forget", func() string { return f.timed("forget --missing-for 1s") + f.collect() })
	}
	fmt.Println(f.timed("detach probe", "drain "+nodeAddr, "drain "+nodeAddr+" --undo", "drain --leave"))
}

func (f *farm) collect() string {
	took := f.timed("gc --grace 0")
	_, err := os.Stat(f.path("store0/images/old.json"))
	return fmt.Sprint(took, "freed: ", err != nil)
}

// phase prints what a step cost the first origin, and how the real node's attaches fared meanwhile.
func (f *farm) phase(name string, step func() string) {
	origin, before, received, failed, began := f.origins[0], usageOf(f.origins[0]), f.received.Load(), failures.Load(), time.Now()
	var over atomic.Bool
	var attaching sync.WaitGroup
	var slowest time.Duration
	attaching.Go(func() {
		for ; !over.Load(); time.Sleep(250 * time.Millisecond) {
			asked := time.Now()
			if _, err := (nodeapi.Client{Data: f.path("node")}).Attach(context.Background(), nodeapi.Attach{Image: "latest", VM: "probe", Fresh: true}); err != nil {
				failures.Add(1)
				log.Print(err)
			}
			slowest = max(slowest, time.Since(asked))
		}
	})
	remark := step()
	took, after := time.Since(began), usageOf(f.origins[0])
	over.Store(true)
	attaching.Wait()
	if origin != f.origins[0] {
		before = usage{}
	}
	fmt.Printf("%-18s %4.1f s | an origin: %5.2f CPU-s, peak %4.0f MB, sent %6.1f MB, wrote %5.1f MB | node's slowest attach %.2f s | %d failed | %s\n",
		name, took.Seconds(), after.cpu-before.cpu, after.peakMB, float64(f.received.Load()-received)/2e6, after.writtenMB-before.writtenMB,
		slowest.Seconds(), failures.Load()-failed, remark)
}

// spread makes some calls at even intervals, and waits for all.
func spread(count int, over time.Duration, call func(i int)) {
	var calls sync.WaitGroup
	began := time.Now()
	for i := range count {
		time.Sleep(time.Until(began.Add(over * time.Duration(i) / time.Duration(count))))
		calls.Go(func() { call(i) })
	}
	calls.Wait()
}

func (f *farm) restartOrigins() {
	stop(syscall.SIGTERM, f.origins[:]...)
	f.startOrigins()
}

// untilAllAreIn times an event, from its start until every host has checked in with both origins and has heard the last of the roster.
func (f *farm) untilAllAreIn(event func()) string {
	began, want := time.Now(), f.checkIns.Load()+2*int64(*hosts)
	event()
	ended := time.Since(began)
	await(func() bool { return f.checkIns.Load() > want-2*int64(*hosts) })
	first := time.Since(began)
	await(func() bool { return f.checkIns.Load() >= want })
	in := time.Now()
	last := func() time.Time { return time.Unix(0, max(f.lastRoster.Load(), in.UnixNano())) }
	await(func() bool { return time.Since(last()) > 2*time.Second })
	return fmt.Sprintf("begun after %.2f s, one in after %.2f s, all in after %.2f s, over after %.2f s",
		ended.Seconds(), first.Seconds(), in.Sub(began).Seconds(), last().Sub(began).Seconds())
}

func (f *farm) attachAll() string {
	var mu sync.Mutex
	var slowest time.Duration
	spread(*hosts, time.Second, func(i int) {
		began := time.Now()
		if f.hosts[i].attach() != nil {
			failures.Add(1)
		}
		mu.Lock()
		defer mu.Unlock()
		slowest = max(slowest, time.Since(began))
	})
	return fmt.Sprintf("stand-ins' slowest attach %.2f s", slowest.Seconds())
}

// comeAndGo ends with a restart of the origins, which empties their rosters as five minutes would.
func (f *farm) comeAndGo() string {
	const atOnce = 2000
	for done := 0; done < *departed; done += atOnce {
		batch := make([]*standIn, min(atOnce, *departed-done))
		want := f.checkIns.Load() + 2*int64(len(batch))
		spread(len(batch), time.Second/2, func(i int) { batch[i] = f.join(1+*hosts+done+i, *silence) })
		await(func() bool { return f.checkIns.Load() >= want })
		await(func() bool { return f.command("tag", "new", "latest").Run() == nil }) // the log then has them
		stop(syscall.SIGTERM, f.origins[:]...)
		for _, host := range batch {
			host.vanish()
		}
		f.startOrigins()
	}
	time.Sleep(*silence + 4*time.Second)
	return ""
}

func (f *farm) timed(commands ...string) string {
	var times strings.Builder
	for _, command := range commands {
		began := time.Now()
		if out, err := f.command(strings.Fields(command)...).CombinedOutput(); err != nil {
			fmt.Fprintf(&times, "%s: %v; ", command, err)
		} else {
			fmt.Fprintf(&times, "%s %.2f s, %d kB; ", command, time.Since(began).Seconds(), len(out)/1000)
		}
	}
	return times.String()
}
