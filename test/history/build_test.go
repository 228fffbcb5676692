package history

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"swarmboot/internal/lab/rigtest"
	"swarmboot/test/must"
)

// patch changes one of the product's files, for one build only. Old must occur exactly once.
type patch struct{ file, old, new string }

// checkedFiles are all that sets the checked binary apart from the released one. It journals its writes, and in half of its runs
// it treats a store of the check's size as a large one.
var checkedFiles = map[string]string{
	"cmd/swarmboot/powercut.go":           "testdata/powercut.go.txt",
	"internal/image/store/large_store.go": "testdata/store.go.txt",
}

// The planted binary has these additions and patches. Each does nothing unless the environment asks for it.
var (
	plantFiles = map[string]string{
		"cmd/swarmboot/powercut.go":          "testdata/powercut.go.txt",
		"internal/image/piece/planted.go":    "testdata/piece.go.txt",
		"internal/swarm/cache/planted.go":    "testdata/cache.go.txt",
		"internal/origin/planted.go":         "testdata/origin.go.txt",
		"internal/origin/serve/planted.go":   "testdata/serve.go.txt",
		"internal/origin/ingest/planted.go":  "testdata/ingest.go.txt",
		"internal/origin/catalog/planted.go": "testdata/catalog.go.txt",
		"internal/node/identity/planted.go":  "testdata/identity.go.txt",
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
		{"internal/disk/imagedisk/disk.go", "use(l.parts, lasting)", "piece.PlantedDawdle(); use(l.parts, lasting)"},
		{"internal/disk/resident/arena.go", "s.pins.Load() == 0", `(s.pins.Load() == 0 || piece.Plant == "ignore-pins")`},
		{"internal/node/identity/host.go", "away && !config.Location.Unsure", `away && !config.Location.Unsure && planted != "keep-id"`},
		{"internal/node/identity/bulletin.go", "case id != state.ID:", `case id != state.ID || planted == "names-wait":`},
		{"internal/origin/catalog/shelf.go", "case c.state.graceLeft(", `case planted == "forget-spared" || c.state.graceLeft(`},
		{"internal/origin/catalog/doubt.go", "restart.Seq < name.Record.Seq", `restart.Seq < name.Record.Seq || planted == "no-trash"`},
		{"internal/origin/catalog/tag.go", "s.overtaken(c, tag)", `s.overtaken(c, tag) && planted != "late-move"`},
		{"internal/origin/catalog/names.go", "func (s *State) lookUpToBind(word string) (store.Record, error) {",
			`func (s *State) lookUpToBind(word string) (store.Record, error) { if planted == "reuse-name" { return store.Record{}, store.ErrNotFound }`},
		{"internal/origin/resolve.go", ") resolve(", ") unplantedResolve("},
		{"internal/origin/replica/prove.go", "lacking, err := list(ctx, image)", `if piece.Plant == "skip-reread" { return nil }; lacking, err := list(ctx, image)`},
		{"internal/image/store/proof.go", "losses := s.losses.Load()", `if d.dealt && piece.Plant == "leave-to-other" { return nil, nil }; losses := s.losses.Load()`},
		// On a busy machine an upload asks for recipes, whose making could find the rot that this bug must miss.
		{"internal/origin/ingest/recipes.go", "len(blocks) == 0 ||", `len(blocks) == 0 || planted == "leave-to-other" ||`},
		{"internal/origin/ingest/upload.go", "list := lease.Proof.DamagedOld", `serve.PlantedDelay(u.config.Dir, "rereading"); list := lease.Proof.DamagedOld`},
		{"internal/origin/ingest/unread.go", "ReadWhole(record store.Record) error {", `ReadWhole(record store.Record) error { if planted == "skip-reread" { return nil }`},
		{"internal/origin/ingest/finish.go", "u.shelveWithHelp(record); err != nil", `u.shelveWithHelp(record); err != nil && planted != "skip-reread"`},
		{"internal/origin/ingest/binding.go", ") OfferImage(", ") unplantedOfferImage("},
		{"internal/origin/ingest/upload.go", "lacks, err := lease.Lacks(", `serve.PlantedDelay(u.config.Dir, "offer"); lacks, err := lease.Lacks(`},
		{"internal/origin/raftlog/folder.go", `return written.Folder == "" ||`, `return os.Getenv("PLANT") == "trust-copies" || written.Folder == "" ||`},
		{"internal/origin/raftlog/folder.go", "func SocketOf(listening string) string {",
			`func SocketOf(listening string) string { if os.Getenv("PLANT") == "any-holder" { return listening }`},
		{"internal/origin/restored.go", "if holder.IsFarm() {\n\t\t\treturn h(", `if holder.IsFarm() || os.Getenv("PLANT") == "trust-keys" { return h(`},
		{"internal/origin/restored.go", "if !key.IsFarm()", `if os.Getenv("PLANT") != "trust-keys" && !key.IsFarm()`},
		{"internal/origin/restored.go", "import (", `import ("os"`},
		{"internal/origin/log.go", ") propose(", ") unplantedPropose("},
		{"internal/origin/resolve.go", "o.catalog.Touching(q.Name)); err != nil", `o.catalog.Touching(q.Name)); err != nil && planted != "answer-asleep"`},
		{"internal/origin/originclient/tag.go", "cmp.Or(least, 1)", `map[bool]int{false: cmp.Or(least, 1)}[piece.Plant == "need-all"]`},
		{"internal/origin/originclient/tag.go", "import (", `import ("swarmboot/internal/image/piece"`},
		{"internal/origin/originclient/resolve.go", `staleOK || ref.Digest != ""`, `staleOK || ref.Digest != "" || piece.Plant == "stale-names" && ref.Name == "removed"`},
		{"internal/upload/upload.go", "u.staged && !options.Early", `u.staged && (!options.Early || options.RereadLater && piece.Plant == "find-unread")`},
		{"internal/cli/commit.go", "originapi.Nobody", `map[bool]originapi.Audience{false: originapi.Nobody, true: originapi.Everyone}[piece.Plant == "show-commit"]`},
		{"internal/cli/commit.go", "import (", `import ("swarmboot/internal/image/piece"`},
		{"internal/node/slots/slots.go", "Start(slot)", `Start(map[bool]int{false: slot, true: min(slot, 1)}[piece.Plant == "share-slot"])`},
		{"internal/node/slots/slots.go", "import (", `import ("swarmboot/internal/image/piece"`},
		{"internal/diskfile/relay.go", "case header.Opcode == opFsync:",
			`case header.Opcode == opFsync: if piece.Plant == "skip-fsync" { r.passed[header.Unique] = request; r.answer(header.Unique, nil, 0); return true }`},
		{"internal/diskfile/relay.go", "import (", `import ("swarmboot/internal/image/piece"`},
		{"internal/node/clients/files.go", "func (p *Pass) checkFiles() error {", `func (p *Pass) checkFiles() error { if piece.Plant == "ignore-file" { return nil }`},
		{"internal/node/clients/files.go", "import (", `import ("swarmboot/internal/image/piece"`},
		{"internal/diskfile/processes.go", `"PATH=" +`, `"PLANT=" + os.Getenv("PLANT"), "PATH=" +`},
		{"internal/disk/sharefs/server.go", "file.Offset+start,", `file.Offset+start+map[bool]int64{true: 64 << 10}[os.Getenv("PLANT") == "shift-part" && file.Name == "memory"],`},
		{"internal/disk/sharefs/server.go", "s.free <- slot\n\t\t} else {", `s.free <- slot } else if r := (&request{s.table.requests[slot], slot}); os.Getenv("PLANT") == "zero-part" &&
			r.read().Opcode == opRead { s.reply(r, 0, make([]byte, r.read().Size)) } else {`},
		{"internal/image/store/mark.go", "c.markImage(ctx, digest, marked,", `c.markImage(context.WithValue(ctx, "removed", true), digest, marked,`},
		{"internal/image/store/outline.go", "reader.open(s, &page)",
			`reader.open(s, &page); if piece.Plant == "forget-parts" && ctx.Value("removed") == nil && len(below) > 1 && page.Ref.Name == digest { below = below[:1] }`},
		// These are faults, and no bugs: a folder has its original's inodes, and a commit gives up just before it binds its name.
		{"internal/node/identity.go", "syscall.Stat(folder,", "syscall.Stat(piece.PlantedOriginal(folder, n.path()),"},
		{"internal/upload/transfer.go", "u.finishStreams(u.streams)", "piece.PlantedGiveUp(u.finishStreams(u.streams))"},
		{"internal/cli/export.go", "source, err := direct.Open(", `piece.PlantedPause("export"); source, err := direct.Open(`},
		{"internal/image/publish/publish.go", "maker := newPieceMaker(", `piece.PlantedPause("cutting"); maker := newPieceMaker(`},
		{"internal/upload/early.go", "lent, err := e.spool.drain(", `piece.PlantedPause("sending"); lent, err := e.spool.drain(`},
		{"internal/cli/warm.go", "return client.Warm(", `planted.PlantedPause("warming"); return client.Warm(`},
		{"internal/cli/warm.go", "import (", `import (planted "swarmboot/internal/image/piece"`},
		{"internal/image/piece/piece.go", "func Sum(", "func unplantedSum("},
	}
)

