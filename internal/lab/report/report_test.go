package report

import (
	"bytes"
	"encoding/json"
	"encoding/xml"
	"io"
	"math"
	"strings"
	"testing"
	"time"

	"swarmboot/internal/lab/guest"
	"swarmboot/internal/lab/probe"
	"swarmboot/internal/lab/record"
	"swarmboot/internal/lab/workload"
	"swarmboot/internal/origin/pieceserver"
)

// storm has ten hosts. Host i boots in i+1 seconds and sends as many megabytes.
func storm() record.Set {
	spec, start := workload.Small(10), time.Unix(1e9, 0)
	set := record.Set{Distinct: &record.Distinct{Workload: spec, Farm: 8e6, Racks: 20e6}}
	for i := range spec.Hosts {
		g := guest.Result{Finished: true, Start: start, Boot: time.Duration(i+1) * time.Second}
		h := record.Host{Format: record.HostFormat, Workload: spec, Index: i, Start: start, Guests: []guest.Result{g, g},
			Samples: []record.Sample{{At: 1000, Counters: probe.Counters{FromOrigins: 1e6, FromOtherRacks: 2e6, Sent: int64(i+1) * 1e6}}}}
		h.Reads.Add(time.Millisecond)
		set.Hosts = append(set.Hosts, h)
	}
	return set
}

func TestFigures(t *testing.T) {
	r, err := New(storm(), Options{Faulted: []int{9}, Served: []pieceserver.Stats{{Bytes: 12e6, DistinctBytes: 9e6}, {Bytes: 3e6, DistinctBytes: 3e6}}})
	if err != nil {
		t.Fatal(err)
	}
	if r.Guests.Boot != (Range{5, 9}) || r.Guests.SlowestHost != 8 || r.Faulted.Boot.Max != 10 || r.Guests.Reads.Count != 9 ||
		r.SendsPerPiece != 1.25 || r.Unread != 4e6 || r.OriginOverDistinct != 1.25 || r.RackEntries != 1.5 || r.UploadOverMean != 10/5.5 {
		t.Errorf("got %+v", r)
	}
	var megabits float64
	for _, rate := range r.rates(7, func(s record.Sample) int64 { return s.FromOrigins }) {
		megabits += rate * 7 / chartBins
	}
	if math.Abs(megabits-80) > 1e-6 {
		t.Errorf("the chart shows %v Mb from the origins", megabits)
	}
	var svg bytes.Buffer
	if err := r.WriteChart(&svg); err != nil || xml.Unmarshal(svg.Bytes(), new(struct{})) != nil || strings.Count(svg.String(), `stroke="`+blue) != 18 {
		t.Errorf("a bad chart (%v): %s", err, &svg)
	}
}

func TestVerdicts(t *testing.T) {
	slow := func(s *record.Set) { s.Hosts[9].Reads.Add(3 * time.Second) }
	failed := func(s *record.Set) { s.Hosts[9].Guests[0].FailedReads = 1 }
	wrong := func(s *record.Set) { s.Hosts[9].Guests[0].WrongBytes = 1 }
	unfinished := func(s *record.Set) { s.Hosts[9].Guests[0].Finished = false }
	lostOnReturn := func(s *record.Set) { s.Hosts[9].Guests[0].Resumed, s.Hosts[9].Guests[0].Finished = true, false }
	missing := func(s *record.Set) { s.Hosts = s.Hosts[:9] }
	itself, another, many := Options{Faulted: []int{9}}, Options{Faulted: []int{0}}, Options{Faulted: []int{0, 1}}
	for i, c := range []struct {
		change  func(*record.Set)
		options Options
		passes  bool
	}{
		{slow, another, false}, {slow, itself, true}, {slow, many, true}, {slow, Options{OriginsLost: true}, true},
		{failed, another, false}, {failed, itself, true},
		{wrong, itself, false}, {wrong, many, false},
		{unfinished, many, false}, {unfinished, itself, true}, {lostOnReturn, itself, false},
		{missing, many, false}, {missing, itself, true},
	} {
		set := storm()
		c.change(&set)
		if r, err := New(set, c.options); err != nil || r.Passed() != c.passes || strings.HasPrefix(r.Summary(), "PASS") != c.passes {
			t.Errorf("case %d: %v, %+v", i, err, r)
		}
	}
}

func TestRecordsOfDifferentStormsAreRefused(t *testing.T) {
	for i, change := range []func(*record.Set){
		func(s *record.Set) { s.Hosts = nil },
		func(s *record.Set) { s.Hosts[1].Index = 0 },
		func(s *record.Set) { s.Hosts[1].Start = time.Now() },
		func(s *record.Set) { s.Hosts[1].Workload.Seed++ },
		func(s *record.Set) { s.Distinct.Workload.Hosts++ },
	} {
		set := storm()
		change(&set)
		if _, err := New(set, Options{}); err == nil {
			t.Errorf("case %d was accepted", i)
		}
	}
}

func FuzzRecord(f *testing.F) {
	valid, _ := json.Marshal(storm().Hosts[0])
	f.Add(valid)
	f.Fuzz(func(t *testing.T, data []byte) {
		var set record.Set
		if set.Add(data) != nil {
			return
		}
		if r, err := New(set, Options{}); err == nil {
			r.WriteText(io.Discard)
			if err := r.WriteChart(io.Discard); err != nil {
				t.Error(err)
			}
		}
	})
}
