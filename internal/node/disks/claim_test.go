package disks

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"swarmboot/internal/node/tasks"
)

func TestCommandsForOneVMTakeTurnsInTheirOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := &Table{tasks: tasks.NewGroup(), busy: map[string][]chan struct{}{}}
		var order []int
		var commands sync.WaitGroup
		for i := range 6 {
			ctx, cancel := context.WithTimeout(t.Context(), map[bool]time.Duration{true: time.Second, false: time.Hour}[i == 2])
			defer cancel()
			commands.Go(func() {
				_, _ = withVM(ctx, table, "vm", func(context.Context, *vm) (int, error) { // the order shows any error
					order = append(order, i)
					time.Sleep(time.Minute)
					return 0, nil
				})
			})
			synctest.Wait()
		}
		commands.Wait()
		if !slices.Equal(order, []int{0, 1, 3, 4, 5}) || len(table.busy) > 0 {
			t.Errorf("they ran as %v, and left %v", order, table.busy)
		}
	})
}
