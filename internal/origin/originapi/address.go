package originapi

import (
	"fmt"
	"net/url"
	"strconv"
	"strings"
)

// CheckAddress reports whether addr has the form host:port.
func CheckAddress(addr string) error {
	parsed, err := url.Parse("https://" + addr)
	if err != nil || parsed.Host != addr || parsed.Hostname() == "" || !isPort(parsed.Port()) ||
		len(addr) > 260 || strings.Contains(addr, ",") {
		return fmt.Errorf("%.80q is not an address: want HOST:PORT", addr)
	}
	return nil
}

func isPort(text string) bool {
	port, err := strconv.ParseUint(text, 10, 16)
	return err == nil && port > 0
}
