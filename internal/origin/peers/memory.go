package peers

import (
	"log/slog"
	"maps"
	"sync"

	"swarmboot/internal/statefile"
	"swarmboot/internal/vfs"
)

const fileVersion = 1

// memory is the durable part of a Set.
type memory struct {
	disk vfs.FS
	path string

	writing sync.Mutex // held from reading peers to replacing it
	mu      sync.Mutex
	peers   map[string]bool // true: it has answered; false: the operator said to forget it
}

func openMemory(disk vfs.FS, path string, log *slog.Logger) (*memory, error) {
	peers, err := statefile.ReadOrSetAside[map[string]bool](disk, path, fileVersion, log)
	return &memory{disk: disk, path: path, peers: peers}, err
}

// snapshot returns a map that nobody changes.
func (m *memory) snapshot() map[string]bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.peers
}

func (m *memory) known() (addresses []string) {
	for addr, known := range m.snapshot() {
		if known {
			addresses = append(addresses, addr)
		}
	}
	return addresses
}

func (m *memory) forgotten(addr string) bool {
	known, listed := m.snapshot()[addr]
	return listed && !known
}

func (m *memory) set(addr string, known bool) error {
	m.writing.Lock()
	defer m.writing.Unlock()
	if was, listed := m.snapshot()[addr]; listed && was == known {
		return nil
	}
	peers := map[string]bool{}
	maps.Copy(peers, m.snapshot())
	peers[addr] = known
	if err := statefile.Write(m.disk, m.path, fileVersion, peers); err != nil {
		return err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.peers = peers
	return nil
}
