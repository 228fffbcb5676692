package disks

import (
	"fmt"
	"strings"
	"testing"

	"swarmboot/internal/node/memory"
	"swarmboot/internal/node/records"
	"swarmboot/internal/platform/retry"
	"swarmboot/test/must"
)

func TestTheLastPlaceOnAHostGoesToOneVM(t *testing.T) {
	table := &Table{config: Config{Memory: 64 << 30}, vms: map[string]*vm{}, arriving: map[string]int{}}
	for i := range memory.MostDisks - 1 {
		table.vms[fmt.Sprint(i)] = &vm{}
	}
	release := must.Get(table.holdPlace("first", 1))
	must.Get(table.holdPlace("0", 1)) // a replacement has its place
	if _, err := table.holdPlace("second", 1); !retry.Worthwhile(err) {
		t.Errorf("got %v", err)
	}
	release()
	must.Get(table.holdPlace("second", 1))
}

func TestEveryDiskCountsAmongTheHosts(t *testing.T) {
	t.Parallel()
	table := &Table{config: Config{Memory: 64 << 30}, arriving: map[string]int{}, vms: map[string]*vm{"old": {record: records.VM{Disks: make([]records.Disk, memory.MostDisks-3)}}}}
	_, err := table.holdPlace("new", 3)
	if err == nil || !strings.Contains(err.Error(), "already has 1022 disks") {
		t.Errorf("got %v", err)
	}
	must.Get(table.holdPlace("new", 2))
	must.Get(table.holdPlace("old", 4)) // it replaces more
}
