package config

import (
	"fmt"
	"math"
	"regexp"
	"strings"

	"github.com/dustin/go-humanize"
)

// Size is a flag's number of bytes, such as 4096, 20GiB or 1.5GB. As in QEMU, 20G means 20GiB.
type Size int64

// A comma could be a decimal point or a separator, and "Mb" could mean bits, so neither is guessed at.
var sizeForm = regexp.MustCompile(`^(?:\d+ ?B?|\d+(?:\.\d+)? ?(?:[KMGTkmgt](?:i?B|ib|i)|[kmgt]b|([KMGTkmgt])))$`)

// UnmarshalText parses a size.
func (s *Size) UnmarshalText(text []byte) error {
	written := strings.ReplaceAll(strings.TrimSpace(string(text)), "_", "") // TOML's separator of digits
	form := sizeForm.FindStringSubmatch(written)
	if form == nil {
		return fmt.Errorf("%.40q is not a size: write bytes, as in 4096, 500MB or 1.5GiB", text)
	}
	if bareUnit := form[1]; bareUnit != "" {
		written += "iB"
	}
	size, err := humanize.ParseBytes(written)
	if err != nil || size > math.MaxInt64 {
		return fmt.Errorf("the size %.40q is too large", text)
	}
	*s = Size(size)
	return nil
}

// Rate is a flag's number of bytes a second: a Size, with or without "/s".
type Rate int64

// UnmarshalText parses a rate.
func (r *Rate) UnmarshalText(text []byte) error {
	return (*Size)(r).UnmarshalText([]byte(strings.TrimSuffix(string(text), "/s")))
}
