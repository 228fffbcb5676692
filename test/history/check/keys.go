package check

// RevokedKeys is the promise of docs/keys.md that a revoked key gets no answer.
const RevokedKeys Promise = "on revoked keys"

// revokedKeys checks the commands whose key had been revoked before they began. A restore excuses none.
func (c *checker) revokedKeys() {
	for _, cmd := range c.Revoked {
		c.Judged["commands with a revoked key"]++
		if cmd.Exit == exitDone {
			c.violate(RevokedKeys, "%v had a revoked key; faults: %v", cmd, c.faultsIn(cmd.Span))
		}
	}
}
