package dashboard

import (
	"fmt"
	"strings"
	"testing"

	"swarmboot/internal/origin/originapi"
)

func TestAHostIsListedAsTheOriginThatHearsItSeesIt(t *testing.T) {
	lost := FleetHost{Host: Host{Addr: "a:1", Rack: "r10", State: Missing}, Version: "old"}
	heard := FleetHost{Host: Host{Addr: "a:1", Rack: "r10", State: Up, Name: "a\n\x1b[2J"}, Up: true, Hot: &originapi.HotSet{Fraction: 0.999}}
	other := FleetHost{Host: Host{Addr: "b:1", Rack: "r2"}}
	for _, fleet := range []Fleet{MergeFleets(map[string]Fleet{"x": {lost, other}, "y": {heard}}), MergeFleets(map[string]Fleet{"x": {heard}, "y": {other, lost}})} {
		var text strings.Builder
		fleet.WriteText(&text, true)
		if len(fleet) != 2 || fleet[1] != heard || strings.Count(text.String(), "\n") != 3 || strings.Contains(text.String(), "\x1b") || !strings.Contains(text.String(), "99%") {
			t.Errorf("got %q", text.String())
		}
	}
}

func TestThousandsOfMissingHostsDoNotFloodATerminal(t *testing.T) {
	var seen Farm
	for i := range 2000 {
		seen.Hosts = append(seen.Hosts, Host{Addr: fmt.Sprint("h:", i), State: Missing})
	}
	seen.Hosts = append(seen.Hosts, Host{Addr: "sick:1", State: Faulty})
	var text strings.Builder
	seen.WriteText(&text)
	if lines := strings.Count(text.String(), "\n"); lines > 2*maxTroubled || !strings.Contains(text.String(), "sick:1") {
		t.Errorf("got %d lines: %.200q", lines, text.String())
	}
}
