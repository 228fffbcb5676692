package publish

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"regexp"
	"strings"
)

var (
	isURL = regexp.MustCompile(`^[A-Za-z][A-Za-z0-9+]*://`).MatchString
	// secrets matches a query, whose "?" may have been mangled, and a user's name and password.
	secrets = regexp.MustCompile(`(?is)(\?|%3F|[&;#]).*|[^/]*:[^/]*@`)
	// login matches the start of an address that lacks its scheme, up to the end of a password that may hold anything.
	login = regexp.MustCompile(`(?s)^[^/]*:[^/].*@`)
	// strayLogin matches the same after a scheme that is not at the start, or that is mistyped.
	strayLogin = regexp.MustCompile(`(?s)(:/|//).*@`)
)

// WithoutSecrets is an address as a message may show it.
func WithoutSecrets(address string) string {
	if !isURL(address) {
		address = strayLogin.ReplaceAllString(address, "://")
	}
	return secrets.ReplaceAllString(login.ReplaceAllString(address, ""), "")
}

// MayBeLink reports whether text looks like an address, perhaps a mistyped one.
func MayBeLink(text string) bool {
	return strings.Contains(text, ":/") || strings.Contains(text, "?") || strings.Contains(text, "@") && WithoutSecrets(text) != text
}

func (in *input) openURL(ctx context.Context, c Config) error {
	address, err := url.Parse(c.Path)
	if err != nil || address.Host == "" {
		return errors.New("the image's address is not a valid URL")
	}
	in.name, in.remote = WithoutSecrets((&url.URL{Scheme: address.Scheme, Host: address.Host, Path: address.Path}).String()), true
	from := newResource(address, c.SHA256 != nil)
	in.files = append(in.files, from)
	if c.SHA256 == nil {
		return in.useProven(ctx, c, readTwice(ctx, from))
	}
	return in.useProven(ctx, c, newDownload(ctx, from, true))
}

// hideMistypedURL mends the failure to open a path that was meant as an address.
func hideMistypedURL(err error) error {
	failure, ok := errors.AsType[*fs.PathError](err)
	if !ok || !MayBeLink(failure.Path) {
		return err
	}
	return fmt.Errorf("open %s: %w; an address must start with https://, with no quote or space before it", WithoutSecrets(failure.Path), failure.Err)
}
