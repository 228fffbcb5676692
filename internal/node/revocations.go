package node

import (
	"swarmboot/internal/node/records"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/platform/vfs"
)

// recallRevocations must come before the node accepts a peer, since no origin may be there to tell it which keys are revoked.
func (n *Node) recallRevocations() {
	n.revocations = records.OpenHint[[]keys.Revocation](vfs.OS, n.path("revoked.json"), n.log)
	n.config.Keys.Recall(n.revocations.Get())
	n.onClose(func() error { n.revocations.Close(); return nil })
}

// keepRevocations saves those that the ring has just learned, and confirms them to the origins.
func (n *Node) keepRevocations() {
	n.revocations.Update(func([]keys.Revocation) []keys.Revocation { return n.config.Keys.Revocations() })
	n.revocations.Hurry()
	n.origins.ReportNow()
}
