// Queued prints how many random requests of 4 KiB a disk answers in a second. The disk is an NBD URI, or the path of a vhost-user socket,
// which fio cannot use. bench/queued.sh runs it.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"swarmboot/internal/lab/guest"
)

const block, duration = 4 << 10, 2 * time.Second

var (
	depth = flag.Int("depth", 32, "how many requests are in flight")
	write = flag.Bool("write", false, "write instead of reading")
)

func main() {
	flag.Parse()
	disk, err := guest.Dial(context.Background(), flag.Arg(0))
	if err != nil {
		log.Fatal(err)
	}
	request := disk.ReadAt
	if *write {
		request = disk.WriteAt
	}
	var answered atomic.Int64
	var all errgroup.Group
	start := time.Now()
	for range *depth {
		all.Go(func() (err error) {
			for buf := make([]byte, block); err == nil && time.Since(start) < duration; answered.Add(1) {
				err = request(buf, rand.Int64N(disk.Size()/block)*block)
			}
			return err
		})
	}
	if err := all.Wait(); err != nil {
		log.Fatal(err)
	}
	fmt.Printf("%.0f\n", float64(answered.Load())/time.Since(start).Seconds())
}
