package roster

// SetRevoked tells the hosts the sum of the origin's revocations. Every update has it.
func (r *Roster) SetRevoked(sum string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if sum != r.revoked {
		r.revoked = sum
		r.schedule()
	}
}
