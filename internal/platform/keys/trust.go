package keys

import (
	"slices"
	"strings"
)

// Trust is the part of a key that a rotation changes: its farm, and the other farms that it trusts.
// Two keys are at the same step of a rotation exactly if these are equal. The zero value means unknown.
type Trust struct {
	Farm string `json:"farm"`
	Also string `json:"also_trusts,omitempty"` // sorted, and separated by spaces
}

// Trust describes the key in use.
func (r *Ring) Trust() Trust {
	info := r.Info()
	others := slices.DeleteFunc(info.Trusts, func(farm string) bool { return farm == info.Farm })
	slices.Sort(others)
	return Trust{Farm: info.Farm, Also: strings.Join(slices.Compact(others), " ")}
}

func (t Trust) String() string {
	if t.Also == "" {
		return "farm " + t.Farm
	}
	return "farm " + t.Farm + " (also trusting " + t.Also + ")"
}

// Mismatch says how a key differs from that of the origin that describes the farm, and returns "" if it does not.
// A host that has yet to report has no Trust, which matters only during a rotation.
func (t Trust) Mismatch(origins Trust) string {
	switch {
	case t == origins, origins == Trust{}, t == Trust{} && origins.Also == "":
		return ""
	case t == Trust{}:
		return "it has yet to say which key it has"
	default:
		return "its key is of " + t.String() + ", unlike an origin's, which is of " + origins.String()
	}
}
