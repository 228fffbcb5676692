package cli

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"
)

type labCommands struct {
	Demo   demoCommand   `cmd:"" help:"Watch a small farm boot guests on this machine."`
	Replay replayCommand `cmd:"" help:"Replay a boot's trace against an NBD disk, and check every byte."`
	Lab    struct {
		Image    labImageCommand    `cmd:"" help:"Write a generated image."`
		Trace    labTraceCommand    `cmd:"" help:"Print one guest's trace."`
		Storm    labStormCommand    `cmd:"" help:"Run a boot storm on this machine."`
		Host     labHostCommand     `cmd:"" help:"Play one host's part in a storm on separate machines."`
		Distinct labDistinctCommand `cmd:"" help:"Count the distinct stored bytes that a storm reads."`
		Report   labReportCommand   `cmd:"" help:"Merge the hosts' records of a storm."`
		Simulate labSimulateCommand `cmd:"" help:"Predict a cold storm on a simulated farm."`
		Serve    labServeCommand    `cmd:"" hidden:"" help:"Serve one local disk, for --local."`
	} `cmd:"" help:"Benchmarks and fault tests."`
}

// ownBinary is the given build of swarmboot, or else the running one.
func ownBinary(given string) (string, error) {
	self, err := os.Executable()
	return cmp.Or(given, self), err
}

func say(format string, args ...any) { fmt.Fprintf(os.Stderr, format+"\n", args...) }

// outliveTerminal lets a farm be cleaned up after its terminal has closed.
func outliveTerminal(ctx context.Context) (context.Context, context.CancelFunc) {
	return signal.NotifyContext(ctx, syscall.SIGHUP)
}
