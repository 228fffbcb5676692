package faults

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"swarmboot/internal/lab/probe"
	"swarmboot/internal/lab/rig"
	"swarmboot/internal/lab/rigtest"
)

func system(argv ...string) error {
	_, err := probe.Output(exec.Command(argv[0], argv[1:]...))
	return err
}

// cacheDisk is a file system that holds one host's cache alone.
type cacheDisk string

// mountCache takes mount's arguments, less the folder.
func (f *farm) mountCache(m *rig.Machine, args ...string) cacheDisk {
	rigtest.NeedRoot(f.t)
	dir := filepath.Join(m.Data, "cache")
	f.must(os.Mkdir(dir, 0o700))
	f.must(system(append(append([]string{"mount"}, args...), dir)...))
	f.t.Cleanup(func() { f.must(syscall.Unmount(dir, syscall.MNT_DETACH)) })
	return cacheDisk(dir)
}

// freezableCache is ext4 on a loop device. While it is frozen, every write to it hangs.
func (f *farm) freezableCache(m *rig.Machine) cacheDisk {
	rigtest.NeedRoot(f.t)
	file := filepath.Join(f.Dir, m.Name+".ext4")
	f.must(system("mkfs.ext4", "-q", file, "256M"))
	disk := f.mountCache(m, "-o", "loop", file)
	f.t.Cleanup(func() { _ = disk.thaw() }) // it may not be frozen
	return disk
}

func (d cacheDisk) freeze() error { return system("fsfreeze", "--freeze", string(d)) }
func (d cacheDisk) thaw() error   { return system("fsfreeze", "--unfreeze", string(d)) }

// fill takes all of an 8 MiB disk, as another program might: first the free space, and then what the cache gives up.
func (d cacheDisk) fill() error {
	file, err := os.Create(filepath.Join(string(d), "other"))
	if err != nil {
		return err
	}
	defer file.Close()
	for taken, began := 0, time.Now(); taken < 8*mib; time.Sleep(time.Millisecond) {
		n, err := file.Write(make([]byte, 8*mib))
		if taken += n; err != nil && !errors.Is(err, syscall.ENOSPC) || time.Since(began) > 20*time.Second {
			return errors.Join(errors.New("the disk did not fill"), err)
		}
	}
	return nil
}

// A sick cache disk excuses nobody: its own host's guests keep their deadline.
func TestTheCacheDisk(t *testing.T) {
	// A quarter of a cache may linger in memory. A larger one would hold these boots, and leave its disk untouched.
	const mayLinger = 4 * mib
	writing := rig.Config{NodeFlags: []string{fmt.Sprint("--cache-size=", 4*mayLinger)}}
	t.Run("fills", func(t *testing.T) {
		f := stormFarm(t, writing)
		disks := map[*rig.Machine]cacheDisk{}
		for _, m := range f.Hosts {
			disks[m] = f.mountCache(m, "-t", "tmpfs", "-o", "size=8m", "tmpfs")
		}
		f.up()
		f.storm(nil, func() error { return f.Hosts.Each(func(m *rig.Machine) error { return disks[m].fill() }) }, nil)
		if cache := f.status(f.Hosts[0]).Cache; cache.WriteErrors == 0 {
			t.Errorf("no write failed: %+v", cache)
		}
	})
	t.Run("hangs", func(t *testing.T) {
		f := stormFarm(t, writing)
		disk := f.freezableCache(f.Hosts[0])
		f.up()
		f.storm(nil, disk.freeze, func() error {
			if f.status(f.Hosts[0]).Cache.Buffered <= mayLinger {
				t.Error("nothing waits for the disk")
			}
			return disk.thaw()
		})
		f.until("the cache is written out", func() bool { return f.status(f.Hosts[0]).Cache.Buffered == 0 })
	})
	t.Run("is slow", func(t *testing.T) {
		f := stormFarm(t, writing)
		disk, stop, stopped := f.freezableCache(f.Hosts[0]), t.Context().Done(), make(chan error, 1)
		f.up()
		go func() {
			for {
				err := disk.freeze()
				select {
				case <-stop:
					stopped <- errors.Join(err, disk.thaw())
					return
				case <-time.After(400 * time.Millisecond):
					if err = errors.Join(err, disk.thaw()); err != nil {
						stopped <- err
						return
					}
				}
			}
		}()
		t.Cleanup(func() { f.must(<-stopped) })
		f.storm(nil, func() error { return nil }, nil)
	})
	t.Run("is smaller than a boot", func(t *testing.T) {
		f := stormFarm(t, rig.Config{NodeFlags: []string{"--cache-size=4MiB"}})
		f.up()
		f.storm(nil, func() error { return nil }, nil)
		if cache := f.status(f.Hosts[0]).Cache; cache.Evicted == 0 || cache.Bytes > 4*mib {
			t.Errorf("the cache should have kept to its limit by evicting: %+v", cache)
		}
	})
}

func TestFastSourcesAndAHungDiskLeaveMemoryBounded(t *testing.T) {
	t.Parallel()
	f := newFarm(t, "gen:768MiB", rig.Config{Hosts: 1, NodeFlags: []string{"--memory=256MB"}})
	host := f.Hosts[0]
	hang := f.hangableCache(host)
	f.up()
	f.boot(f.Hosts, scan(64*mib)) // gives the disk something to read
	f.must(f.Hosts.Stop(), f.Hosts.Start())
	f.await(f.Hosts, 1)
	hang()
	f.boot(f.Hosts, scan(768*mib))
	usage, err := host.Usage()
	f.must(err)
	if t.Logf("fetched %d MB in %d MB of memory", f.fetched(host)/1e6, usage.PeakRSS/1e6); usage.PeakRSS > 256e6 || f.fetched(host) < 256e6 {
		t.Error("want over 256 MB fetched, in at most 256 MB")
	}
}

func TestACacheHealsAndARestartFetchesNothing(t *testing.T) {
	t.Parallel()
	f := newFarm(t, "gen:64MiB", rig.Config{Hosts: 1})
	host := f.Hosts[0]
	_, stored := f.pieces()
	pass := func(end func(rig.Group) error) (fetched int64) {
		f.must(end(f.Hosts))
		f.up()
		f.boot(f.Hosts, scan(64*mib))
		f.until("the cache is written out", func() bool { return f.status(host).Cache.Buffered == 0 })
		return f.fetched(host)
	}
	for _, damage := range []func(rig.Group) error{rig.Group.Wipe, rig.Group.Corrupt} {
		// Only a new plan, of a few kilobytes, may be fetched by a host that holds the image.
		if repair, again := pass(damage), pass(rig.Group.Kill); repair < stored/100 || again > stored/1000 {
			t.Errorf("of %d bytes, %d were fetched after damage and %d after the next crash", stored, repair, again)
		}
	}
}
