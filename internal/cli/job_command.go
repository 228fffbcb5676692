package cli

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"

	"github.com/alecthomas/kong"

	"swarmboot/internal/job"
)

// verbatim is an argument with its bytes as they were given. kong would replace those that are not UTF-8.
type verbatim string

// Decode implements kong.MapperValue.
func (v *verbatim) Decode(ctx *kong.DecodeContext) error {
	token, err := ctx.Scan.PopValue("argument")
	*v = verbatim(token.String())
	return err
}

// jobCommand is a job's program and its arguments, as they were typed.
type jobCommand []verbatim

func (c jobCommand) parsed() job.Command {
	command := job.Command{Own: c.ownLength()}
	for _, argument := range c {
		command.Args = append(command.Args, string(argument))
	}
	return command
}

func (c jobCommand) check() error {
	if err := c.parsed().Check(); err != nil {
		return wrongValue{err}
	}
	return nil
}

// ownLength counts the arguments before an inner `swarmboot run`, to which any later placeholder belongs.
func (c jobCommand) ownLength() int {
	for i, argument := range c {
		if slices.Contains(c[i+1:], "run") && isThisProgram(string(argument)) && c[i+1:].selectsRun() {
			return i
		}
	}
	return len(c)
}

// selectsRun reports whether these are arguments for `run`. After `sudo -u swarmboot`, they are another program's.
func (c jobCommand) selectsRun() bool {
	var words []string
	for _, word := range c[:slices.Index(c, "run")+1] {
		words = append(words, string(word))
	}
	line, err := kong.Trace(newParser(new(commandLine)), words)
	return err == nil && line.Error == nil && line.Command() == "run"
}

func isThisProgram(name string) bool {
	path, err := exec.LookPath(name)
	if err != nil {
		return false
	}
	file, fileErr := os.Stat(path)
	self, selfErr := os.Stat("/proc/self/exe")
	return filepath.Base(name) == "swarmboot" || fileErr == nil && selfErr == nil && os.SameFile(file, self)
}
