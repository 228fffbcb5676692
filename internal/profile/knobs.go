package profile

import (
	"os"
	"strconv"
)

// Knob is a policy constant that the environment can override, to compare policies in the model.
func Knob(name string, value float64) float64 {
	if set, err := strconv.ParseFloat(os.Getenv("SWARMBOOT_KNOB_"+name), 64); err == nil {
		return set
	}
	return value
}
