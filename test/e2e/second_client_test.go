package e2e

import (
	"context"
	"strings"
	"testing"
	"time"

	"swarmboot/internal/lab/probe"
	"swarmboot/test/must"
)

func TestASecondProcessReadsBesideALiveWriter(t *testing.T) {
	tool(t, "nbdinfo", "--version")
	t.Parallel()
	o := newOperator(t, 1).up()
	o.publish("rc", "gen:16MiB")
	uri := o.run("attach rc --vm vm")
	must.Pass(t, dial(t, uri).WriteAt([]byte("guest"), 0))
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	if out, err := probe.Output(probe.Command(ctx, "nbdinfo", "--no-content", uri)); err != nil || !strings.Contains(out, "is_read_only: true") {
		t.Errorf("the second process got %q, %v", out, err)
	}
}
