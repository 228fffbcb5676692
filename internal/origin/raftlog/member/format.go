package member

import (
	"errors"
	"fmt"
	"slices"
)

// Refuses fails if a member that knows only some format would apply this log differently. Such a member must not be served.
// Nor is one that names no format, whatever the log's: it would vouch for a backup's log, and rank logs by other rules.
func (m *Member) Refuses(format int) error {
	if format == 0 && m.config.Format > 0 {
		return errors.New("the caller is older than 0.6.0, and cannot share a log with this release: upgrade it")
	} else if needed := m.config.Machine.Format(); format < needed && m.log.exists() {
		return fmt.Errorf("the farm's log has format version %d, which the caller does not know: upgrade it", needed)
	}
	return nil
}

func (m *Member) formatProblem() error {
	outdated := func(addr string) bool { return m.links[addr].outdated }
	if i := slices.IndexFunc(m.order, outdated); i >= 0 {
		return fmt.Errorf("%s runs an older release than this member or the farm's log needs: upgrade it", m.order[i])
	}
	return nil
}

// allCurrent reports whether every member, with or without a seat, answers and knows this one's format.
func (m *Member) allCurrent() bool {
	return m.seated != nil && !slices.ContainsFunc(m.state.addrs(), func(addr string) bool {
		r := m.reportFrom(addr)
		return addr != "" && !m.isSelf(addr) && (r == nil || r.Format < m.config.Format)
	})
}
