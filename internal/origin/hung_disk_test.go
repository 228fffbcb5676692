package origin

import (
	"context"
	"testing"
	"time"

	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/platform/retry"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/must"
	"swarmboot/test/slow"
)

func TestCommandsDoWithoutAnOriginWhoseDiskHangs(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	for name, which := range map[string]int{"the first": 0, "the second": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, 2)
			r.publish("good", tinyImage)
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			r.origins[which].disk.(*crashfs.FS).SetHook(func(op crashfs.Op) error {
				if op.Changes() {
					<-t.Context().Done()
				}
				return nil
			})
			operator, back := r.client(keys.Publisher), catalog.Tagging{Tag: "latest", Image: catalog.Ref{Name: "good"}}
			if _, err := operator.Tag(ctx, back, 1); ctx.Err() != nil || err != nil && !retry.Worthwhile(err) {
				t.Fatalf("a move that began before the hang was noticed gave %v", err)
			}
			eventually(t, "the hang is noticed", func() bool { return r.origins[which].condition.disk.Hung() != nil })
			if done := must.Get(operator.Tag(ctx, back, 1)); done.Copies != 1 {
				t.Errorf("the move gave %+v", done)
			}
			must.Get(operator.Upload(ctx, 1)).Close()
		})
	}
}
