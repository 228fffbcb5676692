package job

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"swarmboot/internal/node/nodeapi"
	"swarmboot/test/must"
)

// Without the note, the node would take the job for a failed one, and keep its disk. With it, the node deletes the disk.
func TestOnlyAJobThatHasPassedLeavesANoteForANodeThatHasGone(t *testing.T) {
	t.Parallel()
	node := nodeapi.Client{Data: must.Get(os.MkdirTemp("", "node"))} // TempDir's paths can be too long for a socket
	defer os.RemoveAll(node.Data)
	must.Pass(t, os.MkdirAll(nodeapi.PassedFolder(node.Data), 0o700))
	signalled, cancel := context.WithCancel(t.Context())
	cancel() // which shortens the wait for the node
	for id, verdict := range map[string]Verdict{"passed": {}, "unjudged": {Overruled: errNoVerdict}} {
		j := Job{Node: node, Log: slog.New(slog.DiscardHandler), Disk: nodeapi.Disk{VM: "vm", ID: id}, KeepOnFailure: true}
		j.End(signalled, verdict)
		if _, err := os.Stat(filepath.Join(nodeapi.PassedFolder(node.Data), id)); (err == nil) != (id == "passed") {
			t.Errorf("looking for the note of the %s job gave %v", id, err)
		}
	}
}
