package source_test

import (
	"context"

	"swarmboot/internal/image/publish"
	"swarmboot/internal/image/source"
	"swarmboot/internal/image/store"
	"swarmboot/internal/platform/vfs"
)

func init() {
	source.Publish = func(ctx context.Context, disk vfs.FS, r source.Request) (store.Record, error) {
		return publish.Run(ctx, publish.Config{
			Options: r.Options(), Name: r.Name, Stream: r.Stream,
			Progress: func(p publish.Progress) { r.Progress(source.Progress(p)) },
			To: func(ctx context.Context) (publish.Destination, error) {
				if r.Opened != nil {
					r.Opened()
				}
				return publish.ToStore(ctx, disk, "store")
			},
		})
	}
}
