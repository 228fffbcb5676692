package history

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/lab/probe"
	"swarmboot/internal/lab/synth"
	"swarmboot/internal/platform/retry"
	"swarmboot/test/history/check"
	"swarmboot/test/poll"
)

const (
	keepLast  = 3
	tag       = "latest"
	exitRetry = 75
)

type image struct {
	name    string
	content string // equal for equal bytes
	source  synth.Source
	deep    bool // it is published with pages so small that its index has three levels or more
}

// newImage makes the nth image. Every other one shares nothing with those before, so that reads keep missing.
func (f *farm) newImage(n int) *image { return f.newImageOf(n, synth.MinSize) }

func (f *farm) newImageOf(n int, size int64) *image {
	spec := synth.Spec{Size: size, Seed: f.seed<<20 + uint64(n/2), Release: 1 + n%2}
	source, _ := spec.Build()
	return &image{name: fmt.Sprint("rc", n), content: spec.String(), source: source, deep: n%4 >= 2}
}

// result is the part of the commands' JSON that the record keeps.
type result struct {
	URI       string          `json:"uri"`
	VhostUser string          `json:"vhost_user"`
	Digest    piece.Name      `json:"digest"`
	Size      int64           `json:"size"`
	Removed   []string        `json:"removed"`
	Image     json.RawMessage `json:"image"` // attach: its name
	Unsure    bool            `json:"unsure"`
	Copies    int             `json:"copies"`
	Origins   json.RawMessage `json:"origins"` // gc: what each freed
	failure   string
}

// command runs and records one.
func (f *farm) command(c check.Command, input *image, args ...string) (out result, exit int) {
	ctx, cancel := context.WithTimeout(context.Background(), 2*patience())
	defer cancel()
	args = slices.Concat([]string{c.Verb, "--json"}, args)
	cmd := f.desk.Command(ctx, args...)
	if input != nil {
		if input.deep {
			cmd = f.plantedCommand(ctx, args, "PLANT=small-pages")
		}
		cmd.Stdin = io.NewSectionReader(input.source, 0, input.source.Size())
	}
	c.Start = f.now()
	text, err := probe.Output(cmd)
	if c.End, c.Exit = f.now(), cmd.ProcessState.ExitCode(); err != nil {
		c.Error, out.failure = err.Error(), err.Error()
	} else if slices.Contains([]string{"publish", "commit", "attach", "gc", "tag"}, c.Verb) {
		if err := json.Unmarshal([]byte(text), &out); err != nil {
			f.t.Errorf("%s printed %q: %v", c.Verb, text, err)
		}
		c.Digest, c.Removed = out.Digest.String(), out.Removed
		c.Got, c.Unsure, c.Copies = strings.Trim(string(out.Image), `"`), out.Unsure, out.Copies
	}
	if c.Verb == "gc" && c.Exit == 0 {
		var origins map[string]struct{ Images []string }
		if err := json.Unmarshal(out.Origins, &origins); err != nil {
			f.t.Errorf("gc printed %q: %v", text, err)
		}
		for _, freed := range origins {
			c.Freed = append(c.Freed, freed.Images...)
		}
	}
	f.locked(func() { f.record.Commands = append(f.record.Commands, c) })
	return out, c.Exit
}

func (f *farm) plantedCommand(ctx context.Context, args []string, env ...string) *exec.Cmd {
	cmd := f.desk.Command(ctx, args...)
	cmd.Args[slices.Index(cmd.Args, f.desk.Bin)], cmd.Env = f.planted, append(cmd.Environ(), env...)
	cmd.Path = strings.Replace(cmd.Path, f.desk.Bin, f.planted, 1)
	return cmd
}

func (f *farm) toOrigins(flag string, args ...string) []string {
	return append(args, flag, f.rig.Origins.Addrs(), "--key", f.rig.Key)
}

func (m *machine) attach(image *image, vm string, flags ...string) (out result, ok bool) {
	out, exit := m.farm.command(check.Command{Verb: "attach", Name: image.name, Host: m.Name}, nil, append(flags, image.name, "--vm", vm, "--data", m.Data)...)
	return out, exit == 0
}

// detach also follows a failed attach, which may have made the disk before its node died.
func (m *machine) detach(vm string) {
	if !persist(func() int {
		_, exit := m.farm.command(check.Command{Verb: "detach", Host: m.Name}, nil, vm, "--data", m.Data)
		return exit
	}) {
		m.farm.t.Errorf("%s could not be detached", vm)
	}
}

func (f *farm) publishAs(name string, image *image, flags ...string) (result, int) {
	return f.command(check.Command{Verb: "publish", Name: name, Content: image.content},
		image, f.toOrigins("--to", append(flags, "-", "--name", name, "--size", strconv.FormatInt(image.source.Size(), 10))...)...)
}

// publish offers an image to guests once it is confirmed.
func (f *farm) publish(ctx context.Context, image *image) error {
	confirmed, err := f.publishUntilConfirmed(ctx, image)
	if confirmed {
		f.locked(func() { f.images = append(f.images, image) })
	}
	return err
}

func (f *farm) publishUntilConfirmed(ctx context.Context, image *image) (confirmed bool, err error) {
	for {
		out, exit := f.publishAs(image.name, image)
		if exit == 0 {
			if levels := f.learnPieces(out.Digest, out.Size); image.deep && levels < 3 {
				return false, fmt.Errorf("the index of %s has only %d levels", image.name, levels)
			}
			return true, nil
		}
		if exit != exitRetry && !check.BlamesRoom(out.failure) {
			return false, fmt.Errorf("the publish of %s failed for good at %v: %s", image.name, f.now(), out.failure)
		}
		if !retry.Sleep(ctx, 200*time.Millisecond) {
			return false, nil
		}
	}
}

