package job

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"

	"swarmboot/internal/disk/nbd"
	"swarmboot/internal/node/hypervisor"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/platform/lazy"
)

// formats maps each placeholder's name to its form of the disk. libvirt's is only a variable.
var formats = map[string]string{"uri": "uri", "drive": "qemu", "blockdev": "blockdev", "vhost-user": "vhost-user", "libvirt": "libvirt", "file": "file", partFormat: partFormat}

// partFormat is followed by a part's name, where the others have a disk's.
const partFormat = "part"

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
	leadingPlaceholder = lazy.Regexp(`^()\{(uri|drive|blockdev|vhost-user|file|part)(?::([-.\w]+))?\}`)
	// uriOption matches {uri}, {file} or {part:NAME} as the whole value of an option, alone or in a list. The text of a script hardly ever looks like that.
	uriOption       = lazy.Regexp(`((?:^|,)[-.\w]+=)\{(uri|file|part)(?::([-.\w]+))?\}(,|$)`)
	vhostUserOption = lazy.Regexp(`(=)\{(vhost-user)(?::([-.\w]+))?\}()`)
)

// Command is a job's program and its arguments, with their placeholders.
type Command struct {
	Args []string
	// Own counts the arguments before an inner `swarmboot run`, to which any later placeholder belongs.
	Own int
}

// Check refuses a command that cannot start, or that would use an outer job's disk in place of its own.
func (c Command) Check() error {
	if _, err := exec.LookPath(c.Args[0]); err != nil {
		return err
	}
	if c.namesOuterDisk() && !c.hasPlaceholder() {
		return fmt.Errorf("the command names the disk of the outer job %s, and not its own: %w", os.Getenv("SWARMBOOT_VM_NAME"), errOuterDisk)
	}
	return nil
}

var errOuterDisk = errors.New("the outer `run` or a shell has filled that in too early; write the placeholder after the inner `run` itself, or pass the outer disk in a variable of another name")

func (c Command) namesOuterDisk() bool {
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
	return slices.ContainsFunc(c.Args, func(argument string) bool { return namesDisk(argument, outer) })
}

func (c Command) hasPlaceholder() bool { return len(namesOfPlaceholders(c.Args, false)) > 0 }

// innerPlaceholder matches a placeholder anywhere, but not a shell's ${uri}.
var innerPlaceholder = lazy.Regexp(`(?:^|[^$])(\{(?:uri|drive|blockdev|vhost-user|file)(?::[-.\w]+)?\})`)

// unexpanded returns what looks like a placeholder inside an argument, such as the script of sh -c, if the command has no real one.
func (c Command) unexpanded() string {
	if m := innerPlaceholder().FindStringSubmatch(strings.Join(c.Args[:c.Own], " ")); m != nil && !c.hasPlaceholder() {
		return m[1]
	}
	return ""
}

// DiskNames lists the disks that the job's own placeholders stand for.
func (c Command) DiskNames() []string { return namesOfPlaceholders(c.Args[:c.Own], false) }

// PartNames lists the parts that they stand for.
func (c Command) PartNames() []string { return namesOfPlaceholders(c.Args[:c.Own], true) }

// WantsFile reports whether one of the job's own placeholders is {file} or {file:NAME}.
func (c Command) WantsFile() bool {
	asFile, _ := c.disksByForm()
	return len(asFile) > 0
}

// DisksWithoutFile lists the disks that a command with a placeholder for a file names only by their sockets.
// A file would be such a disk's only writer.
func (c Command) DisksWithoutFile() []string {
	asFile, bySocket := c.disksByForm()
	return slices.DeleteFunc(bySocket, func(disk string) bool { return len(asFile) == 0 || slices.Contains(asFile, disk) })
}

func (c Command) disksByForm() (asFile, bySocket []string) {
	for _, argument := range c.Args[:c.Own] {
		expand(argument, func(format, disk string) string {
			if format == "file" {
				asFile = append(asFile, disk)
			} else if format != partFormat {
				bySocket = append(bySocket, disk)
			}
			return ""
		})
	}
	return asFile, bySocket
}

var loneFileOption = lazy.Regexp(`^[-.\w]+=\{file(:[-.\w]+)?\}$`)

// CheckFileOption refuses a comma where it cannot be written safely: QEMU needs it doubled in file={file}, and dd would then make another file for of={file}.
func (c Command) CheckFileOption(file string) error {
	for _, argument := range c.Args[:c.Own] {
		if strings.Contains(file, ",") && loneFileOption().MatchString(argument) {
			return fmt.Errorf("programs differ in how they read a comma in %s, and the file's path %s has one: give --file a path with none", argument, file)
		}
	}
	return nil
}

func namesOfPlaceholders(arguments []string, ofParts bool) (names []string) {
	for _, argument := range arguments {
		expand(argument, func(format, name string) string {
			if (format == partFormat) == ofParts {
				names = append(names, name)
			}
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

func (j *Job) form(format, name string) string {
	if format == partFormat {
		part, _ := j.Disk.Part(name) // the caller has checked the names
		return part.Path
	}
	return j.Form(format, name)
}

// Cmd returns the command with its disk, in its arguments and in its environment.
func (j *Job) Cmd(ctx context.Context) *exec.Cmd {
	disk, arguments := j.Disk, slices.Clone(j.Command.Args)
	for i, argument := range arguments[:j.Command.Own] {
		arguments[i] = expand(argument, j.form)
	}
	if text := j.Command.unexpanded(); text != "" {
		j.Log.Warn(fmt.Sprintf("%s is left as it is, since it is inside an argument: a script finds it in $%s", text, variable(strings.Trim(text, "{}"))))
	}
	var sockets []string
	for _, d := range disk.All() {
		sockets = append(sockets, d.VhostUser)
	}
	arguments, err := hypervisor.WithReconnection(ctx, arguments, sockets...)
	if err != nil {
		j.Log.Warn("the -chardev is left as it is, and needs reconnect or reconnect-ms to outlast a restart of the node", "err", err)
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
			if value := j.Form(format, d.Name); value != "" {
				cmd.Env = append(cmd.Env, variable(strings.TrimSuffix(name+":"+d.Name, ":"))+"="+value)
			}
		}
	}
	for _, part := range disk.Parts {
		if part.Path != "" {
			cmd.Env = append(cmd.Env, variable(partFormat+":"+part.Name)+"="+part.Path)
		}
	}
	cmd.Env = append(cmd.Env, "SWARMBOOT_VM_NAME="+disk.VM)
	return cmd
}
