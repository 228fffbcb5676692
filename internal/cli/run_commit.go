package cli

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"strings"

	"github.com/alecthomas/kong"

	"swarmboot/internal/cli/config"
	"swarmboot/internal/job"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/platform/keys"
)

// jobCommitFlags have a job's disk published as it ends. The rest of the settings are those of the command `commit`,
// from its table and its variables, so that a host's jobs need no key in a second place.
type jobCommitFlags struct {
	Commit          string `placeholder:"NAME" help:"If the job passes, publish its disk under this name, with the settings of commit. If that fails, the disk is kept."`
	CommitOnFailure string `placeholder:"NAME" help:"The same, if the job fails."`
	CommitDisk      string `env:"-" config:"table" placeholder:"NAME" help:"Have those two publish the disk of this name, and not the first."`

	Tag        []string `env:"-" config:"table" help:"With --commit: then point this tag at the image."`
	Label      []string `env:"-" config:"table" sep:"none" placeholder:"KEY=VALUE" help:"Passed on to commit."`
	To         []string `env:"-" config:"table" placeholder:"HOST:PORT" help:"Passed on to commit."`
	Origins    []string `env:"-" config:"table" placeholder:"HOST:PORT" help:"For --standalone, or passed on to commit."`
	Store      string   `env:"-" config:"table" placeholder:"DIR" help:"Passed on to commit."`
	Key        string   `env:"-" config:"table" placeholder:"FILE" help:"For --standalone, or passed on to commit."`
	MinOrigins string   `env:"-" config:"table" placeholder:"N" help:"Passed on to commit."`
}

// jobCommits has the commit for each outcome that has one.
type jobCommits map[nodeapi.Outcome]*commitCommand

// asArguments writes the flags that have a value for another command's line.
func asArguments(flags map[string]string) (arguments []string) {
	for flag, value := range flags {
		if value != "" {
			arguments = append(arguments, "--"+flag+"="+value)
		}
	}
	return arguments
}

// farmArguments passes on the flags that say how to reach the farm.
func (f *jobCommitFlags) farmArguments(line *kong.Context) []string {
	origins := strings.Join(f.Origins, ",")
	if origins == "" && config.Typed(line, "origins") {
		origins = config.None
	}
	return asArguments(map[string]string{"config": configPath(line), "origins": origins, "key": f.Key})
}

// plan refuses, before the job starts, the settings with which its commit could never work.
func (f *jobCommitFlags) plan(line *kong.Context, vm, data string) (jobCommits, error) {
	shared := slices.Concat([]string{"commit", vm}, f.farmArguments(line), asArguments(map[string]string{
		"data": data, "disk": f.CommitDisk, "to": strings.Join(f.To, ","), "store": f.Store, "min-origins": f.MinOrigins,
	}))
	for _, label := range f.Label {
		shared = append(shared, "--label="+label)
	}
	commits := jobCommits{}
	for outcome, name := range map[nodeapi.Outcome]string{nodeapi.JobPassed: f.Commit, nodeapi.JobFailed: f.CommitOnFailure} {
		if name == "" {
			continue
		}
		arguments := append(slices.Clone(shared), "--name="+name)
		for _, tag := range f.Tag {
			if outcome == nodeapi.JobPassed {
				arguments = append(arguments, "--tag="+tag)
			}
		}
		commit, err := parseCommit(arguments, outcome)
		if err != nil {
			return nil, wrongValue{fmt.Errorf("the job's disk could not be committed as %q: %w", name, err)}
		}
		commits[outcome] = commit
	}
	return commits, nil
}

func parseCommit(arguments []string, outcome nodeapi.Outcome) (*commitCommand, error) {
	line, _, err := parse(arguments)
	if err != nil {
		return nil, err
	}
	commit := &line.Host.Commit
	if outcome != nodeapi.JobPassed { // its image is for finding out what went wrong, and no tag from any source may lead to it
		commit.Tag, commit.AllowIncomplete = nil, true
	}
	if len(commit.To) == 0 {
		return commit, nil
	}
	if ring, err := keys.Load(commit.Key); err == nil && outcome == nodeapi.JobPassed && ring.Problem() != nil {
		return nil, ring.Problem()
	}
	client, err := commit.connect(false) // which checks the key, and calls nobody
	if err == nil {
		client.Close()
	}
	return commit, err
}

// forJob returns the commits as the job makes them.
func (commits jobCommits) forJob(e *env) map[nodeapi.Outcome]job.Commit {
	all := map[nodeapi.Outcome]job.Commit{}
	for outcome, commit := range commits {
		all[outcome] = job.Commit{Name: commit.Name, Publish: func(ctx context.Context, id string) error {
			runtime.GOMAXPROCS(usualProcessors)
			committing := *e
			committing.ctx = ctx
			return commit.commit(&committing, id)
		}}
	}
	return all
}
