package config

import (
	"fmt"
	"time"

	"github.com/prometheus/common/model"
)

// Age is a duration of whole units that may also be days, weeks or years, such as 30d.
type Age time.Duration

// UnmarshalText refuses 0.
func (a *Age) UnmarshalText(text []byte) error {
	age, err := model.ParseDuration(string(text))
	if err != nil || age == 0 {
		return fmt.Errorf("%.40q is not an age: give a whole number above 0 and a unit, such as 90m, 36h, 30d or 8w", text)
	}
	*a = Age(age)
	return nil
}
