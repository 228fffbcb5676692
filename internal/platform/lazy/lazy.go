// Package lazy puts off work that a package's variables would otherwise add to the start of every command.
package lazy

import (
	"regexp"
	"sync"
)

// Regexp is regexp.MustCompile at the first use.
func Regexp(pattern string) func() *regexp.Regexp {
	return sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(pattern) })
}

// Matcher is the MatchString of such a Regexp.
func Matcher(pattern string) func(string) bool {
	compiled := Regexp(pattern)
	return func(text string) bool { return compiled().MatchString(text) }
}
