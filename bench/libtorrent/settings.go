package main

import (
	"errors"
	"fmt"
	"maps"
	"strings"
)

// tuned is the best that was found, with 8 hosts and a 4 GiB image. A name that starts with "lt."
// is a libtorrent setting of the hosts, and one with "seed." of the origins.
var tuned = map[string]int{
	"piece_kib":      256,
	"peers":          64,
	"window_mib":     128,  // of the profile, wanted at a time
	"nearby_kib":     2048, // the region that is read ahead; 0 for none
	"nearby_reads":   2,    // after this many reads in it
	"follow_percent": 25,   // fetch what this share of peers hold; 0 for nothing
	"ration_ms":      200,  // how long an origin withholds a piece that it has given out; 0 for never
	"patience_ms":    300,  // how long a read waits before all requests are made afresh

	"lt.max_allowed_in_request_queue":   5,
	"lt.whole_pieces_threshold":         0,
	"lt.piece_timeout":                  1,
	"lt.request_timeout":                1,
	"seed.max_allowed_in_request_queue": 8,
}

// settingsWith leaves libtorrent's own names to the daemons to check.
func settingsWith(changes map[string]int) (map[string]int, error) {
	settings := maps.Clone(tuned)
	for name, value := range changes {
		if _, known := tuned[name]; !known && !strings.HasPrefix(name, "lt.") && !strings.HasPrefix(name, "seed.") {
			return nil, fmt.Errorf("there is no setting %q", name)
		}
		settings[name] = value
	}
	if settings["piece_kib"] < 16 {
		return nil, errors.New("piece_kib must be at least 16")
	}
	return settings, nil
}
