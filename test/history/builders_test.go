package history

import (
	"math/rand/v2"
	"os"
	"slices"

	"swarmboot/test/history/check"
	"swarmboot/test/must"
)

// draftScript leaves other bytes in the file $1 for long enough that they are usually sent.
const draftScript = `(head -c 4k /dev/zero && head -c 252k /dev/urandom) >"$1" && sleep 0.12 && `

// publishBuilt publishes an image as a builder writes it. Half of the time, a builder that is killed comes first.
func (f *farm) publishBuilt(c check.Command, image *image, flags []string) (result, int) {
	file := must.Get(os.CreateTemp(binaries.dir, "*.raw"))
	must.Do(file.Close())
	defer os.Remove(file.Name())
	args := func(ending string) []string {
		return slices.Concat([]string{file.Name()}, flags, []string{"--", "sh", "-c", draftScript + ending, "builder", file.Name()})
	}
	if rand.IntN(2) == 0 {
		doomed := c
		doomed.Content, doomed.BuilderKilled, doomed.Signalled = "unfinished", true, false
		f.command(doomed, nil, args("kill -KILL $$")...)
	}
	return f.command(c, image, args(`cat >"$1"`)...)
}
