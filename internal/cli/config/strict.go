package config

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"github.com/alecthomas/kong"
)

// None is how a list of addresses is made empty, to override a weaker source.
const None = "none"

var addressLists = []string{"origins", "peers"}

// Strict makes the parser refuse a value that is empty, or a size that cannot be meant. An empty value is nearly always
// a variable that was never set, so it must not pass for a flag that was left out. Every source is parsed by
// the flag's mapper, so wrapping that covers the command line, the environment and the file alike.
var Strict = kong.PostBuild(func(parser *kong.Kong) error {
	return kong.Visit(parser.Model, func(node kong.Visitable, next kong.Next) error {
		if flag, ok := node.(*kong.Flag); ok && !flag.IsBool() { // a bool's own mapper refuses every other text
			flag.Mapper = strictMapper{flag.Mapper}
			flag.HasDefault = flag.Default != ""
		}
		return next(nil)
	})
})

type strictMapper struct{ kong.Mapper }

func (m strictMapper) Decode(ctx *kong.DecodeContext, target reflect.Value) error {
	token := ctx.Scan.Peek()
	if !token.IsValue() {
		return m.Mapper.Decode(ctx, target) // which says that the value is missing
	}
	items := itemsOf(token.Value, ctx.Value)
	takesNone := ctx.Value.IsSlice() && slices.Contains(addressLists, ctx.Value.Name)
	switch {
	case takesNone && slices.Equal(items, []string{None}):
		ctx.Scan.Pop()
		return nil
	case len(items) > 1 && slices.ContainsFunc(items, isBlank):
		return errors.New("an item of the list is empty")
	case len(items) > 0 && !isBlank(items[0]):
	case takesNone:
		return fmt.Errorf("the value is empty: give one, leave it out, or write %s", None)
	default:
		return errors.New("the value is empty: give one, or leave it out")
	}
	if err := m.Mapper.Decode(ctx, target); err != nil {
		return err
	}
	switch value := reflect.Indirect(target).Interface().(type) {
	case Size:
		return CheckPlausible(ctx.Value.Name, items[0], int64(value), false)
	case Rate:
		return CheckPlausible(ctx.Value.Name, items[0], int64(value), true)
	}
	return nil
}

// itemsOf splits what was given for a list, and keeps the empty items. Any other value is one item.
func itemsOf(given any, flag *kong.Value) (items []string) {
	if list, ok := given.([]any); ok {
		for _, item := range list {
			items = append(items, fmt.Sprint(item))
		}
		return items
	}
	if flag.IsSlice() && flag.Tag.Sep != -1 {
		return strings.Split(fmt.Sprint(given), string(flag.Tag.Sep))
	}
	return []string{fmt.Sprint(given)}
}

func isBlank(text string) bool { return strings.TrimSpace(text) == "" }

// CheckTyped refuses what only the command line can hold: an empty argument, and a second value for a flag that
// has room for one. The arguments of a job's own command are not plain strings, and may be anything.
func CheckTyped(ctx *kong.Context) error {
	seen := map[*kong.Flag]bool{}
	for _, step := range ctx.Path {
		switch {
		case step.Flag != nil && seen[step.Flag] && !step.Flag.IsCumulative():
			return fmt.Errorf("--%s is given more than once", step.Flag.Name)
		case step.Flag != nil:
			seen[step.Flag] = true
		case step.Positional != nil && slices.ContainsFunc(Texts(ctx.Value(step)), isBlank):
			return fmt.Errorf("%s is empty", step.Positional.ShortSummary())
		}
	}
	return nil
}

// Texts returns the strings of a value that is a string or a list of them, and nothing for any other.
func Texts(value reflect.Value) []string {
	if text, ok := reflect.TypeAssert[string](value); ok {
		return []string{text}
	}
	texts, _ := reflect.TypeAssert[[]string](value)
	return texts
}
