package cli

import (
	"cmp"
	"reflect"
	"slices"
	"strings"
	"sync"

	"github.com/alecthomas/kong"

	"swarmboot/internal/cli/config"
)

// allCommands is the whole grammar. A command whose field has several words needs a name tag, since commandsIn does not split them.
type allCommands struct {
	Host   hostCommands   `embed:"" group:"Hosts"`
	Origin originCommands `embed:"" group:"Origins and keys"`
	Image  imageCommands  `embed:"" group:"Images"`
	Lab    labCommands    `embed:"" group:"Trying and measuring"`

	Version    versionCommand    `cmd:"" help:"Print the version."`
	Help       helpCommand       `cmd:"" help:"Explain a command."`
	Completion completionCommand `cmd:"" help:"Print the line for ~/.bashrc that makes Tab complete commands and flags."`
}

// newParser returns the parser of every command.
func newParser(line *commandLine) *kong.Kong { return parserOf(line, kong.Embed(&line.allCommands)) }

// parserFor returns a parser that knows only the command with which args begin, if that is enough.
// Building the whole grammar would be a third of an attach's processor time: see journal/command-start.md.
func parserFor(line *commandLine, args []string) *kong.Kong {
	fields := commandsIn(reflect.ValueOf(&line.allCommands).Elem())
	chosen := slices.IndexFunc(fields, func(f commandField) bool { return len(args) > 0 && f.name() == args[0] })
	if chosen < 0 || fields[chosen].Type == reflect.TypeFor[helpCommand]() {
		return newParser(line)
	}
	for _, f := range fields {
		model := func() *kong.Node { return f.parser(new(commandLine)).Model.Children[0] }
		line.unbuilt = append(line.unbuilt, config.Command{Name: f.name(), Model: sync.OnceValue(model)})
	}
	return fields[chosen].parser(line)
}

func parserOf(line *commandLine, commands kong.Option) *kong.Kong {
	return kong.Must(&line.globalFlags, commands, kong.Name("swarmboot"), kong.DefaultEnvars("SWARMBOOT"), config.Decimal, config.Durations, config.Strict,
		kong.Description("Boots many virtual machines at once from one disk image."),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true}), kong.Vars{"default_config": defaultConfig, "version": versionLine()})
}

// commandField declares a command.
type commandField struct {
	reflect.StructField
	value reflect.Value
}

func commandsIn(grammar reflect.Value) (fields []commandField) {
	for field, value := range grammar.Fields() {
		if _, isCommand := field.Tag.Lookup("cmd"); isCommand {
			fields = append(fields, commandField{field, value})
		} else {
			fields = append(fields, commandsIn(value)...)
		}
	}
	return fields
}

func (f commandField) name() string { return cmp.Or(f.Tag.Get("name"), strings.ToLower(f.Name)) }

func (f commandField) parser(line *commandLine) *kong.Kong {
	return parserOf(line, kong.DynamicCommand(f.name(), f.Tag.Get("help"), "", f.value.Addr().Interface()))
}
