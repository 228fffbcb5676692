package identity

// Machine is what a copy of a host's whole disk does not take along.
type Machine struct {
	// Boot changes when the kernel starts again, or the folder is on another device. It is empty if that is not known.
	Boot string `json:"boot,omitempty"`
	// Cards are the hardware addresses of its network cards.
	Cards []string `json:"cards,omitempty"`
}

// follows reports whether this can be the machine that a folder last ran on. Either part is enough:
// a container gets a new card at each start, and a machine keeps its cards over a reboot.
func (m Machine) follows(last Machine) bool {
	if last.Boot == "" && len(last.Cards) == 0 { // stored before the file had this
		return true
	}
	return m.Boot != "" && m.Boot == last.Boot || m.sharesCard(last)
}
