package catalog

// NeverSafe reports whether an image is only bootable, or was when it was removed. Its upload may not have ended.
func (c *Catalog) NeverSafe(name string) bool {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.state.Names[name].Pending != nil
}
