// Mixed measures dense hosts whose guests boot several images of uneven popularity, on less memory than their working sets need.
// Each round has new guests, which check every byte. The first round finds the hosts empty. In the last, a quarter of the
// guests scan and write while the next release of the most popular image is published, and the others boot that release.
//
//	unshare --net sh -c 'ip link set lo up && go run ./bench/mixed -bin PATH_TO_SWARMBOOT'
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"swarmboot/internal/lab/guest"
	"swarmboot/internal/lab/host"
	"swarmboot/internal/lab/local"
	"swarmboot/internal/lab/rig"
	"swarmboot/internal/lab/synth"
	"swarmboot/internal/lab/trace"
	"swarmboot/internal/lab/workload"
)

var (
	binary    = flag.String("bin", "swarmboot", "the program")
	hosts     = flag.Int("hosts", 1, "how many hosts")
	guests    = flag.Int("guests", 16, "how many guests each host has")
	images    = flag.Int("images", 4, "how many images; the nth has 1/n of the first one's guests")
	imageSize = flag.String("size", "1200MiB", "the size of each image")
	scale     = flag.Float64("scale", 0.5, "the size of a boot; 1 reads 700 MB")
	rounds    = flag.Int("rounds", 3, "how many rounds come before the release")
	seed      = flag.Uint64("seed", 1, "another seed gives other images and guests")
	nodeFlags = flag.String("node-flags", "--memory=512MiB", "the nodes' flags")
	tmpfs     = flag.Bool("tmpfs", false, "keep the hosts' data in memory, and not in TMPDIR")
	localDisk = flag.Bool("local", false, "boot from local disks instead, with no release")
)

// image is a published image and the boots of its guests.
type image struct {
	name string
	*workload.Workload
}

type farm struct {
	*rig.Rig
	images []image
	guests atomic.Int64 // so far
}

