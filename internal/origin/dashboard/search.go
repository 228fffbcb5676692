package dashboard

import "strings"

// fit is how well some text names a thing.
type fit uint8

const (
	noFit   fit = iota
	partFit     // part of a name, in either case
	stemFit     // all of it in another case, or all but a port or a domain
	fullFit
)

type search struct{ text, lower string }

func (s search) rate(state string, names ...string) (best fit) {
	if strings.EqualFold(s.text, state) {
		best = fullFit
	}
	for _, name := range names {
		lower := strings.ToLower(name)
		rest, begins := strings.CutPrefix(lower, s.lower)
		switch {
		case name == s.text:
			best = fullFit
		case begins && (rest == "" || rest[0] == ':' || rest[0] == '.'):
			best = max(best, stemFit)
		case strings.Contains(lower, s.lower):
			best = max(best, partFit)
		}
	}
	return best
}

// find lists the images, hosts and VMs that a text fits best, so that rc1 finds rc10 only if nothing is called rc1.
func (v *View) find(text string, vms []*VM) {
	s, best := search{text, strings.ToLower(text)}, partFit
	keep := func(f fit) bool {
		if f > best {
			best, v.FoundImages, v.FoundHosts, v.Found = f, nil, nil, nil
		}
		return f == best
	}
	for _, image := range v.Images {
		if keep(s.rate("", append([]string{image.Name}, image.Tags...)...)) {
			v.FoundImages = append(v.FoundImages, image)
		}
	}
	for _, h := range v.Hosts {
		if keep(s.rate(string(h.State), h.Addr, h.Name, h.Site, h.Rack)) {
			v.FoundHosts = append(v.FoundHosts, h)
		}
	}
	for _, vm := range vms {
		if keep(s.rate(vm.State(), vm.Name, vm.Image, vm.Tag, vm.Host, vm.Hostname, vm.Site, vm.Rack)) {
			v.Found = append(v.Found, *vm)
		}
	}
}
