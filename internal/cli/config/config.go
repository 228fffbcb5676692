// Package config lets one TOML file give any command's flags.
//
// A key at the top applies to every command that has a flag of that name, and a key in a
// table such as [node] to that command alone. Flags beat the environment, which beats the file.
package config

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"reflect"
	"slices"
	"strings"

	"github.com/alecthomas/kong"
)

const maxFile = 1 << 20

// Flags that make no sense in a file.
var commandLineOnly = []string{"help", "config", "version", "check-settings"}

// File is a kong.Resolver.
type File struct {
	path string
	// values holds, for the application and for each command with a table, a string or a []any of strings by flag name.
	values  map[*kong.Node]map[string]any
	unbuilt []Command
}

// Command is one of the application's commands whose model is built only if the file's keys call for it.
type Command struct {
	Name  string
	Model func() *kong.Node
}

// Load reads a file, and refuses any key that is not one of the application's flags, or of the unbuilt commands'.
func Load(path string, app *kong.Application, unbuilt ...Command) (*File, error) {
	source, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer source.Close()
	text, err := io.ReadAll(io.LimitReader(source, maxFile+1))
	if err != nil {
		return nil, err
	}
	if len(text) > maxFile {
		return nil, fmt.Errorf("%s: a config file has at most 1 MiB", path)
	}
	file, err := parse(string(text), app, unbuilt...)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	file.path = path
	return file, nil
}

func parse(text string, app *kong.Application, unbuilt ...Command) (*File, error) {
	table, err := decode(text)
	if err != nil {
		return nil, err
	}
	file := &File{values: map[*kong.Node]map[string]any{}, unbuilt: unbuilt}
	return file, file.add(app.Node, table, "")
}

func (f *File) add(command *kong.Node, table map[string]any, prefix string) error {
	f.values[command] = map[string]any{}
	for _, key := range slices.Sorted(maps.Keys(table)) {
		if inner, ok := table[key].(map[string]any); ok {
			children := f.children(command)
			i := slices.IndexFunc(children, func(child Command) bool { return child.Name == key })
			if i < 0 {
				return fmt.Errorf("unknown table [%s%s]: a table is named after a command", prefix, key)
			}
			if len(inner) == 0 {
				continue
			}
			if err := f.add(children[i].Model(), inner, prefix+key+"."); err != nil {
				return err
			}
			continue
		}
		name := strings.ReplaceAll(key, "_", "-")
		if !f.takes(command, name) {
			return fmt.Errorf("unknown key %q: a key is the name of a flag", prefix+key)
		}
		if f.values[command][name] != nil {
			return fmt.Errorf("the key %q is given twice", prefix+key)
		}
		value, err := asText(table[key])
		if err != nil {
			return fmt.Errorf("%s%s: %w", prefix, key, err)
		}
		f.values[command][name] = value
	}
	return nil
}

// children lists the commands under one, those that are built first.
func (f *File) children(command *kong.Node) (children []Command) {
	for _, child := range command.Children {
		children = append(children, Command{child.Name, func() *kong.Node { return child }})
	}
	if command.Parent == nil {
		children = append(children, f.unbuilt...)
	}
	return children
}

// takes reports whether a command, or one under it, has the flag.
func (f *File) takes(command *kong.Node, name string) bool {
	for node := command; node != nil; node = node.Parent {
		if slices.ContainsFunc(node.Flags, func(flag *kong.Flag) bool { return flag.Name == name }) {
			return !slices.Contains(commandLineOnly, name)
		}
	}
	return slices.ContainsFunc(f.children(command), func(child Command) bool { return f.takes(child.Model(), name) })
}

// asText spells a value as it would be typed, so that the file and the command line share one parser.
func asText(value any) (any, error) {
	switch value := value.(type) {
	case string, bool:
		return fmt.Sprint(value), nil
	case []any:
		list := make([]any, len(value))
		for i, item := range value {
			text, err := asText(item)
			if _, ok := text.(string); !ok || err != nil {
				return nil, errors.New("a list holds only strings and numbers")
			}
			list[i] = text
		}
		return list, nil
	default:
		return nil, errors.New("want a string, a number, true, false or a list")
	}
}

// trial parses a value as the flag would, and reports whether it sets anything.
func trial(flag *kong.Flag, value any) (chosen bool, err error) {
	scratch := reflect.New(flag.Target.Type()).Elem()
	err = flag.Parse(kong.Scan().PushTyped(value, kong.FlagValueToken), scratch)
	return !scratch.IsZero(), err
}

func (f *File) chooses(command *kong.Node, flag *kong.Flag) bool {
	value := f.values[command][flag.Name]
	if value == nil {
		return false
	}
	chosen, _ := trial(flag, value) // Resolve reports that, if the value counts
	return chosen
}

// Validate implements kong.Resolver. Load has done the work.
func (f *File) Validate(*kong.Application) error { return nil }

// Resolve implements kong.Resolver.
func (f *File) Resolve(ctx *kong.Context, _ *kong.Path, flag *kong.Flag) (any, error) {
	if inEnvironment(flag) {
		return nil, nil
	}
	for command := ctx.Selected(); command != nil; command = command.Parent {
		value := f.values[command][flag.Name]
		// The tag is for a flag whose name means something else to another command.
		if value == nil || command.Parent == nil && flag.Tag.Get("config") == "table" {
			if slices.ContainsFunc(opposites(ctx, flag), func(other *kong.Flag) bool { return f.chooses(command, other) }) {
				return nil, nil // a table's choice beats the opposite one at the top
			}
			continue
		}
		if _, err := trial(flag, value); err != nil { // here the error can name the file
			return nil, fmt.Errorf("in %s: %s", f.path, strings.TrimPrefix(err.Error(), flag.ShortSummary()+": "))
		}
		return value, nil
	}
	return nil, nil
}
