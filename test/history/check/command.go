package check

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// Command is one run of swarmboot.
type Command struct {
	Span
	Verb, Name string
	Host       string // for attach, detach and commit
	Tag        string // the one that is moved to Name, deleted or attached
	Content    string // publish and commit: equal for equal bytes, and never empty
	OneOrigin  bool   // publish: it had --min-origins 1
	Early      bool   // publish: it had --early
	StaleOK    bool   // attach of a name: it had --stale-ok
	KeepLast   int    // gc
	Prefix     string // gc

	Signalled     bool // it was sent a signal, perhaps too late to matter
	BuilderKilled bool // publish: its builder was to die before the file was finished
	Exit          int
	// Unknown means that it was killed, or said that its outcome is unknown. A command that failed in any other way has changed nothing,
	// except that a gc may say what it had removed by then.
	Unknown bool
	Error   string
	Digest  string   // printed by publish, commit or attach
	Copies  int      // publish: the origins that took it
	Stayed  bool     // publish: it said that Tag points elsewhere
	Was     string   // tag and untag: the image that Tag had
	Got     string   // attach: the image's name
	Unsure  bool     // attach: it marked the name as unconfirmed
	Removed []string // gc
	Freed   []string // gc: the images whose data some origin dropped
}

// The exit codes that the docs give.
const (
	exitDone    = 0
	exitRefused = 1
	exitRetry   = 75
)

// The refusals that the rules tell apart.
const (
	notFound   = "not found"
	wasRemoved = "a removed name is never reused"
	taken      = "already names other bytes"
	differs    = "and this input gives another" // how a publish says taken if no origin within reach has the image's index
	tagged     = "move or delete the tag first"
	overtaken  = "has been removed before this publish could finish"
	damaged    = "swarmboot verify"
)

func (c Command) String() string {
	words := strings.Fields(strings.Join([]string{c.Verb, c.Name, c.Tag, c.Host}, " "))
	return fmt.Sprintf("%s at %v, with exit %d and %q", words, c.Span, c.Exit, cmp.Or(c.Error, c.Got, c.Was))
}

func (c Command) says(refusal string) bool {
	return c.Exit == exitRefused && (strings.Contains(c.Error, refusal) || refusal == taken && strings.Contains(c.Error, differs))
}

func (c Command) binds() bool     { return c.Verb == "publish" || c.Verb == "commit" }
func (c Command) mayBeMade() bool { return c.Exit == exitDone || c.Unknown }

// image is the name that the command is about, if any.
func (c Command) image() string { return cmp.Or(c.Name, c.Got) }

// removes reports whether the command has said that a name is removed.
func (c Command) removes(name string) bool {
	return c.Verb == "rm" && c.Name == name && c.Exit == exitDone || slices.Contains(c.Removed, name)
}

// BlamesRoom reports whether a command's error says that a disk is full.
func BlamesRoom(text string) bool { return strings.Contains(text, "no space left on device") }
