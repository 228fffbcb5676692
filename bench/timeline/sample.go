package main

import (
	"context"
	"crypto/sha256"
	"errors"
	"maps"
	"math"
	"runtime"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"

	"swarmboot/internal/lab/record"
	"swarmboot/internal/platform/retry"
)

const period = 250 * time.Millisecond

// machine is what one machine did during a storm.
type machine struct {
	Role  string
	Hosts []string
	Cores int
	// Speed is the MB that one core hashed in a second, before the storm. It tells a slow machine from a busy one.
	Speed float64
	// Samples[i] has the counters at i periods after the start.
	Samples []counters
}

// counters only grow. Times are in seconds.
type counters map[string]float64

// programPrefix begins the counter of one program's processor time.
const programPrefix = "program "

func sampleMachine(role, hosts, card string, start time.Time, lasting time.Duration, out string) error {
	m := machine{Role: role, Hosts: strings.Fields(hosts), Cores: runtime.NumCPU(), Speed: hashingSpeed()}
	programs := programTimes{used: map[int]float64{}, total: counters{}}
	for at := start; !at.After(start.Add(lasting)); at = at.Add(period) {
		retry.SleepUntil(context.Background(), at)
		now, err := readCounters(card)
		if err := errors.Join(err, programs.update()); err != nil {
			return err
		}
		maps.Copy(now, programs.total)
		for name, value := range now {
			now[name] = math.Round(value*1000) / 1000 // keeps the file small
		}
		m.Samples = append(m.Samples, now)
	}
	return record.Save(out, m)
}

func hashingSpeed() float64 {
	const rounds = 200
	data, began := make([]byte, 1e6), time.Now()
	for range rounds {
		sha256.Sum256(data)
	}
	return rounds / time.Since(began).Seconds()
}

func readCounters(card string) (counters, error) {
	proc, procErr := procfs.NewDefaultFS()
	devices, devicesErr := blockdevice.NewDefaultFS()
	if err := errors.Join(procErr, devicesErr); err != nil {
		return nil, err
	}
	stat, statErr := proc.Stat()
	cards, cardsErr := proc.NetDev()
	disks, disksErr := devices.ProcDiskstats()
	cpu := stat.CPUTotal
	now := counters{
		"computing": cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ, "stolen": cpu.Steal, "iowait": cpu.Iowait,
		"sent": float64(cards[card].TxBytes) / 1e6, "received": float64(cards[card].RxBytes) / 1e6,
	}
	for _, disk := range disks {
		if strings.HasPrefix(disk.DeviceName, "loop") || strings.HasPrefix(disk.DeviceName, "dm-") { // their traffic counts again below them
			continue
		}
		now["disk busy"] += float64(disk.IOsTotalTicks) / 1e3
		now["disk read"] += float64(disk.ReadSectors) * 512 / 1e6
		now["disk written"] += float64(disk.WriteSectors) * 512 / 1e6
	}
	return now, errors.Join(statErr, cardsErr, disksErr)
}

// programTimes adds up the processor time of each program, and keeps that of processes which have ended.
type programTimes struct {
	used    map[int]float64 // by process ID, at the last update
	total   counters
	started bool
}

func (p *programTimes) update() error {
	processes, err := procfs.AllProcs()
	for _, process := range processes {
		stat, err := process.Stat()
		if err != nil { // it has ended
			continue
		}
		if more := stat.CPUTime() - p.used[process.PID]; p.started && more > 0 {
			p.total[programPrefix+programOf(process, stat)] += more
		}
		p.used[process.PID] = stat.CPUTime()
	}
	p.started = true
	return err
}

// programOf names Swarmboot's processes by their command, and lumps the kernel's threads together.
func programOf(process procfs.Proc, stat procfs.ProcStat) string {
	args, _ := process.CmdLine()
	switch {
	case len(args) == 0:
		return "kernel"
	case strings.HasPrefix(stat.Comm, "swarmboot") && len(args) > 1:
		return args[1]
	}
	return stat.Comm
}
