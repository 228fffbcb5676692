package history

import (
	"context"
	"encoding/json"
	"math/rand/v2"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/internal/lab/probe"
	"swarmboot/test/history/check"
)

// guestsTrouble matches commit's warning of an error that a guest once had, which is not why the command failed.
var guestsTrouble = regexp.MustCompile(`(?m)^.*level=WARN msg="committing a disk that has been in trouble" vm=\S+ why="(?:[^"\\]|\\.)*"\n?`)

func TestOnlyTheWarningOfTroubleIsLeftOutOfAFailure(t *testing.T) {
	const warning = `time=now level=WARN msg="committing a disk that has been in trouble" vm=a why="a \"write\": no space left on device"`
	for after, want := range map[string]string{
		" (signal: killed)":                    " (signal: killed)", // the warning was the last line
		"\nswarmboot: no space left on device": "swarmboot: no space left on device",
	} {
		if got := guestsTrouble.ReplaceAllString(warning+after, ""); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

// result is the part of the commands' JSON that the record keeps.
type result struct {
	URI       string          `json:"uri"`
	VhostUser string          `json:"vhost_user"`
	Digest    piece.Name      `json:"digest"`
	Size      int64           `json:"size"`
	Removed   []string        `json:"removed"`
	Image     json.RawMessage `json:"image"` // attach: its name
	Unsure    bool            `json:"unsure"`
	Copies    int             `json:"copies"`
	Was       string          `json:"was"`
	Tags      []string        `json:"tags"`    // publish: those that it moved
	Origins   json.RawMessage `json:"origins"` // gc: what each freed
	Outcome   string          `json:"outcome"`
	failure   string
}

const unknownOutcome = "unknown"

func (r result) unknown() bool { return r.Outcome == unknownOutcome }

// removedBeforeFailure finds the names in the error of a gc that has done only the first half of its work.
var removedBeforeFailure = regexp.MustCompile(`removed (.*?), but could not free`)

// command runs and records one. If it is to be signalled, that happens at a random moment of its usual running time.
func (f *farm) command(c check.Command, input *image, args ...string) (out result, exit int) {
	limit, signal := 2*timeout(), syscall.SIGKILL
	if c.Signalled {
		f.locked(func() { limit = rand.N(f.usual[c.Verb]*5/4 + time.Millisecond) })
		signal = []syscall.Signal{syscall.SIGKILL, syscall.SIGINT, syscall.SIGTERM}[rand.IntN(3)]
	}
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	return f.commandUntil(ctx, signal, c, input, args...)
}

// commandUntil sends the command a signal when ctx ends.
func (f *farm) commandUntil(ctx context.Context, signal syscall.Signal, c check.Command, input *image, args ...string) (out result, exit int) {
	args = slices.Concat([]string{c.Verb, "--json"}, args)
	cmd := f.desk.Command(ctx, args...)
	switch {
	case input != nil && input.deep:
		cmd = f.plantedCommand(ctx, args, "PLANT=small-pages")
	case c.Early && f.trusting:
		cmd = f.plantedCommand(ctx, args, "PLANT=find-unread")
	case f.plant == "need-all":
		cmd = f.plantedCommand(ctx, args, "PLANT="+f.plant)
	}
	if input != nil {
		cmd.Stdin = input.reader()
	}
	cmd.Cancel = func() error { return cmd.Process.Signal(signal) }
	c.Start = f.now()
	text, err := probe.Output(cmd)
	c.End, c.Exit = f.now(), cmd.ProcessState.ExitCode()
	if c.Exit == 0 {
		out = f.parse(&c, text)
	} else {
		c.Error, c.Unknown = guestsTrouble.ReplaceAllString(err.Error(), ""), c.Exit < 0 || strings.Contains(text, `{"outcome":"unknown"}`)
		if names := removedBeforeFailure.FindStringSubmatch(c.Error); names != nil {
			c.Removed = strings.Split(names[1], ", ")
		}
		if out = (result{failure: c.Error, Removed: c.Removed}); c.Unknown {
			out.Outcome = unknownOutcome
		}
	}
	f.locked(func() {
		f.record.Commands = append(f.record.Commands, c)
		if c.Exit == 0 { // it follows the quick ones, since those met no fault
			f.usual[c.Verb] = min(c.End-c.Start, f.usual[c.Verb]*5/4+10*time.Millisecond)
		}
		if c.Exit == 0 && c.Content != "" {
			f.bound[c.Name] = store.Record{Name: c.Name, Digest: out.Digest, Size: out.Size}
		} else if c.Exit == 0 && c.Got != "" && c.Tag != "" {
			f.bound[c.Got] = store.Record{Name: c.Got, Digest: out.Digest, Size: index.AnySize}
		}
	})
	return out, c.Exit
}

// parse fills in what a command that succeeded has printed.
func (f *farm) parse(c *check.Command, text string) (out result) {
	if !slices.Contains([]string{"publish", "commit", "attach", "gc", "tag", "untag"}, c.Verb) {
		return out
	}
	err := json.Unmarshal([]byte(text), &out)
	switch c.Verb {
	case "publish", "commit":
		c.Digest, c.Copies, c.Stayed = out.Digest.String(), out.Copies, c.Tag != "" && !slices.Contains(out.Tags, c.Tag)
	case "attach":
		c.Digest, c.Got, c.Unsure = out.Digest.String(), strings.Trim(string(out.Image), `"`), out.Unsure
	case "tag", "untag":
		c.Was = out.Was
	case "gc":
		var origins map[string]struct{ Images []string }
		c.Removed, err = out.Removed, json.Unmarshal(out.Origins, &origins)
		for _, freed := range origins {
			c.Freed = append(c.Freed, freed.Images...)
		}
	}
	if err != nil {
		f.t.Errorf("%s printed %q: %v", c.Verb, text, err)
	}
	return out
}

func (f *farm) plantedCommand(ctx context.Context, args []string, env ...string) *exec.Cmd {
	cmd := f.desk.Command(ctx, args...)
	cmd.Args[slices.Index(cmd.Args, f.desk.Bin)], cmd.Env = f.planted, append(cmd.Environ(), env...)
	cmd.Path = strings.Replace(cmd.Path, f.desk.Bin, f.planted, 1)
	return cmd
}
