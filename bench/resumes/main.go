// Command resumes measures starts from a snapshot. Run it as root, at the top of the checkout.
//
//	resumes real SWARMBOOT           times a real guest's resumes, and counts a next release's new bytes
//	resumes clones SWARMBOOT COUNT   weighs the memory of so many real clones on one host
//	resumes record SWARMBOOT FOLDER  records that guest's boot and resume, with perf
//	resumes storm SWARMBOOT FOLDER HOSTS GUESTS THINK_SCALE [boot|resume]   replays those on empty hosts, all at once
//
// The guest is that of test/linuxguest/build-disk and examples/snapshot, under emulation. testdata/resumes has a recording.
// Hosts have 1 Gb/s, and each of two origins 5 Gb/s.
package main

import (
	"context"
	"log"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"swarmboot/internal/lab/probe"
	"swarmboot/internal/lab/rig"
	"swarmboot/test/must"
)

var ctx = context.Background()

func main() {
	switch a := os.Args[1:]; {
	case len(a) == 2 && a[0] == "real":
		timeReal(a[1])
	case len(a) == 3 && a[0] == "record":
		record(a[1], a[2])
	case len(a) == 6 && a[0] == "storm":
		storms(a[1], a[2], a[3], a[4], a[5], "boot", "resume")
	case len(a) == 7 && a[0] == "storm":
		storms(a[1], a[2], a[3], a[4], a[5], a[6])
	case len(a) == 3 && a[0] == "clones":
		weighClones(a[1], must.Get(strconv.Atoi(a[2])))
	case len(a) == 4 && a[0] == "replay":
		replay(a[1], a[2], a[3])
	default:
		log.Fatal("see go doc ./bench/resumes")
	}
}

func check(err error) {
	if err != nil {
		panic(err) // so that the farm is taken down
	}
}

type farm struct{ *rig.Rig }

// newFarm starts only the origins.
func newFarm(bin string, hosts int) farm {
	r := must.Get(rig.New(ctx, rig.Config{
		Bin: must.Get(filepath.Abs(bin)), Hosts: hosts, Dir: "/dev/shm", Namespaces: true, HostMbit: 1000, OriginMbit: 5000,
		NodeFlags: []string{"--memory=1GiB"}, Env: []string{"SWARMBOOT_MONITOR=off"},
	}))
	for _, h := range r.Hosts {
		h.Env = append(h.Env, "SWARMBOOT_DATA="+h.Data, "SWARMBOOT_ORIGINS="+r.Origins.Addrs(), "SWARMBOOT_KEY="+r.Key)
	}
	check(r.Origins.Start())
	check(r.Origins.AwaitServing(ctx))
	return farm{r}
}

func (f farm) path(name string) string { return filepath.Join(f.Dir, name) }

// start returns once the hosts serve.
func start(hosts rig.Group) {
	check(hosts.Start())
	check(hosts.Await(ctx, len(hosts)))
}

// lastLine runs swarmboot on a host.
func lastLine(host *rig.Machine, args ...string) string {
	out := must.Get(probe.Output(host.Command(ctx, args...)))
	return out[strings.LastIndexByte(out, '\n')+1:]
}

func tool(args ...string) string { return must.Get(probe.Output(probe.Command(ctx, args...))) }

// fetched returns the bytes that some hosts have had from anywhere, and from the origins.
func fetched(hosts rig.Group) (all, fromOrigins float64) {
	for _, h := range hosts {
		s := must.Get(h.Status(ctx))
		all, fromOrigins = all+float64(s.FromPeers+s.FromOrigins), fromOrigins+float64(s.FromOrigins)
	}
	return all, fromOrigins
}