// keepPublishing follows the first image with more.
func (f *farm) keepPublishing(ctx context.Context) error {
	random := f.random("publisher")
	for n := 1; retry.Sleep(ctx, between(random, time.Second, 3*time.Second)); n++ {
		if err := f.publish(ctx, f.newImage(n)); err != nil {
			return err
		}
	}
	return nil
}

func (f *farm) newest() (image *image) {
	f.locked(func() { image = f.images[len(f.images)-1] })
	return image
}

// pickImage prefers the newest, which is the least cached.
func (f *farm) pickImage(random *rand.Rand) (picked *image) {
	if f.large != nil && random.IntN(5) == 0 {
		return f.large
	}
	f.locked(func() {
		if picked = f.images[len(f.images)-1]; random.IntN(3) == 0 {
			picked = f.images[random.IntN(len(f.images))]
		}
	})
	return picked
}

// keepHouse removes and collects images beside the publishes, and tries what must be refused.
func (f *farm) keepHouse(ctx context.Context) {
	random := f.random("housekeeper")
	for n := 0; retry.Sleep(ctx, between(random, 300*time.Millisecond, time.Second)); n++ {
		var images, removed []*image
		f.locked(func() { images, removed = slices.Clone(f.images), slices.Clone(f.removed) })
		switch other := f.newImage(1 << 19); {
		case n%5 == 0:
			f.origins[n%len(f.origins)].forgetUnknownHosts()
			f.collect()
		case n%10 == 1 && len(images) > keepLast:
			name := images[random.IntN(len(images)-1)].name // whatever stands on it
			if f.remove(name) == 0 {
				f.noteRemoved(name)
			}
		case n%10 == 2:
			f.publishAs(images[random.IntN(len(images))].name, other)
		case n%10 == 7 && len(removed) > 0:
			f.publishAs(removed[len(removed)-1].name, removed[len(removed)-1])
		case len(removed) > 0:
			host, vm := f.hosts[random.IntN(len(f.hosts))], fmt.Sprint("ghost", n)
			host.attach(removed[max(0, len(removed)-1-random.IntN(8))], vm)
			host.detach(vm)
		}
	}
}

// keepTagging moves a tag among the newest images, every third time with one origin enough, and attaches it.
func (f *farm) keepTagging(ctx context.Context) {
	random := f.random("tagger")
	for n := 0; retry.Sleep(ctx, between(random, 300*time.Millisecond, time.Second)); n++ {
		var name string
		f.locked(func() { name = f.images[max(0, len(f.images)-1-n%2)].name })
		if n%3 == 0 {
			f.moveTag(name, "--min-origins", "1")
		} else {
			f.moveTag(name)
		}
		f.hosts[random.IntN(len(f.hosts))].attachTag(fmt.Sprint("tagged", n))
	}
}

func (f *farm) moveTag(name string, flags ...string) (exit int) {
	_, exit = f.command(check.Command{Verb: "tag", Name: name, Tag: tag}, nil, f.toOrigins("--origins", append(flags, name, tag)...)...)
	return exit
}

func (m *machine) attachTag(vm string) {
	m.farm.command(check.Command{Verb: "attach", Tag: tag, Host: m.Name}, nil, tag, "--vm", vm, "--data", m.Data)
	m.detach(vm)
}

// keepAsking attaches the tag and the image removed last. It waits for nothing, so it also asks while the origins' faults
// hold up the operator.
func (f *farm) keepAsking(ctx context.Context) {
	var asking errgroup.Group
	asking.SetLimit(8)
	random := f.random("asker")
	for n := 0; retry.Sleep(ctx, between(random, 200*time.Millisecond, 600*time.Millisecond)); n++ {
		host, vm := f.hosts[random.IntN(len(f.hosts))], fmt.Sprint("asked", n)
		var removed []*image
		f.locked(func() { removed = f.removed })
		asking.TryGo(func() error {
			if n%3 > 0 || len(removed) == 0 {
				host.attachTag(vm)
			} else {
				host.attach(removed[len(removed)-1], vm)
				host.detach(vm)
			}
			return nil
		})
	}
	_ = asking.Wait() // they return no errors
}

func (f *farm) remove(name string) (exit int) {
	_, exit = f.command(check.Command{Verb: "rm", Name: name}, nil, f.toOrigins("--origins", name)...)
	return exit
}

func (f *farm) collect() (exit int) {
	out, exit := f.command(check.Command{Verb: "gc", KeepLast: keepLast, Prefix: "rc"}, nil, f.toOrigins("--origins", "--prefix", "rc", "--keep-last", strconv.Itoa(keepLast))...)
	f.noteRemoved(out.Removed...)
	return exit
}

// persist repeats a command while it says that it is worth retrying, and reports whether it succeeded.
func persist(command func() (exit int)) bool {
	var exit int
	wait := poll.Wait{Limit: patience(), Every: 200 * time.Millisecond}
	return wait.Holds(func() bool { exit = command(); return exit != exitRetry }) && exit == 0
}

func (f *farm) noteRemoved(names ...string) {
	f.locked(func() {
		newest := f.images[len(f.images)-1] // guests always need one to try
		f.images = slices.DeleteFunc(f.images, func(i *image) bool {
			gone := slices.Contains(names, i.name) && i != newest
			if gone {
				f.removed = append(f.removed, i)
			}
			return gone
		})
	})
}
