package workload

import (
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"

	"swarmboot/internal/lab/synth"
)

const maxImages = 100

// GuestsOn is how many guests a host has. They are numbered from host * Guests.
// With FewestGuests, each doubling of the count is as common as the next, among any run of hosts.
func (s Spec) GuestsOn(host int) int {
	if s.FewestGuests == 0 {
		return s.Guests
	}
	_, place := math.Modf(float64(host) * math.Phi)
	return int(float64(s.FewestGuests) * math.Pow(float64(s.Guests+1)/float64(s.FewestGuests), place))
}

// AllGuests is how many guests the farm has.
func (s Spec) AllGuests() (count int) {
	for host := range s.Hosts {
		count += s.GuestsOn(host)
	}
	return count
}

// GuestsOf returns the numbers of a host's guests.
func (s Spec) GuestsOf(host int) iter.Seq[int] {
	return func(yield func(int) bool) {
		for i := range s.GuestsOn(host) {
			if !yield(host*s.Guests + i) {
				return
			}
		}
	}
}

// ImageName is the name under which a workload's image is published, if the first has the given one.
func ImageName(first string, image int) string {
	if image == 0 {
		return first
	}
	return fmt.Sprint(first, "-", image)
}

// ImageOf is the number of the image that guest i boots. Image k is booted in proportion to 1/(k+1).
func (s Spec) ImageOf(i int) int {
	var sums []float64
	total := 0.0
	for k := range max(1, s.Images) {
		total += 1 / float64(k+1)
		sums = append(sums, total)
	}
	image, _ := slices.BinarySearch(sums, total*float64(synth.Mix(synth.Mix(^s.Seed)+uint64(i)))/math.MaxUint64)
	return image
}

// ImagesOn returns the numbers of the images that a host's guests boot, in order.
func (s Spec) ImagesOn(host int) (images []int) {
	for i := range s.GuestsOf(host) {
		images = append(images, s.ImageOf(i))
	}
	slices.Sort(images)
	return slices.Compact(images)
}

// PerImage returns, for each image, the workload in which every guest boots that one.
func (w *Workload) PerImage() []*Workload {
	first := *w
	first.Images, first.others = 1, nil
	return append([]*Workload{&first}, w.others...)
}

// addImages makes the images after the first. They have the next seeds, and so share no data.
func (w *Workload) addImages() error {
	image, generated, _ := synth.SpecOf(w.Image)
	if w.Images > 1 && (!generated || w.Traces != "") {
		return errors.New("--images needs a gen: image and generated boots")
	}
	for range w.Images - 1 {
		image.Seed++
		spec := w.Spec
		spec.Image, spec.Images = image.String(), 1
		other, err := New(spec)
		if err != nil {
			return err
		}
		w.others = append(w.others, other)
	}
	return nil
}
