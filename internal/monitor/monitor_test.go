package monitor

import (
	"context"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/origin/dashboard"
	"swarmboot/internal/origin/originapi"
)

func get(d Daemon, path string) *httptest.ResponseRecorder {
	reply := httptest.NewRecorder()
	d.routes().ServeHTTP(reply, httptest.NewRequest(http.MethodGet, path, nil))
	return reply
}

func TestPrometheusParsesWhatWasMeant(t *testing.T) {
	status := nodeapi.Status{Version: "a\"b\\c\nd", FromPeers: 1 << 50}
	status.Reads.ByLatency[0], status.Reads.ByLatency[2], status.Reads.ByLatency[10] = 5, 2, 1
	reply := get(Node(func(context.Context) (nodeapi.Status, error) { return status, nil }), "/metrics")
	parser := expfmt.NewTextParser(model.LegacyValidation)
	families, err := parser.TextToMetricFamilies(reply.Body)
	if err != nil {
		t.Fatal(err)
	}
	if got := families["swarmboot_node_info"].Metric[0].Label[0].GetValue(); got != status.Version {
		t.Errorf("the version is %q", got)
	}
	if got := families["swarmboot_node_received_bytes_total"].Metric; len(got) != 2 || got[0].Counter.GetValue() != 1<<50 {
		t.Errorf("received %v", got)
	}
	reads := families["swarmboot_node_read_seconds"].Metric[0].Histogram
	if ms := reads.Bucket[2]; reads.GetSampleCount() != 8 || ms.GetUpperBound() != 0.001 || ms.GetCumulativeCount() != 7 {
		t.Errorf("reads %v", reads)
	}
}

type emptyOrigin struct{}

func (emptyOrigin) View(originapi.WatchQuery) dashboard.View { return dashboard.View{} }
func (emptyOrigin) Ready() error                             { return nil }
func (emptyOrigin) BackupLag() (time.Duration, bool)         { return 0, true }

type witness struct{ emptyOrigin }

func (witness) View(originapi.WatchQuery) dashboard.View {
	return dashboard.View{Health: dashboard.Health{IsWitness: true}}
}

func TestAWitnessCountsNoHosts(t *testing.T) {
	if served := get(Origin(witness{}, ""), "/metrics").Body.String(); strings.Contains(served, "farm_hosts") || !strings.Contains(served, "origin_problems") {
		t.Error(served)
	}
}

// promtool tests the rules against made-up series, so it cannot tell that a metric has been renamed.
func TestTheAlertRulesUseMetricsThatExist(t *testing.T) {
	node := Node(func(context.Context) (nodeapi.Status, error) { return nodeapi.Status{}, nil })
	served := get(node, "/metrics").Body.String() + get(Origin(emptyOrigin{}, ""), "/metrics").Body.String()
	rules, err := os.ReadFile("../../packaging/alerts.yml")
	used := regexp.MustCompile(`swarmboot_\w+(\{.*?\})?`).FindAllString(string(rules), -1)
	if err != nil || len(used) == 0 {
		t.Fatal("no rules: ", err)
	}
	for _, series := range used {
		if !regexp.MustCompile(`(?m)^` + regexp.QuoteMeta(series) + `[ {]`).MatchString(served) {
			t.Errorf("no daemon serves %s", series)
		}
	}
}

func TestAStuckDaemonIsUnhealthy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lock := make(chan struct{})
		defer close(lock)
		reply := get(Node(func(context.Context) (nodeapi.Status, error) { <-lock; return nodeapi.Status{}, nil }), "/healthz")
		if reply.Code != http.StatusServiceUnavailable || !strings.Contains(reply.Body.String(), "stuck") {
			t.Errorf("got %d %s", reply.Code, reply.Body)
		}
	})
}
