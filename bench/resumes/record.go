package main

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"swarmboot/internal/lab/trace"
	"swarmboot/test/must"
)

const (
	// inMemory is added to the offset of a page fault, so that one trace has those and the disk's requests in their order.
	inMemory = 1 << 40
	page     = 4096
)

// stamped is a request with its time, in microseconds since 1970.
type stamped struct {
	at int64
	trace.Op
}

func record(bin, folder string) {
	f := newFarm(bin, 1)
	defer f.Close()
	host := f.Hosts[0]
	start(f.Hosts)
	fmt.Println(f.release(guestDisk(), "rc"))
	timeJob(resumeOn(host, "rc-booted"), nil)
	// The first guest keeps the pages cached, so the recorded ones hardly wait.
	timeJob(resumeOn(host, "rc-booted"), func() {
		f.recordStart("rc-booted", filepath.Join(folder, "resume.csv.gz"))
		f.recordStart("rc", filepath.Join(folder, "boot.csv.gz"))
	})
	lastLine(host, "export", "rc-booted", f.path("saved"))
	contents := map[[page]byte]int{{}: 0}
	for name, path := range map[string]string{"disk": f.path("saved"), "memory": f.path("saved.memory"), "state": f.path("saved.state")} {
		save(filepath.Join(folder, name+".csv.gz"), func(w io.Writer) error { return writeLayout(w, must.Get(os.ReadFile(path)), contents) })
	}
}

func (f farm) recordStart(image, out string) {
	var memory mapping
	var ended time.Time
	began := time.Now()
	timeJob(f.Hosts[0].Command(ctx, append([]string{"run", image, "--", "perf", "record", "-q", "-k", "CLOCK_REALTIME", "-e", "page-faults", "-c", "1", "-d", "-m", "4096", "-o", f.path("faults"), "--"},
		qemu("{drive}", "{part:seed}", "stdio", "-pidfile", f.path("pid"), "-msg", "timestamp=on", "-trace", "virtio_blk_handle_*", "-D", f.path("requests"))...)...), func() {
		ended = time.Now()
		pid := must.Get(strconv.Atoi(strings.TrimSpace(string(must.Get(os.ReadFile(f.path("pid")))))))
		memory = mappingOf(pid)
		check(syscall.Kill(pid, syscall.SIGTERM))
		time.Sleep(3 * time.Second) // perf finishes its file
	})
	all := append(diskRequests(string(must.Get(os.ReadFile(f.path("requests"))))), memory.faults(tool("perf", "script", "-i", f.path("faults"), "-F", "time,addr"))...)
	all = append(all, stamped{ended.UnixMicro(), trace.Op{Kind: trace.Flush}}) // it carries the last think time
	slices.SortStableFunc(all, func(a, b stamped) int { return cmp.Compare(a.at, b.at) })
	var t trace.Trace
	last := began.UnixMicro()
	for _, s := range all {
		if s.at <= ended.UnixMicro() {
			s.Think, last = time.Duration(s.at-last)*time.Microsecond, s.at
			t = append(t, s.Op)
		}
	}
	save(out, t.WriteCSV)
	fmt.Printf("%s: %d requests and faults, in %v\n", image, len(t), t.Think())
}

// diskRequests reads QEMU's log. The first device that it names is the disk, since the firmware boots from it.
func diskRequests(log string) (all []stamped) {
	lines := regexp.MustCompile(`@(\d+)\.(\d+):virtio_blk_handle_(read|write) vdev (\w+) req \w+ sector (\d+) nsectors (\d+)`).FindAllStringSubmatch(log, -1)
	number := func(text string) int64 { return must.Get(strconv.ParseInt(text, 10, 64)) }
	for _, m := range lines {
		if m[4] == lines[0][4] {
			all = append(all, stamped{number(m[1] + m[2]), trace.Op{Kind: strings.ToUpper(m[3])[0], Offset: 512 * number(m[5]), Length: int32(512 * number(m[6]))}})
		}
	}
	return all
}

// mapping is a snapshot's memory in a QEMU. A guest that has booted has an empty one.
type mapping struct {
	from, to int64
	pagemap  []byte
}

func mappingOf(pid int) (m mapping) {
	line := regexp.MustCompile(`(?m)^(\w+)-(\w+) .*/memory$`).FindSubmatch(must.Get(os.ReadFile(fmt.Sprintf("/proc/%d/maps", pid))))
	if line == nil {
		return m
	}
	m.from, m.to = must.Get(strconv.ParseInt(string(line[1]), 16, 64)), must.Get(strconv.ParseInt(string(line[2]), 16, 64))
	m.pagemap = make([]byte, (m.to-m.from)/page*8)
	file := must.Get(os.Open(fmt.Sprintf("/proc/%d/pagemap", pid)))
	defer file.Close()
	must.Get(file.ReadAt(m.pagemap, m.from/page*8))
	return m
}

// faults reads perf's samples. Those do not say which are writes, so that is the last fault of each page that has become private.
func (m mapping) faults(samples string) (all []stamped) {
	const filePage = 1 << 61
	seen := map[int64]bool{}
	for _, sample := range slices.Backward(regexp.MustCompile(`(\d+)\.(\d{6}): +(\w+)`).FindAllStringSubmatch(samples, -1)) {
		address, err := strconv.ParseInt(sample[3], 16, 64)
		if err != nil || address < m.from || address >= m.to {
			continue
		}
		number, kind := (address-m.from)/page, byte(trace.Read)
		if !seen[number] && binary.LittleEndian.Uint64(m.pagemap[8*number:])&filePage == 0 {
			kind = trace.Write
		}
		seen[number] = true
		all = append(all, stamped{must.Get(strconv.ParseInt(sample[1]+sample[2], 10, 64)), trace.Op{Kind: kind, Offset: inMemory + number*page, Length: page}})
	}
	slices.Reverse(all)
	return all
}

// writeLayout writes which blocks are zero or equal, as package synth reads it. contents numbers the blocks of all files.
func writeLayout(w io.Writer, data []byte, contents map[[page]byte]int) error {
	text := bytes.NewBufferString("blocks,first_content\n")
	count, first := 0, 0
	for chunk := range slices.Chunk(data, page) {
		var block [page]byte
		copy(block[:], chunk)
		number, known := contents[block]
		if !known {
			number = len(contents)
			contents[block] = number
		}
		if goesOn := first == 0 && number == 0 || first != 0 && number == first+count; count > 0 && !goesOn {
			fmt.Fprintf(text, "%d,%d\n", count, first)
			count = 0
		}
		if count == 0 {
			first = number
		}
		count++
	}
	fmt.Fprintf(text, "%d,%d\n", count, first)
	_, err := text.WriteTo(w)
	return err
}

func save(path string, write func(io.Writer) error) {
	file := must.Get(os.Create(path))
	packed := must.Get(gzip.NewWriterLevel(file, gzip.BestCompression))
	check(errors.Join(write(packed), packed.Close(), file.Close()))
}
