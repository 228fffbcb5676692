package kube

import (
	"fmt"
	"strings"

	"swarmboot/internal/platform/lazy"
)

// Grant lets the pods of a namespace use the names and tags that begin with a prefix. The namespace * stands for all.
type Grant struct{ Namespace, Prefix string }

var grantForm = lazy.Regexp(`^(\*|[a-z0-9](?:[a-z0-9-]*[a-z0-9])?)=(\*|[A-Za-z0-9][A-Za-z0-9._+-]*)$`)

// Grants are all that pods may use. If there are none, every pod may use every image.
type Grants []Grant

// UnmarshalText adds a list of NAMESPACE=PREFIX. It refuses an empty list or prefix, so that a variable which is empty by mistake opens nothing.
func (grants *Grants) UnmarshalText(text []byte) error {
	for grant := range strings.SplitSeq(strings.TrimSuffix(string(text), ","), ",") {
		form := grantForm().FindStringSubmatch(strings.TrimSpace(grant))
		if form == nil {
			return fmt.Errorf("%.80q is not NAMESPACE=PREFIX, such as team-a=a-; either may be a lone *", grant)
		}
		*grants = append(*grants, Grant{form[1], strings.TrimSuffix(form[2], "*")})
	}
	return nil
}

// check refuses a name or a tag without saying whether it exists.
func (grants Grants) check(namespace, image string) error {
	if len(grants) == 0 {
		return nil
	}
	var prefixes []string
	for _, g := range grants {
		if g.Namespace != namespace && g.Namespace != "*" {
			continue
		}
		if strings.HasPrefix(image, g.Prefix) {
			return nil
		}
		prefixes = append(prefixes, g.Prefix)
	}
	if len(prefixes) == 0 {
		return fmt.Errorf("the namespace %s may use no image", namespace)
	}
	return fmt.Errorf("the namespace %s may use only names and tags that begin with %s", namespace, strings.Join(prefixes, " or "))
}
