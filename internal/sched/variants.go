package sched

import "os"

// Variant names the alternative design to measure: route-only, always-direct, holder-first,
// no-hot, no-lead or unpaced.
var Variant = os.Getenv("SWARMBOOT_VARIANT")
