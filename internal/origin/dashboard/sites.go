package dashboard

// Site sums the hosts that name one site.
type Site struct {
	Name string `json:"name"`
	Counts
	FromPeers   int64 `json:"from_peers"` // bytes, as in View.Total
	FromOrigins int64 `json:"from_origins"`
}

// add counts a host, which is in some state.
func (c *Counts) add(h *host, state State) {
	switch state {
	case Slow:
		c.Slow++
	case Unreachable:
		c.Unreachable++
	case Faulty:
		c.Faulty++
	}
	switch {
	case h.serves():
		c.Up++
		c.VMs += len(h.vms)
		for _, vm := range h.vms {
			c.Waiting, c.WaitingFor = c.Waiting+vm.Waiting, max(c.WaitingFor, vm.WaitingFor)
			if vm.Booting {
				c.Booting++
			}
		}
	case state == Missing:
		c.Missing++
	default:
		c.Drained++
	}
}

// siteSums has the sites by name.
type siteSums map[string]Site

func (all siteSums) add(h *host, state State) {
	site := all[h.Site]
	site.Name, site.FromPeers, site.FromOrigins = h.Site, site.FromPeers+h.fromPeers, site.FromOrigins+h.fromOrigins
	site.add(h, state)
	all[h.Site] = site
}

func (all siteSums) list() (sites []Site) {
	for _, name := range namedSites(all) {
		sites = append(sites, all[name])
	}
	return sites
}
