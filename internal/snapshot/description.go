package snapshot

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// The names of a snapshot's parts.
const (
	MemoryPart = "memory"
	StatePart  = "state"
	// DescriptionPart makes an image a snapshot. Only Save may supply it, so no image can have it beside another disk.
	DescriptionPart = "qemu-snapshot"
)

// IsOwnPart reports whether a snapshot's part is one that belongs with the disk's bytes as they were saved.
func IsOwnPart(name string) bool {
	return name == MemoryPart || name == StatePart || name == DescriptionPart
}

const descriptionVersion = 1

// description is the content of DescriptionPart.
type description struct {
	Version int     `json:"version"`
	QEMU    string  `json:"qemu"`
	Machine machine `json:"machine"`
	Agent   bool    `json:"agent"` // the guest has a guest agent's port open
}

func readDescription(ctx context.Context, parts string) (d description, _ error) {
	text, err := startReading(filepath.Join(parts, DescriptionPart))(ctx)
	if err == nil {
		err = json.Unmarshal(text, &d)
	}
	if d.Version > descriptionVersion {
		return d, fmt.Errorf("the snapshot has version %d, and needs a later release of swarmboot", d.Version)
	} else if err != nil {
		return d, fmt.Errorf("reading the snapshot's description: %w", err)
	}
	return d, nil
}

// startReading returns what waits for a part's bytes. The read itself has no limit, since a part waits for its node and its origins.
func startReading(path string) func(context.Context) ([]byte, error) {
	var data []byte
	failure := make(chan error, 1)
	go func() {
		file, err := openUnpolled(path)
		if err == nil {
			data, err = io.ReadAll(file)
			file.Close()
		}
		failure <- err
	}()
	return func(ctx context.Context) ([]byte, error) {
		select {
		case err := <-failure:
			return data, err
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// openUnpolled is for a file that may be a part, which a standalone run serves itself. os.Open would add it to the runtime's epoll set.
// The kernel holds that set's lock while it asks the file's server, and the server needs the set to hear the question.
func openUnpolled(path string) (*os.File, error) {
	fd, err := unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if errors.Is(err, unix.EINTR) {
		return openUnpolled(path)
	} else if err != nil {
		return nil, &os.PathError{Op: "open", Path: path, Err: err}
	}
	return os.NewFile(uintptr(fd), path), nil
}
