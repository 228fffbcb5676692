package main

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"

	"swarmboot/internal/disk/nbd"
	"swarmboot/internal/lab/rig"
	"swarmboot/internal/lab/synth"
	"swarmboot/internal/lab/trace"
	"swarmboot/test/must"
)

// canaries is how many jobs have run before a storm, on a host that takes no part in it.
const canaries = 3

func storms(bin, folder, hosts, guests, thinkScale string) {
	files := must.Get(os.MkdirTemp("/dev/shm", "resumes"))
	defer os.RemoveAll(files)
	for _, name := range []string{"disk", "memory", "state"} {
		file := must.Get(os.Create(filepath.Join(files, name)))
		check(errors.Join(synth.Stream(ctx, file, must.Get(synth.Open("layout:"+filepath.Join(folder, name+".csv.gz")))), file.Close()))
	}
	for _, kind := range []string{"boot", "resume"} {
		f := newFarm(bin, 1+must.Get(strconv.Atoi(hosts)))
		fmt.Println(kind, "storm, thinking x", thinkScale+":", f.storm(files, filepath.Join(folder, kind+".csv.gz"), must.Get(strconv.Atoi(guests)), thinkScale, kind == "resume"))
	}
}

func (f farm) storm(files, recording string, guests int, thinkScale string, resumes bool) string {
	defer f.Close()
	var parts []string
	if resumes {
		parts = []string{"--part", "memory=" + files + "/memory", "--part", "state=" + files + "/state"}
	}
	must.Get(f.Upload(ctx, "rc", files+"/disk", append(parts, "--force-raw")...))
	runJob := func(host *rig.Machine, thinkScale string) time.Time {
		return time.Unix(0, must.Get(strconv.ParseInt(lastLine(host, "run", "rc", "--", must.Get(os.Executable()), "replay", files, recording, thinkScale), 10, 64)))
	}
	canary, hosts := f.Hosts[:1], f.Hosts[1:]
	start(canary)
	runJob(canary[0], "0.05")
	oneCopy, _ := fetched(canary)
	for range canaries - 1 {
		runJob(canary[0], "0.05")
	}
	check(canary.Stop())
	start(hosts)
	before, _ := fetched(hosts)

	seconds := make([]float64, len(hosts)*guests)
	var jobs sync.WaitGroup
	began := time.Now()
	for i := range seconds {
		jobs.Go(func() { seconds[i] = runJob(hosts[i%len(hosts)], thinkScale).Sub(began).Seconds() })
	}
	jobs.Wait()
	all, fromOrigins := fetched(hosts)
	return fmt.Sprintf("slowest %.2f s, median %.2f s; a host fetched %.1f MB (%.1f beforehand, %.1f when alone); origins sent %.2f of a host's",
		slices.Max(seconds), slices.Sorted(slices.Values(seconds))[len(seconds)/2], all/1e6/float64(len(hosts)), before/1e6/float64(len(hosts)), oneCopy/1e6,
		fromOrigins/(all/float64(len(hosts))))
}

func mapPrivately(path string) []byte {
	file := must.Get(os.Open(path))
	defer file.Close()
	return must.Get(syscall.Mmap(int(file.Fd()), 0, int(must.Get(file.Stat()).Size()), syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_PRIVATE))
}

// replay is a job's command. It checks what it reads against the files, and prints the time of its end.
// It writes the bytes that were there, so every later read can be checked too.
func replay(files, recording, thinkScale string) {
	t := must.Get(trace.Load(recording))
	t.ScaleThink(must.Get(strconv.ParseFloat(thinkScale, 64)))
	disk, wantDisk := must.Get(nbd.Dial(ctx, os.Getenv("SWARMBOOT_URI"))), mapPrivately(files+"/disk")
	var memory, wantMemory []byte
	right := true
	if path := os.Getenv("SWARMBOOT_PART_MEMORY"); path != "" {
		memory, wantMemory = mapPrivately(path), mapPrivately(files+"/memory")
		right = bytes.Equal(must.Get(os.ReadFile(os.Getenv("SWARMBOOT_PART_STATE"))), mapPrivately(files+"/state"))
	}
	var owed time.Duration // a short sleep would last too long
	var buffer []byte
	for _, op := range t {
		owed += op.Think
		if owed > time.Millisecond {
			began := time.Now()
			time.Sleep(owed)
			owed -= time.Since(began)
		}
		switch at := op.Offset - inMemory; {
		case op.Kind == trace.Flush:
			check(disk.Flush())
		case at >= 0:
			if op.Kind == trace.Write {
				memory[at] = wantMemory[at]
			}
			right = right && bytes.Equal(memory[at:][:page], wantMemory[at:][:page])
		case op.Kind == trace.Write:
			check(disk.WriteAt(wantDisk[op.Offset:op.End()], op.Offset))
		default:
			buffer = slices.Grow(buffer[:0], int(op.Length))[:op.Length]
			check(disk.ReadAt(buffer, op.Offset))
			right = right && bytes.Equal(buffer, wantDisk[op.Offset:op.End()])
		}
	}
	if !right {
		panic("a read gave wrong bytes")
	}
	fmt.Println(time.Now().UnixNano())
	disk.Close()
}
