// Bare measures the floor of a dense host. It stands in for swarmboot, and serves every guest from a plain copy of the image that is
// in memory before the clock starts. It fetches, checks, decodes and stores nothing. journal/dense-hosts.md has its figures.
//
//	bench/dense.sh 200 0.3 --local --bin BARE    which counts the server's processor time once for each guest
//	BARE_IMAGE=FILE BARE node --data DIR         for a harness that goes on with status, attach and detach
package main

import (
	"errors"
	"fmt"
	"io"
	"log"
	"math"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"swarmboot/internal/disk/nbd"
	"swarmboot/internal/lab/synth"
	"swarmboot/internal/platform/awake"
	"swarmboot/internal/platform/slab"
)

func main() {
	if len(os.Args) < 3 {
		log.Fatal("give the arguments of a swarmboot command")
	}
	if err := run(os.Args[1:]); err != nil {
		log.Fatal(err)
	}
}

func run(args []string) error {
	after := func(word string) string { return args[slices.Index(args, word)+1] }
	socket := filepath.Join(after("--data"), "nbd")
	switch args[0] {
	case "node":
		return serve(os.Getenv("BARE_IMAGE"), socket)
	case "lab": // The lab starts a server for each guest, and the first one serves them all.
		socket = filepath.Join(after("--dir"), "../nbd")
		if err := os.Symlink(socket, filepath.Join(after("--dir"), "nbd")); err != nil {
			return err
		}
		if _, err := os.Stat(socket); err != nil {
			return serve(after("serve"), socket)
		}
		time.Sleep(math.MaxInt64)
	case "origin":
		time.Sleep(math.MaxInt64)
	case "status":
		fmt.Printf(`{"members":%d}`, math.MaxInt32)
		_, err := os.Stat(socket)
		return err
	case "publish":
		fmt.Println("nothing is published")
		return os.MkdirAll(after("--store"), 0o700)
	case "attach":
		fmt.Println(nbd.URI(after("--vm"), socket))
	}
	return nil
}

func serve(ref, socket string) error {
	source, err := synth.Open(ref)
	if err != nil {
		return err
	}
	memory, err := unix.Mmap(-1, 0, int(source.Size())+writeRoom, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		return err
	}
	_ = unix.Madvise(memory, unix.MADV_HUGEPAGE) // Small pages work too.
	slab.Touch(memory)
	image := memory[:source.Size()]
	if _, err := source.ReadAt(image, 0); err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	listener, err := net.ListenUnix("unix", &net.UnixAddr{Name: socket})
	if err != nil {
		return err
	}
	awake.FitTurns(false)
	if held, err := awake.Hold(); err == nil {
		defer held.Close()
	}
	return serveGuests(listener, &host{image: image, blocks: memory[len(image):]})
}