// membersPlants are the bugs and faults that origins and witnesses have. The rest are those of hosts or of commands.
var membersPlants = []string{"forget-spared", "no-trash", "late-move", "reuse-name", "answer-asleep", "names-wait", "drop-change", "deny-change", "skip-reread", "leave-to-other", "delay",
	"trust-copies", "trust-keys", "any-holder", "forget-parts"}

// binaries are what most tests share. The folder lasts as long as the package's tests.
var binaries struct {
	sync.Mutex
	dir, checked, planted string
}

func TestMain(m *testing.M) {
	binaries.dir = must.Get(os.MkdirTemp("", "history"))
	defer os.RemoveAll(binaries.dir)
	rigtest.Main{M: m}.Run()
}

func buildOnce(t *testing.T) (checked, planted string) {
	t.Helper()
	binaries.Lock()
	defer binaries.Unlock()
	if binaries.planted == "" {
		binaries.checked = build(t, checkedFiles, nil)
		binaries.planted = build(t, plantFiles, plantPatches)
	}
	return binaries.checked, binaries.planted
}

// build makes swarmboot with files added and patched, leaving the checkout as it is.
func build(t *testing.T, added map[string]string, patches []patch) string {
	t.Helper()
	dir, replace := must.Get(os.MkdirTemp(binaries.dir, "")), map[string]string{}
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
