package history

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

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
	parts   map[string][]byte
	deep    bool // it is published with pages so small that its index has three levels or more
	early   bool // it is published with --early, and so until that succeeds
	built   bool // a builder writes it during its publish
}

// newImage makes the nth image. Every other one shares nothing with those before, so that reads keep missing.
func (f *farm) newImage(n int) *image { return f.newImageOf(n, synth.MinSize) }

func (f *farm) newImageOf(n int, size int64) *image {
	spec := synth.Spec{Size: size, Seed: f.seed<<20 + uint64(n/2), Release: 1 + n%2}
	source, _ := spec.Build()
	return &image{name: fmt.Sprint("rc", n), content: spec.String(), source: source, deep: n%4 >= 2, early: n%3 == 1}
}

func (f *farm) toOrigins(flag string, args ...string) []string {
	return append(args, flag, f.rig.Origins.Addrs(), "--key", f.rig.Key)
}

func (m *machine) attach(image *image, vm string, flags ...string) (out result, ok bool) {
	c := check.Command{Verb: "attach", Name: image.name, Host: m.Name, StaleOK: m.farm.everyOther()}
	out, exit := m.farm.command(c, nil, append(flags, image.name, "--vm", vm, "--data", m.Data, fmt.Sprint("--stale-ok=", c.StaleOK))...)
	return out, exit == 0
}

// everyOther picks the attaches of names that get --stale-ok.
func (f *farm) everyOther() bool { return f.tries.Add(1)%2 == 0 }

// detach also follows a failed attach, which may have made the disk before its node died.
func (m *machine) detach(vm string) {
	if !persist(func() int {
		_, exit := m.farm.command(check.Command{Verb: "detach", Host: m.Name}, nil, vm, "--data", m.Data)
		return exit
	}) {
		m.farm.t.Errorf("%s could not be detached", vm)
	}
}

func (f *farm) publishAs(c check.Command, image *image) (result, int) {
	c.Verb, c.Content, c.Early = "publish", image.content, image.early
	args := []string{"-", "--size", strconv.FormatInt(image.source.Size(), 10)}
	if image.built {
		args = nil
	} else if rand.IntN(4) > 0 && image.source.Size() <= synth.MinSize {
		saved, remove := f.saveImage(image)
		defer remove()
		args = saved
	}
	args = append(append(args, f.saveParts(image)...), "--name", c.Name, fmt.Sprint("--early=", image.early))
	if c.Tag != "" {
		args = append(args, "--tag", c.Tag)
	}
	if c.OneOrigin {
		args = append(args, "--min-origins", "1")
	}
	if image.built {
		return f.publishBuilt(c, image, f.toOrigins("--to", args...))
	}
	return f.command(c, image, f.toOrigins("--to", args...)...)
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
		out, exit := f.publishAs(check.Command{Name: image.name}, image)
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
			f.collect()
		case n%10 == 1 && len(images) > keepLast:
			name := images[random.IntN(len(images)-1)].name // whatever stands on it
			if f.remove(name) == 0 {
				f.noteRemoved(name)
			}
		case n%10 == 2:
			f.publishAs(check.Command{Name: images[random.IntN(len(images))].name}, other)
		case n%10 == 7 && len(removed) > 0:
			f.publishAs(check.Command{Name: removed[len(removed)-1].name}, removed[len(removed)-1])
		case len(removed) > 0:
			f.hosts[random.IntN(len(f.hosts))].try(check.Command{Name: removed[max(0, len(removed)-1-random.IntN(8))].name, StaleOK: f.everyOther()})
		}
	}
}

// keepTagging moves a tag among the newest images, and attaches it.
func (f *farm) keepTagging(ctx context.Context) {
	random := f.random("tagger")
	for n := 0; retry.Sleep(ctx, between(random, 300*time.Millisecond, time.Second)); n++ {
		var name string
		f.locked(func() { name = f.images[max(0, len(f.images)-1-n%2)].name })
		f.moveTag(name)
		f.hosts[random.IntN(len(f.hosts))].try(check.Command{Tag: tag})
	}
}

func (f *farm) moveTag(name string) (exit int) {
	_, exit = f.command(check.Command{Verb: "tag", Name: name, Tag: tag}, nil, f.toOrigins("--origins", name, tag)...)
	return exit
}

// try attaches a name or a tag, for the record alone.
func (m *machine) try(c check.Command) (exit int) {
	vm := fmt.Sprint("tried", m.farm.tries.Add(1))
	c.Verb, c.Host = "attach", m.Name
	_, exit = m.farm.command(c, nil, c.Name+c.Tag, "--vm", vm, "--data", m.Data, fmt.Sprint("--stale-ok=", c.StaleOK))
	m.detach(vm)
	return exit
}

// keepAsking attaches the tag and the image removed last. It waits for nothing, so it also asks while the origins' faults
// hold up the operator.
func (f *farm) keepAsking(ctx context.Context) {
	var asking errgroup.Group
	asking.SetLimit(8)
	random := f.random("asker")
	for n := 0; retry.Sleep(ctx, between(random, 200*time.Millisecond, 600*time.Millisecond)); n++ {
		host := f.hosts[random.IntN(len(f.hosts))]
		var removed []*image
		f.locked(func() { removed = f.removed })
		asking.TryGo(func() error {
			if n%3 > 0 || len(removed) == 0 {
				host.try(check.Command{Tag: tag})
			} else {
				host.try(check.Command{Name: removed[len(removed)-1].name, StaleOK: f.everyOther()})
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
	out, exit := f.collectAs(check.Command{Prefix: "rc"})
	f.noteRemoved(out.Removed...)
	return exit
}

func (f *farm) collectAs(c check.Command) (result, int) {
	c.Verb, c.KeepLast = "gc", keepLast
	flags := []string{"--prefix", c.Prefix, "--keep-last", strconv.Itoa(keepLast), "--keep-tagged", "1"}
	if !f.grace {
		flags = append(flags, "--grace", "0")
	}
	return f.command(c, nil, f.toOrigins("--origins", flags...)...)
}

// persist repeats a command while it says that it is worth retrying, and reports whether it succeeded.
func persist(command func() (exit int)) bool {
	var exit int
	wait := poll.Wait{Limit: timeout(), Every: 200 * time.Millisecond}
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
