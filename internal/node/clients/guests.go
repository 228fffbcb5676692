package clients

// Guests lists the PIDs of the clients that have the disk open and may write to it, whoever started them. One that waits to reconnect
// counts, and so does a connection that has outlived its process. One that is exiting or has hung up does not, although the node may have
// yet to finish with it. A process that the node cannot see has the PID 0.
func (s *Set) Guests() (pids []int) {
	s.mu.Lock()
	defer s.unlockPromptly()
	s.prune()
	for _, c := range s.clients {
		if (Client{Role: c.role}).MayWrite() && !c.gone() && !c.id.Dying() {
			pids = append(pids, c.id.PID)
		}
	}
	return pids
}
