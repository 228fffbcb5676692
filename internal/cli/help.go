package cli

import (
	"fmt"
	"io"

	"github.com/alecthomas/kong"
)

type helpCommand struct {
	Words []string `arg:"" optional:"" name:"command" help:"The command to explain (default: list them all)."`
}

// BeforeReset is kong's first hook, so help is given even if a variable or the config file is wrong.
func (*helpCommand) BeforeReset(ctx *kong.Context) error {
	var words []string
	if last := ctx.Path[len(ctx.Path)-1]; last.Positional != nil {
		words = ctx.Value(last).Interface().([]string)
	}
	_, err := ctx.Parse(append(words, "--help")) // which ends the program
	return err
}

// completeVerb is the first argument when bash asks for the words that may follow $COMP_LINE.
const completeVerb = "__complete"

type completionCommand struct {
	Shell string `arg:"" optional:"" enum:"bash" default:"bash" help:"The shell: ${enum}."`
}

func (completionCommand) Run(e *env) error {
	const script = "complete -o default -C 'swarmboot " + completeVerb + "' swarmboot"
	return e.print(map[string]string{"script": script}, func(w io.Writer) { fmt.Fprintln(w, script) })
}
