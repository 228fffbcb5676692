// Package usage decides which images have earned their placement on a host, from the jobs that the host has run.
//
// Placing an image costs its whole size, and a boot reads a few hundredths of that. So an image earns it in one of two ways:
// it is what the host mainly runs now, or the host has run many jobs on it.
//
// A job that boots the latest release of a line also counts for whichever release is the latest afterwards. So a host that
// follows a line places each new release before its first job, and one that boots many branches places none of them.
// journal/earning-placement.md has the figures, and the rules that lost.
package usage

import (
	"maps"
	"slices"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
)

const (
	// An image is the host's main one if three quarters of the last recentJobs count for it.
	// One that has a fifth of all jobs passes that test by chance less than once in 100,000 times.
	recentJobs = 16
	// After manyJobs, guests have read about as much as an image holds.
	manyJobs = 32
	// KeptJobs is the length of a history, so that up to ten lines of releases can each have manyJobs.
	KeptJobs = 10 * manyJobs
	// A job counts for so many later releases. So a host stops following a line if it runs fewer than one job for every two of them.
	laterReleases = 24
)

// History is a host's latest jobs, the latest first. Its methods leave it unchanged.
type History []Job

// Job is the images of one VM's disks.
type Job []Use

// Use is one image of a job.
type Use struct {
	Image  piece.Name `json:"image"`
	Parent piece.Name `json:"parent,omitzero"`
	// Latest is now the latest release of the image's line. It is zero unless the image was the latest when the job began,
	// and once it has moved on more than laterReleases times.
	Latest piece.Name `json:"latest,omitzero"`
	Moved  int        `json:"moved,omitempty"`
}

// Releases are the images that the origins list, without commits, the oldest first.
type Releases []store.Record

// ReleasesOf takes the origins' list.
func ReleasesOf(list []store.Record) Releases {
	releases := slices.DeleteFunc(slices.Clone(list), func(r store.Record) bool { return r.Commit })
	slices.SortFunc(releases, store.OldestFirst)
	return releases
}

// Find returns the newest release that has a digest.
func (releases Releases) Find(digest piece.Name) (store.Record, bool) {
	for _, r := range slices.Backward(releases) {
		if r.Digest == digest {
			return r, true
		}
	}
	return store.Record{}, false
}

// latest returns the newest release in the line of a use. A line is all that descends from the image's parent,
// since releases that are each built on one base have that base as their parent.
func (releases Releases) latest(u Use) (newest store.Record, found bool) {
	line := map[piece.Name]bool{u.Image: true, u.Parent: true, u.Latest: true}
	delete(line, piece.Name{})
	for _, r := range releases {
		if line[r.Digest] || line[r.Parent] {
			line[r.Digest], newest, found = true, r, true
		}
	}
	return newest, found
}

// Add returns the history with one more job.
func (h History) Add(releases Releases, images ...store.Record) History {
	var job Job
	for _, image := range images {
		u := Use{Image: image.Digest, Parent: image.Parent}
		newest, found := releases.latest(u)
		if !found || newest.Digest == image.Digest || store.OldestFirst(newest, image) < 0 { // the list may lag behind the job
			u.Latest = image.Digest
		}
		job = append(job, u)
	}
	return append(History{job}, h[:min(len(h), KeptJobs-1)]...)
}

// Follow returns the history with each line's latest release brought up to date.
func (h History) Follow(releases Releases) History {
	followed, known := slices.Clone(h), map[Use]Use{}
	for i, job := range h {
		followed[i] = slices.Clone(job)
		for j, u := range job {
			if _, seen := known[u]; !seen {
				known[u] = u.follow(releases)
			}
			followed[i][j] = known[u]
		}
	}
	return followed
}

func (u Use) follow(releases Releases) Use {
	if u.Latest == (piece.Name{}) {
		return u
	}
	if newest, found := releases.latest(u); found && newest.Digest != u.Latest {
		u.Latest, u.Moved = newest.Digest, u.Moved+1
	}
	if u.Moved > laterReleases {
		u.Latest = piece.Name{}
	}
	return u
}

// Earned returns the images that are worth placing, the most recently used first.
func (h History) Earned() []piece.Name {
	var images []piece.Name
	recent, all := map[piece.Name]int{}, map[piece.Name]int{}
	for i, job := range h {
		for _, image := range job.countsFor(len(h) < recentJobs) {
			if all[image] == 0 {
				images = append(images, image)
			}
			all[image]++
		}
		if i == min(len(h), recentJobs)-1 {
			recent = maps.Clone(all)
		}
	}
	return slices.DeleteFunc(images, func(image piece.Name) bool {
		return 4*recent[image] < 3*min(len(h), recentJobs) && all[image] < manyJobs
	})
}

// countsFor returns each image for which a job counts, once. A few jobs agree too easily by chance,
// so in a short history only those that booted a line's latest release count.
func (job Job) countsFor(shortHistory bool) (images []piece.Name) {
	for _, u := range job {
		if shortHistory && u.Latest == (piece.Name{}) {
			continue
		}
		for _, image := range []piece.Name{u.Latest, u.Image} {
			if image != (piece.Name{}) && !slices.Contains(images, image) {
				images = append(images, image)
			}
		}
	}
	return images
}
