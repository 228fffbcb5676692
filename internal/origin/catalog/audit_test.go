package catalog

import (
	"slices"
	"testing"
	"time"

	"swarmboot/test/must"
)

func TestEachChangeIsAuditedOnce(t *testing.T) {
	c := New(time.Now)
	var heard []string
	c.Audit(func(command Command, _ Outcome) { heard = append(heard, command.By.Key) })
	apply := func(id, key string, command Command) {
		command.ID, command.By.Key = id, key
		c.Apply(0, command.Encode())
	}
	empty := c.Snapshot()
	for range 2 { // the second time as when a member takes another's log
		must.Pass(t, c.Restore(empty))
		apply("1", "first", binding("rc1"))
		apply("1", "repeated", binding("rc1"))
		apply("2", "refused", Command{Remove: &Removal{Names: []string{"unknown"}}})
		apply("", "forgetting", Command{ForgetMember: "a:1"})
	}
	apply("3", "later", binding("rc2"))
	if want := []string{"first", "forgetting", "later"}; !slices.Equal(heard, want) {
		t.Errorf("heard %v, want %v", heard, want)
	}
}
