package nbd

import (
	"fmt"
	"net/url"
	"strings"
)

// URI names an export on a Unix socket, as QEMU and libnbd expect it.
func URI(export, socket string) string {
	// Those clients do not read "+" as a space.
	query := strings.NewReplacer("%2F", "/", "+", "%20").Replace(url.QueryEscape(socket))
	return "nbd+unix:///" + url.PathEscape(export) + "?socket=" + query
}

// ParseURI undoes URI.
func ParseURI(uri string) (export, socket string, err error) {
	u, err := url.Parse(uri)
	if err != nil {
		return "", "", err
	}
	u.RawQuery = strings.ReplaceAll(u.RawQuery, "+", "%2B")
	socket = u.Query().Get("socket")
	if u.Scheme != "nbd+unix" || u.Host != "" || u.Opaque != "" || socket == "" {
		return "", "", fmt.Errorf("%q is not of the form nbd+unix:///EXPORT?socket=PATH", uri)
	}
	return strings.TrimPrefix(u.Path, "/"), socket, nil
}
