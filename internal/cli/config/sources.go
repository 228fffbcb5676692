package config

import (
	"fmt"
	"os"
	"slices"

	"github.com/alecthomas/kong"
)

// source is where a flag's value came from. A greater one wins.
type source int

const (
	fromFile source = iota
	fromEnvironment
	fromCommandLine
)

// Typed reports whether a flag is on the command line itself.
func Typed(ctx *kong.Context, name string) bool {
	return slices.ContainsFunc(ctx.Path, func(p *kong.Path) bool { return p.Flag != nil && p.Flag.Name == name && !p.Resolved })
}

// RefuseTyped fails if any of the flags is on the command line, where it would have no effect. A weaker source serves other
// uses of the command too, so it may have them.
func RefuseTyped(ctx *kong.Context, why string, names ...string) error {
	for _, name := range names {
		if Typed(ctx, name) {
			return fmt.Errorf("--%s %s", name, why)
		}
	}
	return nil
}

func inEnvironment(flag *kong.Flag) bool {
	return slices.ContainsFunc(flag.Envs, func(variable string) bool {
		_, set := os.LookupEnv(variable)
		return set
	})
}

func sourceOf(ctx *kong.Context, flag *kong.Flag) source {
	switch {
	case Typed(ctx, flag.Name):
		return fromCommandLine
	case inEnvironment(flag):
		return fromEnvironment
	default:
		return fromFile
	}
}

// opposites returns the flags that exclude this one.
func opposites(ctx *kong.Context, flag *kong.Flag) []*kong.Flag {
	return slices.DeleteFunc(ctx.Flags(), func(other *kong.Flag) bool {
		return other == flag || !slices.ContainsFunc(other.Xor, func(group string) bool { return slices.Contains(flag.Xor, group) })
	})
}

// SettleOpposites unsets each flag that is off, or that an opposite from a stronger source overrides.
// That leaves kong to refuse only a pair from one source.
func SettleOpposites(ctx *kong.Context) {
	for _, flag := range ctx.Flags() {
		overrides := func(other *kong.Flag) bool {
			return !other.Target.IsZero() && sourceOf(ctx, other) > sourceOf(ctx, flag)
		}
		if len(flag.Xor) > 0 && (flag.Target.IsZero() || slices.ContainsFunc(opposites(ctx, flag), overrides)) {
			flag.Target.SetZero()
			flag.Set = false
		}
	}
}
