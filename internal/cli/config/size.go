package config

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	"swarmboot/internal/platform/lazy"
)

// Size is a flag's number of bytes, such as 4096, 20GiB or 1.5GB. As in QEMU, 20G means 20GiB.
type Size int64

// A comma could be a decimal point or a separator, and "Mb" could mean bits, so neither is guessed at.
var sizeForm = lazy.Regexp(`^(?:\d+ ?B?|\d+(?:\.\d+)? ?(?:[KMGTkmgt](?:i?B|ib|i)|[kmgt]b|([KMGTkmgt])))$`)

// UnmarshalText parses a size.
func (s *Size) UnmarshalText(text []byte) error {
	written := strings.ReplaceAll(strings.TrimSpace(string(text)), "_", "") // TOML's separator of digits
	form := sizeForm().FindStringSubmatch(written)
	if form == nil {
		return fmt.Errorf("%.40q is not a size: write bytes, as in 500MB or 1.5GiB", text)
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
	size := strings.TrimSuffix(strings.TrimSpace(string(text)), "/s")
	if strings.HasSuffix(size, "b") { // links are rated in bits
		return fmt.Errorf("%.40q is not a size in bytes: write a rate as in 10MB/s", text)
	}
	return (*Size)(r).UnmarshalText([]byte(size))
}

// Zero lifts these limits, which is how a stronger source undoes a weaker one's.
var zeroMeansNoLimit = []string{"overlay-limit", "background-rate"}

// CheckPlausible refuses a size or rate that parses, but that nobody can mean. Most often its unit was left out.
func CheckPlausible(flag, written string, bytes int64, isRate bool) error {
	const sector, block, megabyte, slowestBareRate = 512, 4 << 10, 1_000_000, 100_000
	least, leastBare := int64(block), int64(megabyte)
	if flag == "size" { // a disk's exact size, which scripts take from stat, and which is compared with the image's
		least, leastBare = sector, sector
	} else if isRate { // 1B/s is a way to say stop, and no link has as many MB/s or Mb/s as the least bare number
		least, leastBare = 1, slowestBareRate
	}
	switch {
	case slices.Contains(zeroMeansNoLimit, flag) && !strings.ContainsAny(written, "123456789"):
		return nil
	case bytes > 0 && bytes < leastBare && !strings.ContainsAny(written, "BKMGTkmgt"):
		return fmt.Errorf("%.40q means %d bytes: add a unit, as in %[2]dMiB or %[2]dGiB", written, bytes)
	case bytes < least:
		return fmt.Errorf("%.40q is too small: the least is %s", written, humanize.IBytes(uint64(least)))
	}
	return nil
}
