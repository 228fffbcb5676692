package history

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"

	"swarmboot/test/history/check"
	"swarmboot/test/must"
)

// draftScript leaves other bytes in the file $1 for long enough that they are usually sent.
const draftScript = `(head -c 4k /dev/zero && head -c 252k /dev/urandom) >"$1" && sleep 0.12 && `

// publishBuilt publishes an image as a builder writes it. Half of the time, a builder that is killed comes first.
func (f *farm) publishBuilt(c check.Command, image *image, flags []string) (result, int) {
	// This process never opens the file, since another command's process could inherit it, and count as its writer.
	folder := must.Get(os.MkdirTemp(binaries.dir, "build"))
	defer os.RemoveAll(folder)
	file := filepath.Join(folder, "disk.raw")
	args := func(ending string) []string {
		return slices.Concat([]string{file}, flags, []string{"--", "sh", "-c", draftScript + ending, "builder", file})
	}
	if rand.IntN(2) == 0 {
		doomed := c
		doomed.Content, doomed.BuilderKilled, doomed.Signalled = "unfinished", true, false
		f.command(doomed, nil, args("kill -KILL $$")...)
	}
	return f.command(c, image, args(`cat >"$1"`)...)
}
