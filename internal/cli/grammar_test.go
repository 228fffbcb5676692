package cli

import (
	"slices"
	"strings"
	"testing"
)

func TestEachCommandIsParsedWithoutTheOthers(t *testing.T) {
	for _, command := range newParser(new(commandLine)).Model.Children {
		alone := parserFor(new(commandLine), []string{command.Name}).Model.Children
		if command.Name != "help" && (len(alone) != 1 || alone[0].Summary() != command.Summary() || len(alone[0].Flags) != len(command.Flags)) {
			t.Errorf("%s got a parser of %d commands, the first being %q", command.Name, len(alone), alone[0].Summary())
		}
	}
}

func TestAConfigFileIsCheckedAgainstTheOtherCommandsToo(t *testing.T) {
	right := []string{"rack = 'a'", "hosts = 2", "[node]", "[origin]\nstore = 's'", "[lab.storm]\nhosts = 2", "[node]\njson = true"}
	for _, text := range append(right, "rock = 'a'", "[nod]", "[origin]\nrack = 'a'", "[lab.strom]", "[lab.storm]\nhost = 2") {
		line, _, err := parse([]string{"status", "--config", configFile(t, text)})
		if refused := err != nil && strings.Contains(err.Error(), "unknown"); refused == slices.Contains(right, text) || line.JSON {
			t.Errorf("%q gave %v, and --json=%v", text, err, line.JSON)
		}
	}
}
