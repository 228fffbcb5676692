package e2e

import (
	"strings"
	"testing"

	"swarmboot/internal/lab/rig"
	"swarmboot/internal/lab/rigtest"
	"swarmboot/test/browsertest"
	"swarmboot/test/must"
)

// tells waits until a part of the page has some words.
func (p livePage) tells(id, words string) {
	p.farm.t.Helper()
	p.farm.until(id+" to say "+words, func() (any, bool) {
		text := p.Eval(`document.getElementById("` + id + `")?.innerText ?? ""`)
		return text, strings.Contains(text, words)
	})
}

func TestThePageSaysWhatWorksWhileMembersAreAway(t *testing.T) {
	t.Parallel()
	f := watchedFarm{rigtest.New(t, rig.Config{Hosts: 1, Witnesses: 1, OriginFlags: []string{"--monitor", "127.0.0.1:0"}}), t}
	f.fixPage()
	must.Pass(t, f.Up(t.Context()))
	livePage{browsertest.Open(t, f.url(f.Witnesses[0])), f}.tells("witness", "knows nothing of hosts")
	page := f.openPage()
	page.tells("works", "Changes and tags work.")
	page.shows("#origins table", "State", "ok,ok,ok")
	for _, origin := range f.Origins {
		page.tells("next", origin.Addr)
	}

	must.Pass(t, f.Witnesses.Kill())
	page.shows("#origins table", "State", "ok,ok,no answer: .*")
	page.tells("origins", "witness "+f.Witnesses[0].Addr)
	page.tells("works", "Changes and tags work.")

	must.Pass(t, f.Origins[1:].Kill())
	page.tells("works", "are refused.") // tags work only if the witness had lost its vote
	must.Pass(t, f.Origins[:1].Kill(), f.Origins[:1].Start())
	page.tells("works", "Changes, tags and names are refused. A job starts only with @DIGEST or --stale-ok.") // N2841
	must.Pass(t, f.Origins[1:].Start(), f.Witnesses.Start())
	page.tells("works", "Changes and tags work.")
}
