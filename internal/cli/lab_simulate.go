package cli

import (
	"fmt"

	"swarmboot/internal/lab/simulate"
	"swarmboot/internal/lab/workload"
)

type labSimulateCommand struct {
	Workload workload.Spec `embed:""`
	Farm     simulate.Farm `embed:""`
}

func (c *labSimulateCommand) Run(e *env) error {
	w, err := workload.New(c.Workload)
	if err != nil {
		return err
	}
	r, err := simulate.Run(e.ctx, w, c.Farm)
	if err != nil {
		return err
	}
	if err := e.print(r, r.WriteText); err != nil || r.Unfinished == 0 {
		return err
	}
	return fmt.Errorf("%d guests did not finish", r.Unfinished)
}
