package cli

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/alecthomas/kong"

	"swarmboot/internal/disk/nbd"
	"swarmboot/internal/node/hypervisor"
	"swarmboot/internal/node/nodeapi"
)

// verbatim is an argument with its bytes as they were given. kong would replace those that are not UTF-8.
type verbatim string

// Decode implements kong.MapperValue.
func (v *verbatim) Decode(ctx *kong.DecodeContext) error {
	token, err := ctx.Scan.PopValue("argument")
	*v = verbatim(token.String())
	return err
}

// placeholders maps each placeholder's name to its form of the disk. Its variable is that name in capitals, after SWARMBOOT_.
var placeholders = map[string]string{"uri": "uri", "drive": "qemu", "blockdev": "blockdev", "vhost-user": "vhost-user"}

// uriOption matches {uri} as the whole value of an option, alone or in a list. The text of a script hardly ever looks like that.
var uriOption = regexp.MustCompile(`((?:^|,)[-.\w]+=)\{uri\}(,|$)`)

// jobCommand is a job's program and its arguments, with their placeholders.
type jobCommand []verbatim

// check refuses a command that cannot start, or that would use an outer job's disk in place of its own.
func (c jobCommand) check() error {
	if _, err := exec.LookPath(string(c[0])); err != nil {
		return wrongValue{err}
	}
	if c.namesOuterDisk() && !c.hasPlaceholder() {
		return wrongValue{fmt.Errorf("the command names the disk of the outer job %s, and not its own: %w", os.Getenv("SWARMBOOT_VM_NAME"), errOuterDisk)}
	}
	return nil
}

var errOuterDisk = errors.New("the outer `run` or a shell has filled that in too early; write the placeholder after the inner `run` itself, or pass the outer disk in a variable of another name")

func (c jobCommand) namesOuterDisk() bool {
	var outer nodeapi.Disk
	_, outer.Socket, _ = nbd.ParseURI(os.Getenv("SWARMBOOT_URI")) // there is none outside a job
	outer.VhostUser = os.Getenv("SWARMBOOT_VHOST_USER")
	return slices.ContainsFunc(c, func(argument verbatim) bool { return namesDisk(string(argument), outer) })
}

func (c jobCommand) hasPlaceholder() bool {
	return slices.ContainsFunc(c, func(argument verbatim) bool { return expand(string(argument), nil) != string(argument) })
}

// namesSocket goes by the socket's own name, which is unique, and which no form has to escape.
func namesSocket(text, socket string) bool {
	return socket != "" && strings.Contains(text, filepath.Base(socket))
}

func namesDisk(text string, disk nodeapi.Disk) bool {
	return namesSocket(text, disk.Socket) || namesSocket(text, disk.VhostUser)
}

// ownLength counts the arguments before an inner `swarmboot run`, to which any later placeholder belongs.
func (c jobCommand) ownLength() int {
	for i, argument := range c {
		if slices.Contains(c[i+1:], "run") && isThisProgram(string(argument)) {
			return i
		}
	}
	return len(c)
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

// expand replaces only the start of an argument or an option's value, so that a script's ${uri} stays as it is.
func expand(argument string, form map[string]string) string {
	start := ""
	for name, format := range placeholders {
		if rest, found := strings.CutPrefix(argument, "{"+name+"}"); found {
			start, argument = form[format], rest
			break
		}
	}
	// A URI has its commas and dollar signs percent-encoded, so neither a list of options nor the template can misread it.
	argument = uriOption.ReplaceAllString(argument, "${1}"+form["uri"]+"${2}")
	return start + strings.ReplaceAll(argument, "={vhost-user}", "="+hypervisor.OptionValue(form["vhost-user"]))
}

// withDisk gives the job its disk, in its arguments and in its environment.
func (c jobCommand) withDisk(e *env, disk nodeapi.Disk) *exec.Cmd {
	form, own := forms(disk), c.ownLength()
	arguments := make([]string, len(c))
	for i, argument := range c {
		arguments[i] = string(argument)
		if i < own {
			arguments[i] = expand(arguments[i], form)
		}
	}
	arguments, err := hypervisor.WithReconnection(e.ctx, arguments, disk.VhostUser)
	if err != nil {
		e.log.Warn("the -chardev is left as it is, and needs reconnect or reconnect-ms to outlast a restart of the node", "err", err)
	}
	cmd := exec.Command(arguments[0], arguments[1:]...)
	cmd.Stdin, cmd.Stdout, cmd.Stderr = os.Stdin, os.Stdout, os.Stderr
	// An inner run must not spend this job's names on its own disk.
	cmd.Env = slices.DeleteFunc(os.Environ(), func(setting string) bool {
		return strings.HasPrefix(setting, "SWARMBOOT_COMMIT=") || strings.HasPrefix(setting, "SWARMBOOT_COMMIT_ON_FAILURE=")
	})
	cmd.Env = append(cmd.Env, "SWARMBOOT_VM_NAME="+disk.VM, "SWARMBOOT_LIBVIRT="+form["libvirt"])
	for name, format := range placeholders {
		cmd.Env = append(cmd.Env, "SWARMBOOT_"+strings.ToUpper(strings.ReplaceAll(name, "-", "_"))+"="+form[format])
	}
	return cmd
}
