package main

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strconv"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/lab/probe"
)

// The pieces of real images of 80 and 490 GB.
const (
	largeImage = 1_300_000
	hugeImage  = 8_000_000
)

// realShare of a real release's pieces are new.
const realShare = 0.04

func releases(count int) history {
	return history{images: count, pieces: largeImage, fresh: max(1, int(largeImage**scale))}
}

// publishBesideReleases times small publishes beside 2,000 releases, and beside 20. Few of their pieces are new, to save room.
// The first ones come while the origins check their images, which on a first start keeps every core busy.
func (t *trial) publishBesideReleases() {
	for _, count := range []int{20, t.scaled(2000)} {
		h := history{images: count, pieces: largeImage, fresh: 400}
		t.subject = fmt.Sprintf("%d releases of 80 GB, just started", count)
		t.open(h.store(), 2, 0)
		check(t.Origins.Start())
		t.awaitImages(h)
		t.reportPublishes(3)
		t.subject = fmt.Sprintf("%d releases of 80 GB", count)
		t.startOrigins()
		t.settle(t.Origins[0])
		t.reportPublishes(9)
	}
}

// upkeep times the starts of two origins with 300 releases, and a collection.
func (t *trial) upkeep() { t.keepUp(releases(t.scaled(300)), 2) }

// year is upkeep for the 4,400 releases of a year, on one origin. Its store takes 55 GB unless -new is lowered, which keeps the number of packs.
func (t *trial) year() {
	h := releases(t.scaled(4400))
	h.packed = max(1, int(packPieces**scale/realShare))
	t.keepUp(h, 1)
	t.settle(t.Origins[0])
	t.reportIdle()
	took, err := t.do("images")
	t.reportTime("images", took, err)
	took, err = t.do("inspect", imageName(0))
	t.reportTime("inspect", took, err)
	took, err = t.do("backup", "--store", t.Origins[0].Data, "--out", filepath.Join(t.Dir, "backup"), "--reuse", h.store())
	t.reportTime("backup --reuse of 0.6.0's files", took, err)
	t.startHost(t.Hosts[0])
	took, err = t.job(imageName(0), "read 0 4k")
	t.reportTime("a job on the oldest release", took, err)
}

func (t *trial) keepUp(h history, origins int) {
	t.subject = fmt.Sprintf("%d releases of 80 GB, %g%% new", h.images, 100**scale)
	t.open(h.store(), origins, 1)
	t.reportTime("from the first start until all can be tagged", t.startOrigins(), nil)
	t.awaitImages(h)
	t.settle(t.Origins[0])
	t.reportPeak("peak memory in the first start")
	check(t.Origins.Stop())
	t.reportTime("from a restart until all can be tagged", t.startOrigins(), nil)
	t.settle(t.Origins[0])
	t.reportPublishes(3)
	t.reportPeak("peak memory after publishes")

	must(t.do("rm", imageName(1)))
	collected := make(chan struct{})
	var took, longest time.Duration
	var gcErr, publishErr error
	go func() {
		defer close(collected)
		took, gcErr = t.do("gc", "--grace=0")
	}()
	for done := false; !done; {
		waited, err := t.publish("--parent", imageName(h.images-1))
		longest, publishErr = max(longest, waited), errors.Join(publishErr, err)
		select {
		case <-collected:
			done = true
		case <-time.After(250 * time.Millisecond):
		}
	}
	t.reportTime("gc after one rm", took, gcErr)
	t.reportTime("longest publish beside gc", longest, publishErr)
	t.reportPeak("peak memory after gc")
}

// backup times a backup of 108 releases, of which an earlier backup lacks only 5 MiB.
func (t *trial) backup() {
	h := releases(t.scaled(108))
	t.subject = fmt.Sprintf("%d releases of 80 GB, %g%% new", h.images, 100**scale)
	t.open(h.store(), 1, 0)
	t.startOrigins()
	t.awaitImages(h)
	t.settle(t.Origins[0])
	earlier := h.store()
	for _, what := range []string{"backup --reuse of 0.6.0's files", "backup --reuse of its own backup"} {
		for range 5 {
			must(t.publish("--parent", imageName(0)))
		}
		out := filepath.Join(t.Dir, fmt.Sprint("backup", t.published))
		took, err := t.do("backup", "--store", t.Origins[0].Data, "--out", out, "--reuse", earlier)
		t.reportTime(what, took, err)
		earlier = out
	}
}

