package config

import (
	"fmt"
	"reflect"
	"time"

	"github.com/alecthomas/kong"
	"github.com/prometheus/common/model"
)

// Durations makes the parser read every duration in Go's way, as in 1.5s, or as an Age, as in 7d.
var Durations = kong.TypeMapper(reflect.TypeFor[time.Duration](), kong.MapperFunc(func(ctx *kong.DecodeContext, target reflect.Value) error {
	token, err := ctx.Scan.PopValue("duration")
	if err != nil {
		return err
	}
	length, err := time.ParseDuration(token.String())
	if err != nil {
		whole, err := model.ParseDuration(token.String())
		if err != nil {
			return fmt.Errorf("%.40q is not a duration: give a number and a unit, such as 30s, 10m, 48h or 7d", token.String())
		}
		length = time.Duration(whole)
	}
	target.SetInt(int64(length))
	return nil
}))
