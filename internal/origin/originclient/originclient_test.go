package originclient

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing"

	"go.uber.org/goleak"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/platform/retry"
	"swarmboot/internal/swarm/grid"
)

// The client is tested against real origins in package origin.
func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// members reads "a -b" as a up and b down.
func members(text string) (list []grid.Member) {
	for field := range strings.FieldsSeq(text) {
		addr, down := strings.CutPrefix(field, "-")
		list = append(list, grid.Member{Addr: addr, Down: down})
	}
	return list
}

func TestMerge(t *testing.T) {
	var got []grid.Member
	m := newMerger(Follower{Self: grid.Member{Addr: "me"}, Known: members("a old"), OnRoster: func(r []grid.Member) { got = r }})
	for _, step := range []struct {
		why, origin string
		update      *originapi.Update // nil: the connection breaks
		want        string            // empty: no call
	}{
		{"a young origin only adds", "1", &originapi.Update{Members: members("b -me")}, "a b me old"},
		{"the second origin agrees", "2", &originapi.Update{Members: members("a b")}, ""},
		{"up beats down", "1", &originapi.Update{Members: members("-b")}, ""},
		{"down on both", "2", &originapi.Update{Members: members("-b")}, "a -b me old"},
		{"a settled origin drops what none lists", "1", &originapi.Update{Settled: true}, "a -b me"},
		{"gone from one", "1", &originapi.Update{Settled: true, Gone: []string{"b"}}, ""},
		{"gone from both", "2", &originapi.Update{Gone: []string{"b"}}, "a me"},
		{"one origin is lost", "1", nil, ""},
		{"both are lost", "2", nil, ""},
		{"one restarts", "1", &originapi.Update{Members: members("c")}, "a c me"},
		{"and settles", "1", &originapi.Update{Settled: true}, "c me"},
	} {
		if got = nil; step.update == nil {
			m.lose(step.origin)
		} else {
			m.apply(step.origin, *step.update)
		}
		if fmt.Sprint(got) != fmt.Sprint(members(step.want)) {
			t.Fatalf("%s: got %v, want %q", step.why, got, step.want)
		}
	}
}

func TestChoose(t *testing.T) {
	found := func(digest, plan byte) outcome[originapi.Answer] {
		return outcome[originapi.Answer]{reply: originapi.Answer{Record: store.Record{Digest: piece.Name{digest}}, Plan: piece.Ref{Name: piece.Name{plan}}}}
	}
	unconfirmed := found(2, 9)
	unconfirmed.reply.Unconfirmed = true
	absent, removed := outcome[originapi.Answer]{err: originapi.ErrNotFound}, outcome[originapi.Answer]{err: originapi.ErrRemoved}
	dead := outcome[originapi.Answer]{err: retry.Later(errors.New("dead"))}
	for _, c := range []struct {
		first, second outcome[originapi.Answer]
		want          string
	}{
		{found(1, 7), found(1, 8), "plan 7"},
		{found(1, 0), found(1, 8), "plan 8"},
		{absent, found(1, 0), "plan 0"},
		{found(1, 7), dead, "plan 7"},
		{found(1, 7), found(2, 7), "other bytes"},
		{unconfirmed, found(1, 7), "plan 7"},
		{unconfirmed, dead, "plan 9"},
		{unconfirmed, removed, "removed"},
		{found(1, 7), removed, "removed"},
		{absent, absent, "not found"},
		{absent, dead, "retry"},
	} {
		answer, err := choose("rc", []outcome[originapi.Answer]{c.first, c.second})
		got := fmt.Sprint("plan ", answer.Plan.Name[0])
		if retry.Worthwhile(err) && !errors.Is(err, originapi.ErrNotFound) {
			got = "retry"
		} else if err != nil {
			got = err.Error()
		}
		if !strings.Contains(got, c.want) {
			t.Errorf("got %q, want %q", got, c.want)
		}
	}
}

// An origin that has just started does not know its own address yet. The command must ask again, and not advise to forget it.
func TestAnOriginThatIsStillWakingIsNotTakenForAMissingOne(t *testing.T) {
	q := Quorum{Client: &Client{origins: []string{"a", "b"}}, who: map[string]originapi.Identity{"a": {Run: "1"}, "b": {Run: "2", Self: "b"}}}
	m := Meeting{catalog.Summary{Farm: "f", Members: map[string]catalog.Member{"a": {Run: "1"}, "b": {Run: "2"}}}, "a"}
	if err := q.checkMembers(t.Context(), m); !errors.Is(err, errStranger) {
		t.Errorf("got %v", err)
	}
}

func FuzzUpdates(f *testing.F) {
	f.Add([]byte(`{"members":[{"addr":"b"},{"addr":"me","down":true}],"images":[{"name":"rc"}]}` + "\n" + `{"gone":["b","me"],"settled":true}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		self := grid.Member{Addr: "me"}
		m := newMerger(Follower{Self: self})
		for messages := originapi.ReadMessages(bytes.NewReader(data), 1<<16); ; {
			var update originapi.Update
			if messages.Next(&update) != nil {
				return
			}
			m.apply("origin", update)
			if i, found := m.find("me"); !found || m.roster[i] != self {
				t.Fatalf("the host lost itself: %v", m.roster)
			}
		}
	})
}
