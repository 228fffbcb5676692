package origin

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/origin/serve"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/platform/network"
	"swarmboot/internal/swarm/grid"
	"swarmboot/test/bubble"
	"swarmboot/test/must"
	"swarmboot/test/slow"
)

func TestHostsJoinLeaveAndReturn(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 2)
		var hosts []*host
		for i := range 50 {
			hosts = append(hosts, r.host(i))
		}
		for _, h := range hosts {
			h.await(t, 50, 0)
		}
		hosts[1].leave()
		hosts[0].await(t, 49, 1)
		r.host(1).await(t, 50, 0)
		hosts[0].await(t, 50, 0)
	})
}

func TestHostsWaitForOriginsAndOutliveThem(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 1)
		r.origins[0].stop()
		first, second := r.host(0), r.host(1)
		r.origins[0].start()
		first.await(t, 2, 0)

		r.origins[0].stop()
		second.leave()
		r.origins[0].start()
		r.host(2)
		first.await(t, 3, 0) // the new roster lacks the second host, but is too young to be believed
	})
}

func TestHostIsUpIfAnyOriginSaysSo(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 2)
		watcher, cutOff := r.host(0), r.host(1)
		eventually(t, "both origins list both hosts", func() bool { return len(r.origins[0].Hosts())+len(r.origins[1].Hosts()) == 4 })
		r.joined(1, r.origins[1])
		cutOff.leave()
		eventually(t, "one origin marks it down", func() bool { return r.origins[0].Hosts()[1].Down })
		r.host(2, r.origins[0]) // announced after that
		watcher.await(t, 3, 0)
		r.origins[1].stop()
		watcher.await(t, 2, 1)
	})
}

func TestSilenceIsNoticedOnBothSides(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		slow.Test(t)
		r := newRig(t, 1)
		h := r.joined(0)
		r.origins[0].gate.pause()
		eventually(t, "the silent host is marked down", func() bool { return r.origins[0].Hosts()[0].Down })
		r.origins[0].gate.resume()
		r.host(1)
		h.await(t, 2, 0)
		eventually(t, "it is up again", func() bool { return !r.origins[0].Hosts()[0].Down })
	})
}

func TestReportsAndImagesTravel(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 1)
		h := r.joined(0)
		record := r.origins[0].publishLocally("rc", randomImage(1, 1<<20))
		eventually(t, "the host hears of the image", func() (heard bool) {
			h.with(func() { heard = len(h.images) == 1 && h.images[0].SameImage(record) })
			return heard
		})
		must.Pass(t, h.attach(t.Context(), "rc"))
		eventually(t, "the origin hears of the VM", func() bool {
			vms := r.origins[0].Hosts()[0].Report.VMs
			return len(vms) == 1 && vms[0].Digest == record.Digest
		})
	})
}

func TestAHostCannotSendTheFarmALongText(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 1)
		h := r.joined(0)
		h.with(func() { h.stock = grid.Stock(strings.Repeat("x", serve.MaxLabel+1)) })
		eventually(t, "the origin has had the report", func() bool {
			listed := r.origins[0].Hosts()[0]
			return listed.Down || listed.Stock != grid.Stocked
		})
		if stock := r.origins[0].Hosts()[0].Stock; stock != grid.Stocked {
			t.Errorf("the roster has a stock of %d bytes", len(stock))
		}
	})
}

func TestBadRequestsAreRefusedWithTheCause(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 1)
		for _, c := range []struct {
			as                        keys.Role
			version, path, body, want string
		}{
			{keys.Node, "0", originapi.PathResolve, `{"name":"rc"}`, "upgrade the older one"},
			{keys.Node, originapi.Version, "/future", ``, "does not know the request"},
			{keys.Node, originapi.Version, originapi.PathResolve, `{`, "unreadable request"},
			{keys.Node, originapi.Version, originapi.PathResolve, `{"name":"../x"}`, "not an image name"},
			{keys.Node, originapi.Version, originapi.PathResolve, `{"name":"` + strings.Repeat("x", originapi.MaxMessage), "too large"},
			{keys.Node, originapi.Version, originapi.PathHandIn, `{"data":"AAAA"}`, "not a boot record"},
			{keys.Node, originapi.Version, originapi.PathCheckIn, `{"self":{"addr":"nowhere"}}`, "not an address"},
			{keys.Node, originapi.Version, originapi.PathCheckIn, `{"self":{"addr":"a:1"}}`, "has no ID"},
			{keys.Node, originapi.Version, originapi.PathCheckIn, `{"self":{"addr":"a:1","drain":"` + strings.Repeat("x", serve.MaxLabel+1) + `"}}`, "is longer than"},
			{keys.Node, originapi.Version, originapi.PathRaft, `{}`, "may not use"},
			{keys.Publisher, originapi.Version, originapi.PathRaft, `{}`, "may not use"},
			{keys.Origin, originapi.Version, originapi.PathRaft, `{`, "cannot read"},
			{keys.Node, originapi.Version, originapi.PathConfirm, `{}`, "may not use"},
			{keys.Node, originapi.Version, originapi.PathUpload, ``, "may not use"},
			{keys.Node, originapi.Version, originapi.PathChange, `{}`, "may not use"},
			{keys.Node, originapi.Version, originapi.PathRoll, `{}`, "may not use"},
			{keys.Node, originapi.Version, originapi.PathCollect, `{}`, "may not use"},
			{keys.Origin, originapi.Version, originapi.PathForget, `"a:1"`, "may not use"},
			{keys.Publisher, originapi.Version, originapi.PathCheckIn, `{"self":{"addr":"a:1"}}`, "may not use"},
			{keys.Publisher, originapi.Version, originapi.PathChange, `{"id":"a","remove":{"names":["../x"]}}`, "not an image name"},
			{keys.Publisher, originapi.Version, originapi.PathChange, `{"id":"b","tag":{"tag":"../x","image":{"name":"rc"}}}`, "not an image name"},
			{keys.Publisher, originapi.Version, originapi.PathChange, `{"remove":{"names":["rc"]}}`, "needs a short ID"},
			{keys.Publisher, originapi.Version, originapi.PathChange, `{"id":"c","forget_member":"a:1"}`, "asks for nothing"},
			{keys.Publisher, originapi.Version, originapi.PathTry, `[]`, "nothing to try"},
			{keys.Publisher, originapi.Version, originapi.PathUpload, strings.Repeat("n", 32) + "\x00\x00\x00\x02ab", "do not have that hash"},
			{keys.Publisher, originapi.Version, originapi.PathUpload, strings.Repeat("n", 36), "cannot have"},
		} {
			if reply := r.origins[0].rawPost(c.as, c.version, c.path, c.body); !strings.Contains(reply, c.want) {
				t.Errorf("%s to %s: got %q, want %q", c.as, c.path, reply, c.want)
			}
		}
	})
}

func (s *site) rawPost(as keys.Role, version, path, body string) string {
	t := s.rig.t
	config, err := s.rig.ring.Client(as, keys.Origin)
	must.Pass(t, err)
	transport := &http.Transport{DialContext: network.Dial, TLSClientConfig: config, ForceAttemptHTTP2: true}
	defer transport.CloseIdleConnections()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "https://"+s.addr+path, strings.NewReader(body))
	must.Pass(t, err)
	request.Header.Set(originapi.HeaderVersion, version)
	response, err := transport.RoundTrip(request)
	must.Pass(t, err)
	defer response.Body.Close()
	reply, err := io.ReadAll(response.Body)
	must.Pass(t, err)
	return string(reply)
}
