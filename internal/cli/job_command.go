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
	"swarmboot/internal/diskfile"
	"swarmboot/internal/node/hypervisor"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/platform/lazy"
)

// verbatim is an argument with its bytes as they were given. kong would replace those that are not UTF-8.
type verbatim string

// Decode implements kong.MapperValue.
func (v *verbatim) Decode(ctx *kong.DecodeContext) error {
	token, err := ctx.Scan.PopValue("argument")
	*v = verbatim(token.String())
	return err
}

// formats maps each placeholder's name to its form of the disk. libvirt's is only a variable.
var formats = map[string]string{"uri": "uri", "drive": "qemu", "blockdev": "blockdev", "vhost-user": "vhost-user", "libvirt": "libvirt", "file": "file"}

// variable returns the name of a placeholder's variable, such as SWARMBOOT_DRIVE_DATA for {drive:data}.
func variable(placeholder string) string {
	return "SWARMBOOT_" + strings.ToUpper(strings.NewReplacer("-", "_", ":", "_").Replace(placeholder))
}

// isVariableOf reports whether NAME=VALUE sets a placeholder's variable, for any disk.
func isVariableOf(placeholder, setting string) bool {
	return strings.HasPrefix(setting, variable(placeholder)+"=") || strings.HasPrefix(setting, variable(placeholder)+"_")
}

// Each pattern's groups are the text before a placeholder, its name, its disk's name, and any text after it.
// A disk's name is matched loosely, so that a wrong one is refused and not passed on.
var (
	leadingPlaceholder = lazy.Regexp(`^()\{(uri|drive|blockdev|vhost-user|file)(?::([-.\w]+))?\}`)
	// uriOption matches {uri} or {file} as the whole value of an option, alone or in a list. The text of a script hardly ever looks like that.
	uriOption       = lazy.Regexp(`((?:^|,)[-.\w]+=)\{(uri|file)(?::([-.\w]+))?\}(,|$)`)
	vhostUserOption = lazy.Regexp(`(=)\{(vhost-user)(?::([-.\w]+))?\}()`)
)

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
	var outer nodeapi.Disk // it has no socket outside a job
	for _, setting := range os.Environ() {
		_, value, _ := strings.Cut(setting, "=")
		if isVariableOf("uri", setting) {
			_, socket, _ := nbd.ParseURI(value) // any other text names none
			outer.Disks = append(outer.Disks, nodeapi.NamedDisk{Socket: socket})
		} else if isVariableOf("vhost-user", setting) {
			outer.Disks = append(outer.Disks, nodeapi.NamedDisk{VhostUser: value})
		}
	}
	return slices.ContainsFunc(c, func(argument verbatim) bool { return namesDisk(string(argument), outer) })
}

func (c jobCommand) hasPlaceholder() bool { return len(disksOfPlaceholders(c)) > 0 }

// diskNames lists the disks that the job's own placeholders stand for.
func (c jobCommand) diskNames() []string { return disksOfPlaceholders(c[:c.ownLength()]) }

// wantsFile reports whether one of the job's own placeholders is {file} or {file:NAME}.
func (c jobCommand) wantsFile() (wanted bool) {
	for _, argument := range c[:c.ownLength()] {
		expand(string(argument), func(format, _ string) string {
			wanted = wanted || format == "file"
			return ""
		})
	}
	return wanted
}

var loneFileOption = lazy.Regexp(`^[-.\w]+=\{file(:[-.\w]+)?\}$`)

// checkFileOption refuses a comma where it cannot be written safely: QEMU needs it doubled in file={file}, and dd would then make another file for of={file}.
func (c jobCommand) checkFileOption(file diskfile.Path) error {
	for _, argument := range c[:c.ownLength()] {
		if strings.Contains(string(file), ",") && loneFileOption().MatchString(string(argument)) {
			return wrongValue{fmt.Errorf("programs differ in how they read a comma in %s, and the file's path %s has one: give --file a path with none", argument, file)}
		}
	}
	return nil
}

func disksOfPlaceholders(arguments []verbatim) (names []string) {
	for _, argument := range arguments {
		expand(string(argument), func(_, disk string) string {
			names = append(names, disk)
			return ""
		})
	}
	return names
}

func namesDisk(text string, disk nodeapi.Disk) bool {
	return slices.ContainsFunc(disk.All(), func(d nodeapi.NamedDisk) bool {
		return nodeapi.NamesSocket(text, d.Socket) || nodeapi.NamesSocket(text, d.VhostUser)
	})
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

// expand replaces only the start of an argument or an option's value, so that a script's ${uri} stays as it is.
func expand(argument string, form func(format, disk string) string) string {
	// replace also finds a placeholder that follows another's comma, and never looks into what it has put in.
	replace := func(pattern *regexp.Regexp, text string) (done string) {
		for m := pattern.FindStringSubmatch(text); m != nil; m = pattern.FindStringSubmatch(text) {
			at := pattern.FindStringIndex(text)
			done += text[:at[0]] + m[1] + hypervisor.OptionValue(form(formats[m[2]], m[3]))
			text = text[at[1]-len(m[4]):]
		}
		return done + text
	}
	start := ""
	if m := leadingPlaceholder().FindStringSubmatch(argument); m != nil {
		start, argument = form(formats[m[2]], m[3]), argument[len(m[0]):]
	}
	// A URI has its commas and braces percent-encoded, so neither a list of options nor the next pattern can misread it.
	return start + replace(vhostUserOption(), replace(uriOption(), argument))
}

// withDisk gives the job its disk, in its arguments and in its environment.
func (c jobCommand) withDisk(e *env, disk nodeapi.Disk, file diskfile.Path) *exec.Cmd {
	form, own := forms(disk, file), c.ownLength()
	arguments := make([]string, len(c))
	for i, argument := range c {
		arguments[i] = string(argument)
		if i < own {
			arguments[i] = expand(arguments[i], func(format, disk string) string { return form[qualified(format, disk)] })
		}
	}
	var sockets []string
	for _, d := range disk.All() {
		sockets = append(sockets, d.VhostUser)
	}
	arguments, err := hypervisor.WithReconnection(e.ctx, arguments, sockets...)
	if err != nil {
		e.log.Warn("the -chardev is left as it is, and needs reconnect or reconnect-ms to outlast a restart of the node", "err", err)
	}
	cmd := exec.Command(arguments[0], arguments[1:]...)
	cmd.Stdin, cmd.Stdout, cmd.Stderr = os.Stdin, os.Stdout, os.Stderr
	// An inner run must not spend this job's names on its own disk.
	cmd.Env = slices.DeleteFunc(os.Environ(), func(setting string) bool {
		return strings.HasPrefix(setting, "SWARMBOOT_COMMIT=") || strings.HasPrefix(setting, "SWARMBOOT_COMMIT_ON_FAILURE=")
	})
	for name, format := range formats {
		cmd.Env = slices.DeleteFunc(cmd.Env, func(setting string) bool { return isVariableOf(name, setting) }) // an outer job's
		for _, d := range disk.All() {
			if value, exists := form[qualified(format, d.Name)]; exists {
				cmd.Env = append(cmd.Env, variable(qualified(name, d.Name))+"="+value)
			}
		}
	}
	cmd.Env = append(cmd.Env, "SWARMBOOT_VM_NAME="+disk.VM)
	return cmd
}
