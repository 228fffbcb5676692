package identity

import (
	"fmt"
	"slices"
	"testing"

	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/must"
)

func TestWhatKeepLastSpares(t *testing.T) {
	f := newFarm(t)
	for i := range 5 {
		f.do(binding(fmt.Sprint("tagged", i), "latest"))
	}
	f.do(binding("untagged", "deleted"))
	f.do(tagging("", "deleted"))
	f.now = f.now.Add(7 * day) // for which a deleted tag can be brought back
	for _, name := range []string{"used", "plain"} {
		f.do(binding(name))
	}
	host := hostOn(crashfs.New(1), "h:1", recordOf("used").Digest)
	must.Do(f.call(host))
	for _, name := range []string{"commit1", "commit2"} {
		commit := binding(name)
		commit.Bind.Record.Commit = true
		f.do(commit)
	}
	f.do(binding("bootable"))
	f.do(binding("lost"))
	rule := catalog.Retention{KeepLast: 1, KeepTagged: 3, Newest: f.Summary().Seq, Lacking: []string{"lost"}}
	f.do(binding("since"))

	if old := f.Try(f.begin(catalog.Command{Retire: &rule}))[0].Retired; !slices.Equal(old.Removed, []string{"commit1"}) || len(old.Unheard) != 3 {
		t.Errorf("while the host is silent, the rule gives %+v", old)
	}
	rule.Heard = []string{host.State().ID}
	old := f.do(catalog.Command{Retire: &rule}).Retired
	if got := fmt.Sprint(old.Removed, old.InUse, old.Tagged, old.WasTagged); got != "[tagged0 untagged plain commit1] [used] [tagged4] [tagged1 tagged2 tagged3]" {
		t.Errorf("removed, in use, tagged and tagged before are %s", got)
	}
}
