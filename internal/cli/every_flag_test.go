//go:build !race

// These tests build the parser thousands of times on one goroutine, which takes five minutes under the race detector.

package cli

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/alecthomas/kong"

	"swarmboot/internal/cli/config"
)

// eachFlag visits every flag of every command, and the global ones once. Those without a variable, such as --help, are no settings.
func eachFlag(t *testing.T, visit func(t *testing.T, command []string, flag *kong.Flag)) {
	t.Setenv("SWARMBOOT_CONFIG", configFile(t, ""))
	visited := map[*kong.Flag]bool{}
	for _, node := range newParser(new(commandLine)).Model.Leaves(false) {
		if node.Name == "help" { // it runs before any setting is read
			continue
		}
		for _, flag := range slices.Concat(node.AllFlags(false)...) {
			if len(flag.Envs) > 0 && !visited[flag] {
				visited[flag] = true
				t.Run(node.Path()+" --"+flag.Name, func(t *testing.T) { visit(t, strings.Fields(node.Path()), flag) })
			}
		}
	}
	if len(visited) < 100 {
		t.Errorf("only %d flags were visited", len(visited))
	}
}

// refusedEverywhere gives a value by each source, and expects an error that names the flag and the cause.
// The command lacks its other arguments, so only the cause shows that this value was refused.
func refusedEverywhere(t *testing.T, command []string, flag *kong.Flag, value, cause string) {
	check := func(t *testing.T, args ...string) {
		t.Helper()
		_, _, err := parse(slices.Concat(command, args))
		if err == nil || !strings.Contains(err.Error(), "--"+flag.Name+":") || !strings.Contains(err.Error(), cause) {
			t.Errorf("%q (%q) gave %v, want %q", value, args, err, cause)
		}
	}
	check(t, "--"+flag.Name+"="+value)
	if !flag.IsBool() {
		check(t, "--"+flag.Name, value)
	}
	t.Run("environment", func(t *testing.T) {
		t.Setenv(flag.Envs[0], value)
		check(t)
	})
	if flag.Name != "config" {
		check(t, "--config", configFile(t, fmt.Sprintf("[%s]\n%s = %q", strings.Join(command, "."), flag.Name, value)))
	}
}

func TestNoFlagTakesAnEmptyValue(t *testing.T) {
	eachFlag(t, func(t *testing.T, command []string, flag *kong.Flag) {
		cause, values := "is empty", []string{"", " "}
		if flag.IsBool() {
			cause = "bool value"
		} else if flag.IsSlice() && flag.Tag.Sep == ',' {
			values = append(values, "a:1,", ",a:1", "a:1,,b:1")
		}
		for _, value := range values {
			refusedEverywhere(t, command, flag, value, cause)
		}
		if !flag.IsSlice() {
			return
		}
		for _, list := range []string{"[]", "['']", "['a:1', '']"} {
			file := configFile(t, fmt.Sprintf("[%s]\n%s = %s", strings.Join(command, "."), flag.Name, list))
			if _, _, err := parse(append(command, "--config", file)); err == nil || !strings.Contains(err.Error(), cause) {
				t.Errorf("%s gave %v", list, err)
			}
		}
	})
}

func TestNoSingleFlagIsGivenTwice(t *testing.T) {
	eachFlag(t, func(t *testing.T, command []string, flag *kong.Flag) {
		values := []string{flag.Default, "1", "1s", "1GiB", "raw", "1s:pause:10%", "1:1s:1", strings.Repeat("0", 64), strings.Repeat("0", 128)}
		i := slices.IndexFunc(values, func(value string) bool {
			return flag.Parse(kong.Scan().PushTyped(value, kong.FlagValueToken), reflect.New(flag.Target.Type()).Elem()) == nil
		})
		if i < 0 {
			t.Fatal("the test knows no value that this flag takes")
		}
		given := "--" + flag.Name + "=" + values[i]
		_, _, err := parse(append(command, given, given))
		if refused := err != nil && strings.Contains(err.Error(), "more than once"); refused == flag.IsCumulative() {
			t.Errorf("%s, twice, gave %v", given, err)
		}
	})
}

func TestNoSizeOrRateLacksItsUnit(t *testing.T) {
	eachFlag(t, func(t *testing.T, command []string, flag *kong.Flag) {
		switch flag.Target.Interface().(type) {
		case config.Size, *config.Size, config.Rate, *config.Rate:
			for value, cause := range map[string]string{"20": "add a unit", "0.0001K": "too small", "20Gb": "not a size"} {
				refusedEverywhere(t, command, flag, value, cause)
			}
		}
	})
}
