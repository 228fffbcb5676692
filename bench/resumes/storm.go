package main

import (
	"bytes"
	"encoding/json"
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
	"swarmboot/internal/lab/probe"
	"swarmboot/internal/lab/rig"
	"swarmboot/internal/lab/synth"
	"swarmboot/internal/lab/trace"
	"swarmboot/test/must"
)

// canaries is how many jobs have run before a storm, on a host that takes no part in it.
const canaries = 3

// storms runs each kind of job through Swarmboot, and then on local files, which shows what the machine allows.
func storms(bin, folder, hosts, guests, thinkScale string, kinds ...string) {
	files := must.Get(os.MkdirTemp("/dev/shm", "resumes"))
	defer os.RemoveAll(files)
	for _, name := range []string{"disk", "memory", "state"} {
		file := must.Get(os.Create(filepath.Join(files, name)))
		check(errors.Join(synth.Stream(ctx, file, must.Get(synth.Open("layout:"+filepath.Join(folder, name+".csv.gz")))), file.Close()))
	}
	hostCount, guestCount := must.Get(strconv.Atoi(hosts)), must.Get(strconv.Atoi(guests))
	for _, kind := range kinds {
		recording := filepath.Join(folder, kind+".csv.gz")
		fmt.Printf("%s x%s: %s\n", kind, thinkScale, newFarm(bin, 1+hostCount).storm(files, recording, guestCount, thinkScale, kind == "resume"))
		fmt.Printf("%s x%s, local files: %s\n", kind, thinkScale, atOnce(hostCount*guestCount, func(int) time.Time {
			cmd := probe.Command(ctx, replayer(files, recording, thinkScale)...)
			if kind == "resume" {
				cmd.Env = []string{"SWARMBOOT_PART_MEMORY=" + files + "/memory", "SWARMBOOT_PART_STATE=" + files + "/state"}
			}
			return endOf(must.Get(probe.Output(cmd)))
		}))
	}
}

func replayer(files, recording, thinkScale string) []string {
	return []string{must.Get(os.Executable()), "replay", files, recording, thinkScale}
}

// endOf reads what a replay has printed.
func endOf(line string) time.Time { return time.Unix(0, must.Get(strconv.ParseInt(line, 10, 64))) }

// atOnce runs jobs, each of which returns when it ended. The processor time is that of their commands, up to their exits.
func atOnce(count int, job func(int) time.Time) string {
	seconds := make([]float64, count)
	var jobs sync.WaitGroup
	began, used := time.Now(), childrensTime()
	for i := range seconds {
		jobs.Go(func() { seconds[i] = job(i).Sub(began).Seconds() })
	}
	jobs.Wait()
	slices.Sort(seconds)
	return fmt.Sprintf("slowest %.2f s, median %.2f s; jobs %.1f core-s", seconds[count-1], seconds[count/2], (childrensTime() - used).Seconds())
}

func childrensTime() time.Duration {
	var usage syscall.Rusage
	check(syscall.Getrusage(syscall.RUSAGE_CHILDREN, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func daemonsTime(hosts rig.Group) (seconds float64) {
	for _, h := range hosts {
		seconds += must.Get(h.Usage()).CPU
	}
	return seconds
}

func (f farm) storm(files, recording string, guests int, thinkScale string, resumes bool) string {
	defer f.Close()
	var parts []string
	if resumes {
		parts = []string{"--part", "memory=" + files + "/memory", "--part", "state=" + files + "/state"}
	}
	must.Get(f.Upload(ctx, "rc", files+"/disk", append(parts, "--force-raw")...))
	runJob := func(host *rig.Machine, thinkScale string) time.Time {
		return endOf(lastLine(host, append([]string{"run", "rc", "--"}, replayer(files, recording, thinkScale)...)...))
	}
	canary, hosts := f.Hosts[:1], f.Hosts[1:]
	start(canary)
	var image struct{ Stored float64 }
	check(json.Unmarshal([]byte(lastLine(canary[0], "inspect", "rc", "--json")), &image))
	for range canaries {
		runJob(canary[0], "0.05")
	}
	check(canary.Stop())
	start(hosts)
	before, _ := fetched(hosts)
	idle := daemonsTime(hosts)
	times := atOnce(len(hosts)*guests, func(i int) time.Time { return runJob(hosts[i%len(hosts)], thinkScale) })
	all, fromOrigins := fetched(hosts)
	perHost := 1e6 * float64(len(hosts))
	return fmt.Sprintf("%s, nodes %.1f; MB: the image %.1f, a host %.1f (%.1f beforehand), the origins %.1f, or %.2f of a host's",
		times, daemonsTime(hosts)-idle, image.Stored/1e6, all/perHost, before/perHost, fromOrigins/1e6, fromOrigins/1e6/(all/perHost))
}

func mapPrivately(path string) []byte {
	file := must.Get(os.Open(path))
	defer file.Close()
	return must.Get(syscall.Mmap(int(file.Fd()), 0, int(must.Get(file.Stat()).Size()), syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_PRIVATE))
}

type device interface {
	ReadAt(p []byte, off int64) error
	WriteAt(p []byte, off int64) error
	Flush() error
	Close() error
}

// mappedDisk is the cheapest disk that a guest could have.
type mappedDisk []byte

func (d mappedDisk) ReadAt(p []byte, off int64) error  { copy(p, d[off:]); return nil }
func (d mappedDisk) WriteAt(p []byte, off int64) error { copy(d[off:], p); return nil }
func (mappedDisk) Flush() error                        { return nil }
func (mappedDisk) Close() error                        { return nil }

func openDisk(files string) device {
	if uri := os.Getenv("SWARMBOOT_URI"); uri != "" {
		return must.Get(nbd.Dial(ctx, uri))
	}
	return mappedDisk(mapPrivately(files + "/disk"))
}

// replay is a job's command. It checks what it reads against the files, and prints the time of its end.
// It writes the bytes that were there, so every later read can be checked too.
func replay(files, recording, thinkScale string) {
	t := must.Get(trace.Load(recording))
	t.ScaleThink(must.Get(strconv.ParseFloat(thinkScale, 64)))
	disk, wantDisk := openDisk(files), mapPrivately(files+"/disk")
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
