package check

import (
	"testing"
	"time"
)

func TestAJobsDiskMustEndNeitherEarlyNorLate(t *testing.T) {
	at := func(second time.Duration) Span { return Span{second * time.Second, second * time.Second} }
	seen := func(state State, second time.Duration) []Sighting {
		return []Sighting{{Span: at(second), State: state}}
	}
	for name, c := range map[string]struct {
		job   Job
		sound bool
	}{
		"expired in time":              {Job{KeepOnFailure: true, Exit: 1, Sightings: seen(Gone, 15)}, true},
		"deleted after passing":        {Job{KeepOnFailure: true, Passed: true, Sightings: seen(Gone, 11)}, true},
		"stopped, and exited 0":        {Job{}, false},
		"passed with a guest left":     {Job{Passed: true, GuestLeft: true}, false},
		"failed for a guest left":      {Job{Passed: true, GuestLeft: true, Exit: 1}, true},
		"failed on a sound host":       {Job{Passed: true, Exit: 1}, false},
		"no verdict from a sound host": {Job{Passed: true, Exit: 75}, false},
		"lost while running":           {Job{Passed: true, Sightings: seen(Gone, 9)}, false},
		"failed, and not kept":         {Job{KeepOnFailure: true, Exit: 1, Sightings: seen(Gone, 11)}, false},
		"resumed, and not kept":        {Job{WasKept: true, Passed: true, Sightings: seen(Gone, 11)}, false},
		"expired soon after use":       {Job{WasKept: true, Passed: true, Sightings: []Sighting{{at(15), Gone, at(13)}}}, false},
		"passed, and kept":             {Job{KeepOnFailure: true, Passed: true, Sightings: seen(Kept, 11)}, false},
		"held by a job long dead":      {Job{Exit: 1, Sightings: seen(Held, 21)}, false},
		"never expired":                {Job{WasKept: true, Passed: true, Sightings: seen(Kept, 25)}, false},
	} {
		c.job.Ending, c.job.TTL = at(10), 4*time.Second
		if found := Check(&Record{Jobs: []*Job{&c.job}}).Violations; (len(found) == 0) != c.sound {
			t.Errorf("%s: %v", name, found)
		}
	}
}

func TestARestartExcusesOnlyAFailureForTheGuestThatItCutOff(t *testing.T) {
	for name, c := range map[string]struct {
		job   Job
		sound bool
	}{
		"for its guest":           {Job{Said: forAGuest}, true},
		"for another reason":      {Job{Said: "nothing has used the disk"}, false},
		"for a guest that's back": {Job{Said: forAGuest, LastDial: 7}, false},
	} {
		c.job.Host, c.job.Passed, c.job.Exit, c.job.Ending = "h", true, 1, Span{10, 10}
		record := Record{Jobs: []*Job{&c.job}, Faults: []Fault{{Span: Span{4, 6}, Machines: []string{"h"}}}, Lives: []*Life{{Span: Span{0, 5}, Host: "h"}}}
		if found := Check(&record).Violations; (len(found) == 0) != c.sound {
			t.Errorf("%s: %v", name, found)
		}
	}
}