func main() {
	flag.Parse()
	if err := run(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func newImage(number, release int) (image, error) {
	w, err := workload.New(workload.Spec{
		Image: fmt.Sprintf("gen:%s,seed=%d,release=%d", *imageSize, *seed*1000+uint64(number), release),
		Think: *scale, Hosts: *hosts, Guests: *guests, Scale: *scale, Private: 0.03, Seed: *seed, Depth: 1,
	})
	return image{fmt.Sprintf("image%d-%d", number, release), w}, err
}

func run(ctx context.Context) error {
	r, err := rig.New(ctx, rig.Config{Bin: *binary, Hosts: *hosts, Tmpfs: *tmpfs, NodeFlags: strings.Fields(*nodeFlags)})
	if err != nil {
		return err
	}
	defer r.Close()
	f := &farm{Rig: r}
	for number := range *images {
		image, err := newImage(number, 1)
		if err == nil && !*localDisk {
			_, err = f.Publish(ctx, image.name, image.Image)
		}
		if err != nil {
			return err
		}
		f.images = append(f.images, image)
	}
	if err := f.Up(ctx); err != nil {
		return err
	}
	for round := range *rounds {
		if err := f.storm(ctx, fmt.Sprint("round ", round+1), *guests, f.popular); err != nil {
			return err
		}
	}
	if *localDisk {
		return nil
	}
	return f.release(ctx)
}

// popular deals a host's slots out to the images by Zipf's law.
func (f *farm) popular(slot int) image {
	sums := []float64{1}
	for n := 2; n <= len(f.images); n++ {
		sums = append(sums, sums[n-2]+1/float64(n))
	}
	i, _ := slices.BinarySearch(sums, (float64(slot)+0.5)/float64(*guests)*slices.Max(sums))
	return f.images[i]
}

// storm boots some guests on every host at once, and prints how that went.
func (f *farm) storm(ctx context.Context, title string, slots int, imageOf func(slot int) image) error {
	var servers []host.Server
	for _, machine := range f.Hosts {
		if !*localDisk {
			servers = append(servers, machine.Node)
			continue
		}
		disks := local.New()
		defer disks.Close()
		for slot := range slots {
			if err := disks.Add(ctx, machine.Node, imageOf(slot).Image, fmt.Sprint("vm", slot)); err != nil {
				return err
			}
		}
		servers = append(servers, disks)
	}
	cpuBefore, _ := usage(ctx, servers)
	start, boots := time.Now(), make([]time.Duration, len(servers)*slots)
	var all errgroup.Group
	for i := range boots {
		server, vm, image, id := servers[i/slots], fmt.Sprint("vm", i%slots), imageOf(i%slots), int(f.guests.Add(1))
		all.Go(func() error {
			result := guest.Boot(ctx, image.guestOn(server, vm, id), start, image.Trace(id))
			boots[i] = result.Boot
			return result.Err()
		})
	}
	if err := all.Wait(); err != nil {
		return err
	}
	cpu, peak := usage(ctx, servers)
	slices.Sort(boots)
	fmt.Printf("%s: slowest boot %.2f s, median %.2f s, servers %.1f CPU-s, peak %d MiB\n",
		title, slices.Max(boots).Seconds(), boots[len(boots)/2].Seconds(), cpu-cpuBefore, peak>>20)
	for i := range boots {
		all.Go(func() error { return servers[i/slots].Detach(ctx, fmt.Sprint("vm", i%slots)) })
	}
	return all.Wait()
}

func (m image) guestOn(server host.Server, vm string, id int) guest.Config {
	return guest.Config{ID: id, Image: m.Source, Timeout: time.Minute,
		Attach: func(ctx context.Context) (string, error) { return server.Attach(ctx, m.name, vm) }}
}

// usage returns the servers' processor time, and the largest peak of their memory.
func usage(ctx context.Context, servers []host.Server) (cpu float64, peak int64) {
	for _, server := range servers {
		reading, _ := server.Read(ctx) // the guests notice a server that is gone
		cpu, peak = cpu+reading.CPU, max(peak, reading.PeakRSS)
	}
	return cpu, peak
}

// release publishes the next release from a file, and boots it beside jobs that never pause.
func (f *farm) release(ctx context.Context) error {
	next, err := newImage(0, 2)
	if err != nil {
		return err
	}
	file, err := os.Create(filepath.Join(f.Dir, "next.raw"))
	if err != nil {
		return err
	} else if err := synth.Stream(ctx, file, next.Source); err != nil {
		return err
	} else if err := file.Close(); err != nil {
		return err
	}
	busy := *guests / 4
	var jobs errgroup.Group
	var scanned atomic.Int64
	var over atomic.Bool
	for i := range len(f.Hosts) * busy {
		image := f.images[i%len(f.images)]
		config := image.guestOn(f.Hosts[i/busy].Node, fmt.Sprint("job", i), int(f.guests.Add(1)))
		config.Progress = &scanned
		jobs.Go(func() error { return scanAndWrite(ctx, config, &over) })
	}
	time.Sleep(time.Second)
	start, before := time.Now(), scanned.Load()
	_, err = f.Upload(ctx, next.name, file.Name())
	if err == nil {
		err = f.storm(ctx, "release", *guests-busy, func(int) image { return next })
	}
	wait := time.Since(start).Seconds()
	fmt.Printf("release: whole wait %.2f s, while the jobs read %.0f MB/s\n", wait, float64(scanned.Load()-before)/1e6/wait)
	over.Store(true)
	return errors.Join(err, jobs.Wait())
}

// scanAndWrite reads runs of 16 MiB from all over a disk, at up to 128 MB/s. It writes an eighth as much, and flushes after each run.
func scanAndWrite(ctx context.Context, config guest.Config, over *atomic.Bool) error {
	const run, request = 16 << 20, 128 << 10
	job, random := guest.New(config), rand.New(rand.NewPCG(*seed, uint64(config.ID)))
	defer job.Close()
	for !over.Load() {
		var steps trace.Trace
		from := random.Int64N(config.Image.Size()/run) * run
		for offset := from; offset < from+run; offset += request {
			steps = append(steps, trace.Op{Think: time.Millisecond, Kind: trace.Read, Offset: offset, Length: request})
			if random.IntN(8) == 0 {
				steps = append(steps, trace.Op{Kind: trace.Write, Offset: random.Int64N(config.Image.Size()/request) * request, Length: request})
			}
		}
		if err := job.Replay(ctx, time.Now(), append(steps, trace.Op{Kind: trace.Flush})).Err(); err != nil {
			return err
		}
	}
	return job.Audit(ctx).Err()
}
