package cli

import (
	"fmt"
	"maps"
	"os"
	"os/user"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"swarmboot/internal/image/store"
)

// parseLabels reads the values of --label.
func parseLabels(pairs []string) (store.Labels, error) {
	given := map[string]string{}
	for _, pair := range pairs {
		key, value, hasValue := strings.Cut(pair, "=")
		if !hasValue {
			return store.Labels{}, fmt.Errorf("--label: %.80q is not KEY=VALUE", pair)
		} else if earlier, twice := given[key]; twice && earlier != value {
			return store.Labels{}, fmt.Errorf("--label: %.200q is given two values", key)
		}
		given[key] = value
	}
	labels, err := store.NewLabels(given)
	if err != nil {
		return labels, fmt.Errorf("--label: %w", err)
	}
	return labels, nil
}

// hasLabels reports whether an image has each KEY=VALUE, and some value for each bare KEY.
func hasLabels(image store.Record, wanted []string) bool {
	if len(wanted) == 0 {
		return true
	}
	labels := image.Labels.Map()
	return !slices.ContainsFunc(wanted, func(pair string) bool {
		key, value, hasValue := strings.Cut(pair, "=")
		actual, present := labels[key]
		return !present || hasValue && actual != value
	})
}

// labelLines gives each label as KEY=VALUE. A value is quoted if a terminal would not show it as it is.
func labelLines(labels store.Labels) (lines []string) {
	values := labels.Map()
	for _, key := range slices.Sorted(maps.Keys(values)) {
		lines = append(lines, forTerminal(key)+"="+forTerminal(values[key]))
	}
	return lines
}

func forTerminal(text string) string {
	if strings.ContainsFunc(text, func(r rune) bool { return !unicode.IsGraphic(r) }) {
		return strconv.QuoteToGraphic(text)
	}
	return text
}

// localPublisher stands in for a key's label, since publishing into a store takes no key. No key's label has a colon.
func localPublisher() string {
	who := strconv.Itoa(os.Getuid())
	if account, err := user.Current(); err == nil {
		who = account.Username
	}
	machine, _ := os.Hostname() // it is only for people
	return "store:" + who + "@" + machine
}
