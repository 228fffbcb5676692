package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"

	"swarmboot/internal/platform/process"
	"swarmboot/test/must"
)

// weighClones has real clones do the job on one empty host, and then adds up the kernel's accounts of their memory.
func weighClones(bin string, count int) {
	f := newFarm(bin, 2)
	defer f.Close()
	start(f.Hosts[:1])
	f.release(guestDisk(), "rc1")
	check(f.Hosts[:1].Stop())
	start(f.Hosts[1:])

	var working, running sync.WaitGroup
	var mu sync.Mutex
	var answers []float64
	weighed := make(chan struct{})
	working.Add(count)
	for range count {
		running.Go(func() {
			answered, _ := timeJob(resumeOn(f.Hosts[1], "rc1-booted"), func() { working.Done(); <-weighed })
			mu.Lock()
			defer mu.Unlock()
			answers = append(answers, answered)
		})
	}
	working.Wait()
	var resident, proportional, written, mostRead float64
	files := map[string]bool{}
	for _, id := range process.Of(os.Getpid()).Descendants() {
		if file, mb := guestMemory(id.PID); file != "" {
			files[file] = true
			resident, proportional, written = resident+mb["Rss:"], proportional+mb["Pss:"], written+mb["Anonymous:"]
			mostRead = max(mostRead, mb["Rss:"]-mb["Anonymous:"])
		}
	}
	close(weighed)
	running.Wait()
	fmt.Printf("%d clones map %d file, and answered in %s s; MB only read: %.1f in all mappings, %.1f in the largest, %.1f on the host; MB written: %.1f each\n",
		count, len(files), spread(answers), resident-written, mostRead, proportional-written, written/float64(count))
}

// guestMemory returns the device and inode of the saved memory that a process maps, if any, and that mapping's megabytes by kind.
func guestMemory(pid int) (file string, mb map[string]float64) {
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/smaps", pid)) // one that has ended maps nothing
	mb, isMemory := map[string]float64{}, false
	for line := range strings.Lines(string(text)) {
		switch fields := strings.Fields(line); {
		case !strings.HasSuffix(fields[0], ":"): // a mapping's heading
			isMemory = filepath.Base(fields[len(fields)-1]) == "memory"
			if isMemory {
				file = fields[3] + " " + fields[4]
			}
		case isMemory && fields[len(fields)-1] == "kB":
			mb[fields[0]] += must.Get(strconv.ParseFloat(fields[1], 64)) * 1024 / 1e6
		}
	}
	return file, mb
}
