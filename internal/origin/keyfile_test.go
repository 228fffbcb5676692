package origin

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"swarmboot/internal/platform/keys"
	"swarmboot/internal/platform/network"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/bubble"
	"swarmboot/test/loopback"
	"swarmboot/test/must"
)

func TestAnOriginShowsThatItCannotUseItsNewKey(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "key")
		must.Do(must.Get(keys.Generate()).Save(path))
		o := must.Get(Start(Config{Store: "/store", FS: crashfs.New(1), Listener: must.Get(network.Listen("tcp", loopback.Own())),
			Keys: must.Get(keys.Load(path)), Log: quiet}))
		defer o.Close()
		shows := func() bool { return strings.Contains(strings.Join(o.Health().Problems, ""), "keeps its old key") }
		must.Do(os.Rename(path, path+".away"))
		eventually(t, "it shows the problem", shows)
		must.Do(os.Rename(path+".away", path))
		eventually(t, "the problem ends", func() bool { return !shows() })
	})
}
