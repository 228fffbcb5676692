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
)

// WithoutSecrets is an address as a message may show it.
func WithoutSecrets(address string) string { return secrets.ReplaceAllString(address, "") }

func (in *input) openURL(ctx context.Context, c Config) error {
	address, err := url.Parse(c.Path)
	if err != nil || address.Host == "" {
		return errors.New("the image's address is not a valid URL")
	}
	in.name, in.remote = WithoutSecrets((&url.URL{Scheme: address.Scheme, Host: address.Host, Path: address.Path}).String()), true
	from := newResource(address, c.SHA256 != nil)
	in.files = append(in.files, from)
	return in.useProven(ctx, c, newDownload(ctx, from, c.SHA256 != nil))
}

// hideMistypedURL mends the failure to open a path that was meant as an address.
func hideMistypedURL(err error) error {
	failure, ok := errors.AsType[*fs.PathError](err)
	if !ok || !strings.Contains(failure.Path, ":/") && !strings.Contains(failure.Path, "?") {
		return err
	}
	return fmt.Errorf("open %s: %w; an address must start with https://, with no quote or space before it", WithoutSecrets(failure.Path), failure.Err)
}
