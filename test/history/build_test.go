package history

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"swarmboot/test/must"
)

// patch changes one of the product's files, for one build only. Old must occur exactly once.
type patch struct{ file, old, new string }

// journaling is all that sets the checked binary apart from the released one.
var journaling = map[string]string{"cmd/swarmboot/powercut.go": "testdata/powercut.go.txt"}

// The planted binary has these additions and patches. Each does nothing unless the environment asks for it.
var (
	plantFiles = map[string]string{
		"cmd/swarmboot/powercut.go":       "testdata/powercut.go.txt",
		"internal/image/piece/planted.go": "testdata/piece.go.txt",
		"internal/swarm/cache/planted.go": "testdata/cache.go.txt",
		// The overlay's bugs wrap its methods, which the patches rename.
		"internal/disk/overlay/planted.go": "testdata/overlay.go.txt",
	}
	plantPatches = []patch{
		{"internal/swarm/link/server.go", "Name: item.Ref.Name, Data: data,", "Name: item.Ref.Name, Data: piece.PlantedLie(item.Ref.Name, data),"},
		{"internal/swarm/world.go", "piece.Sum(m.Data) != m.Name", `piece.Plant != "skip-hash" && piece.Sum(m.Data) != m.Name`},
		{"internal/swarm/cache/cache.go", "func Open(", "func unplantedOpen("},
		{"internal/swarm/cache/durable.go", ") sync(", ") unplantedSync("},
		{"internal/swarm/cache/recover.go", "c.check(e, stored)", `if piece.Plant != "trust-cache" { c.check(e, stored) }`},
		{"internal/disk/overlay/write.go", ") WriteAt(", ") unplantedWriteAt("},
		{"internal/disk/overlay/flush.go", ") Flush(", ") unplantedFlush("},
		{"internal/disk/overlay/policy.go", "func newPolicy(", "func unplantedNewPolicy("},
		{"internal/disk/overlay/files.go", ") closeFiles(", ") unplantedCloseFiles("},
		{"internal/image/index/builder.go", "shape: standardShape", `shape: map[bool]shape{false: standardShape, true: {4, 8, 4}}[piece.Plant == "small-pages"]`},
		{"internal/origin/catalog/lookup.go", "unmet := r.unmet()", `unmet := r.unmet(); if piece.Plant == "answer-unmet" { unmet = nil }`},
		{"internal/disk/imagedisk/disk.go", "use(l.parts, lasting)", "piece.PlantedDawdle(); use(l.parts, lasting)"},
		{"internal/disk/resident/arena.go", "s.pins.Load() == 0", `(s.pins.Load() == 0 || piece.Plant == "ignore-pins")`},
		{"internal/origin/catalog/ledger.go", "page.Addr != config.Addr", `page.Addr != config.Addr && piece.Plant != "keep-id"`},
		{"internal/origin/catalog/inventory.go", "if len(r.spares(record)) > 0 {", `if len(r.spares(record)) > 0 && !planted {`},
		{"internal/origin/catalog/listing.go", "len(r.spares(record)) == 0", "len(r.spares(record)) == 0 || planted"},
		{"internal/origin/catalog/inventory.go", "// Inventory is what", `var planted = os.Getenv("PLANT") == "forget-spared"` + "\n// Inventory is what"},
		{"internal/origin/catalog/inventory.go", `"maps"`, `"maps"; "os"`},
		{"internal/cli/commit.go", "originapi.Nobody", `map[bool]originapi.Audience{false: originapi.Nobody, true: originapi.Everyone}[piece.Plant == "show-commit"]`},
		{"internal/cli/commit.go", "import (", `import ("swarmboot/internal/image/piece"`},
		// These are faults, and no bugs: a folder has its original's inodes, and a commit gives up just before it binds its name.
		{"internal/node/identity.go", "syscall.Stat(folder,", "syscall.Stat(piece.PlantedOriginal(folder, n.path()),"},
		{"internal/origin/originapi/finish.go", "u.complete(); err != nil", "errors.Join(u.complete(), piece.PlantedGiveUp()); err != nil"},
		{"internal/origin/originapi/finish.go", "import (", `import ("swarmboot/internal/image/piece"`},
		{"internal/image/piece/piece.go", "func Sum(", "func unplantedSum("},
	}
)

// build makes swarmboot with files added and patched, leaving the checkout as it is.
func build(t *testing.T, added map[string]string, patches []patch) string {
	t.Helper()
	dir, replace := t.TempDir(), map[string]string{}
	inCheckout := func(file string) string { return filepath.Join("..", "..", file) }
	for file, source := range added {
		replace[inCheckout(file)] = source
	}
	for i, p := range patches {
		text, err := os.ReadFile(cmp.Or(replace[inCheckout(p.file)], inCheckout(p.file)))
		must.Pass(t, err)
		if n := strings.Count(string(text), p.old); n != 1 {
			t.Fatalf("a planted bug no longer applies: %s has %q %d times; update plantPatches", p.file, p.old, n)
		}
		replace[inCheckout(p.file)] = filepath.Join(dir, fmt.Sprint(i, ".go"))
		must.Pass(t, os.WriteFile(replace[inCheckout(p.file)], []byte(strings.Replace(string(text), p.old, p.new, 1)), 0o600))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replace})
	must.Pass(t, err)
	list, binary := filepath.Join(dir, "overlay.json"), filepath.Join(dir, "swarmboot")
	must.Pass(t, os.WriteFile(list, overlay, 0o600))
	if out, err := exec.Command("go", "build", "-buildvcs=false", "-overlay", list, "-o", binary, "swarmboot/cmd/swarmboot").CombinedOutput(); err != nil {
		t.Fatalf("building with %d patches: %v\n%s", len(patches), err, out)
	}
	return binary
}
