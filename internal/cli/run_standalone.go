package cli

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"syscall"

	"github.com/alecthomas/kong"

	"swarmboot/internal/cli/config"
	"swarmboot/internal/node"
	"swarmboot/internal/node/memory"
	"swarmboot/internal/platform/goruntime"
)

// standaloneMemory is the most that a standalone run takes. With 256 MiB a boot took a quarter longer: see journal/standalone.md.
const standaloneMemory memory.Budget = 1 << 30

type standaloneFlags struct {
	// Standalone boots an image with no node, no root and only a reader's key. It is off because every piece then comes from the
	// origins, behind all hosts' requests and with no bound on a read's time. Turn it on for a developer's machine. See
	// journal/standalone.md.
	Standalone bool        `help:"Do without a node: read the image straight from the origins, with the origins and the key that export would use. A reader's key will do."`
	CacheDir   string      `placeholder:"DIR" help:"With --standalone: where pieces stay between runs, and the guest's writes during one (default: ~/.cache/swarmboot)."`
	CacheSize  config.Size `env:"SWARMBOOT_RUN_CACHE_SIZE" config:"table" default:"10GiB" help:"With --standalone: the most that those pieces take (default: ${default})."`
}

// Validate is called by the parser. It refuses the flags that nothing would read, and those that a standalone run could not honour.
func (c *runCommand) Validate(line *kong.Context) error {
	commits := c.Commit != "" || c.CommitOnFailure != ""
	if len(c.Tag) > 0 && c.Commit == "" {
		return errors.New("--tag needs --commit")
	}
	if c.Standalone && (commits || c.KeepOnFailure || c.Resume) {
		return errors.New("the disk of a --standalone run ends with it, so --keep-on-failure, --resume, --commit and --commit-on-failure need a node")
	}
	var unread error
	if !commits {
		unread = config.RefuseTyped(line, "needs --commit or --commit-on-failure", "commit-disk", "label", "to", "store", "min-origins")
	}
	if c.Standalone {
		return cmp.Or(unread, config.RefuseTyped(line, "needs a node, and --standalone uses none", "data", "ttl"), checkCacheSize(c.CacheSize))
	}
	if !commits {
		unread = cmp.Or(unread, config.RefuseTyped(line, "needs --commit, --commit-on-failure or --standalone", "origins", "key"))
	}
	return cmp.Or(unread, config.RefuseTyped(line, "needs --standalone", "cache-dir", "cache-size"))
}

// startNode runs a node inside this process, and points the command at it.
func (c *runCommand) startNode(e *env, line *kong.Context) (stop func(), _ error) {
	asExport, _, err := parse(append([]string{"export", "image", "file"}, c.farmArguments(line)...))
	if err != nil {
		return nil, wrongValue{fmt.Errorf("--standalone takes its settings from export: %w", err)}
	}
	farm := asExport.Image.Export.Farm
	ring, role, err := farm.key("")
	if err != nil {
		return nil, err
	}
	if c.CacheDir == "" {
		caches, err := os.UserCacheDir()
		if err != nil {
			return nil, wrongValue{fmt.Errorf("give --cache-dir, since %w", err)}
		}
		c.CacheDir = filepath.Join(caches, "swarmboot")
	}
	budget := min(memory.Default(), standaloneMemory)
	runtime.GOMAXPROCS(min(usualProcessors, budget.Processors()))
	goruntime.Collector(budget.Heap())
	n, err := node.StartStandalone(c.CacheDir, role, node.Config{
		Origins: farm.Origins, Keys: ring, CacheLimit: int64(c.CacheSize), Memory: budget, Version: version, Log: e.stderr.logFrom(slog.LevelWarn),
	})
	if errors.Is(err, syscall.ENAMETOOLONG) || errors.As(err, new(*os.PathError)) {
		return nil, fmt.Errorf("%s cannot hold the job's disk, so give another --cache-dir: %w", c.CacheDir, err)
	} else if err != nil {
		return nil, err
	}
	c.Data = n.Data()
	return func() {
		if err := n.Close(); err != nil {
			e.log.Warn("leaving the disk for the next standalone run to delete", "err", err)
		}
	}, nil
}
