package e2e

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"

	"swarmboot/internal/node/nodeapi"
	"swarmboot/test/must"
)

func TestANodeOfTheSecondReleaseGetsNoJobAndGivesNoEmptyForm(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 1)
	must.Pass(t, os.MkdirAll(o.Hosts[0].Data, 0o700))
	node := &httptest.Server{Listener: must.Get(nodeapi.Listen(nodeapi.Socket(o.Hosts[0].Data), nil))}
	node.Config = &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/attach" {
			fmt.Fprint(w, `{"vm":"vm","uri":"nbd+unix:///vm?socket=s"}`)
			return
		}
		http.Error(w, `{"error":{"code":"unknown_call","message":"the node has no such call"}}`, http.StatusNotFound)
	})}
	node.Start()
	defer node.Close()
	o.run("attach rc --vm vm", "nbd+unix")
	o.fails("attach rc --vm vm --format vhost-user", 75, "older than this command")
	o.fails("run rc -- echo {vhost-user}", 75, "older than this command")
}
