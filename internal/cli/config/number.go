package config

import (
	"fmt"
	"reflect"
	"strconv"
	"strings"

	"github.com/alecthomas/kong"
)

// Decimal makes the parser read whole numbers in base 10. Its own way takes 010 for 8.
var Decimal = kong.KindMapper(reflect.Int, kong.MapperFunc(func(ctx *kong.DecodeContext, target reflect.Value) error {
	token, err := ctx.Scan.PopValue("number")
	if err != nil {
		return err
	}
	number, err := strconv.Atoi(strings.ReplaceAll(token.String(), "_", "")) // TOML's separator of digits
	if err != nil {
		return fmt.Errorf("%.40q is not a whole number", token.String())
	}
	target.SetInt(int64(number))
	return nil
}))