// oneImage starts an origin with an image of 80 GB.
func (t *trial) oneImage(hosts int) {
	t.subject = fmt.Sprintf("an image of %d GB", t.scaled(80))
	t.open(history{images: 1, pieces: t.scaled(largeImage)}.store(), 1, hosts)
	t.startOrigins()
}

// commit measures what commits of 4 KiB cost the origin.
func (t *trial) commit() {
	t.oneImage(1)
	t.startHost(t.Hosts[0])
	for i, what := range []string{"the origin's time for a first commit of 4 KiB", "the origin's time for a second"} {
		t.settle(t.Origins[0])
		before := cpuOf(t.Origins[0])
		must(t.job(imageName(0), fmt.Sprintf("write -P %d 0 4k", i+1), fmt.Sprint("--commit=commit", i)))
		t.settle(t.Origins[0])
		t.report(what, "%.2f CPU-s", cpuOf(t.Origins[0])-before)
	}
}

// names measures two origins and a host with 50,000 commits of a tiny image, and with 500.
func (t *trial) names() {
	for _, count := range []int{500, t.scaled(50_000)} {
		h := history{images: count, pieces: 4, fresh: 1, commits: true, sharing: *sharing}
		t.subject = fmt.Sprintf("%d names", count)
		t.open(h.store(), 2, 1)
		t.reportTime("from the first start until all can be tagged", t.startOrigins(), nil)
		t.awaitImages(h)
		t.startHost(t.Hosts[0])
		t.settle(t.Origins[0])
		t.reportIdle()
		t.reportPublishes(9)
		took, err := t.do("tag", imageName(0), "latest")
		t.reportTime("tag", took, err)
		took, err = t.job("latest", "write -P 1 0 4k", "--commit=commit")
		t.reportTime("a job with a commit", took, err)
		took, err = t.do("images")
		t.reportTime("images", took, err)
		took, err = t.do("gc", "--keep-last=100", "--grace=0")
		t.reportTime("gc --keep-last 100", took, err)
		t.reportPeak("peak memory")
	}
}

// hugeImage sends a first image of 490 GB through the real publisher. Each piece is one block, and holes end it.
func (t *trial) hugeImage() {
	const step = 5 * piece.BlockSize
	pieces := t.scaled(hugeImage)
	t.subject = fmt.Sprintf("a first image of %d GB", t.scaled(490))
	t.open("", 1, 0)
	check(errors.Join(t.Origins.Start(), t.Origins.AwaitServing(t.ctx)))
	image, feed := io.Pipe()
	defer image.Close()
	go func() {
		w, chunk := bufio.NewWriterSize(feed, 1<<20), make([]byte, step)
		for i := range pieces {
			binary.LittleEndian.PutUint64(chunk[numberAt:], uint64(i+1))
			if _, err := w.Write(chunk); err != nil {
				break
			}
		}
		feed.CloseWithError(w.Flush())
	}()
	cmd := t.command("publish", "-", "--format=raw", "--name=huge", "--codec=lz4", "--size", strconv.Itoa(pieces*step))
	cmd.Stdin = image
	must(probe.Output(cmd))
	t.report("the origin's time", "%.1f CPU-s", cpuOf(t.Origins[0]))
	t.reportPeak("peak memory")
}

// join measures what other hosts' joining its rack costs a host that has placed an image of 80 GB.
func (t *trial) join() {
	t.oneImage(5)
	warm := t.Hosts[0]
	warm.Flags = []string{"--no-keep-awake", "--memory=4GiB", "--cache-size=200GiB"}
	t.startHost(warm)
	must(t.do("warm", imageName(0), "--farm", "--wait"))
	cost := func(what string, change func()) {
		t.settle(warm)
		before := cpuOf(warm)
		change()
		time.Sleep(8 * time.Second) // a host lets the roster settle
		t.settle(warm)
		t.report("a warm host's time "+what, "%.2f CPU-s", cpuOf(warm)-before)
	}
	cost("while nothing happens", func() {})
	for _, host := range t.Hosts[1:] { // some only take slots from it, and others also give it a few
		cost("for each join in its rack", func() { t.startHost(host) })
	}
}
