package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"

	"swarmboot/internal/lab/probe"
	"swarmboot/internal/lab/rigtest"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/test/must"
)

// apiReply has the fields as docs/api.md names them, and none of the product's types.
type apiReply struct {
	ID, URI, Drive, Libvirt string
	Existed                 bool
	Members                 int
	Error                   struct {
		Code, Message string
		Retry         bool
	}
}

// as runs a program as another user, if one is given.
func as(t *testing.T, user *syscall.Credential, argv ...string) (string, error) {
	tool(t, argv[0], "--version")
	cmd := probe.Command(t.Context(), argv...)
	cmd.Dir, cmd.SysProcAttr.Credential = "/", user
	return probe.Output(cmd)
}

func (o operator) curl(user *syscall.Credential, call, body string) (status string, reply apiReply, err error) {
	argv := []string{"curl", "-q", "-sS", "--noproxy", "*", "-w", "%{http_code}", "--unix-socket", nodeapi.Socket(o.Hosts[0].Data), "http://localhost" + call}
	if body != "" {
		argv = append(argv, "-d", body)
	}
	out, err := as(o.t, user, argv...)
	text, status, _ := strings.Cut(out, "\n")
	if err == nil {
		err = json.Unmarshal([]byte(text), &reply)
	}
	return status, reply, err
}

func TestCurlDrivesTheAPI(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 1).up()
	data := o.publish("rc", "gen:16MiB")
	call := func(path, body, want string) apiReply {
		t.Helper()
		status, reply, err := o.curl(nil, path, body)
		must.Pass(t, err)
		if e := reply.Error; strings.TrimSpace(status+" "+e.Code) != want || e.Retry != (status == "503") || (e.Message == "") != (status == "200") {
			t.Errorf("%s %s gave %s %+v, not %s", path, body, status, e, want)
		}
		return reply
	}
	const attach = `{"vm":"vm","image":"rc","ttl_seconds":3600}`
	if status := call("/v1/status", "", "200"); status.Members != 1 {
		t.Errorf("the status is %+v", status)
	}
	disk := call("/v1/attach", attach, "200")
	o.mentions(disk.Drive+disk.Libvirt, "file.export=vm", "<disk ")
	client := dial(t, disk.URI)
	expect(t, client, 0, data)
	must.Pass(t, client.WriteAt([]byte{1}, 0))

	call("/v1/attach", attach, "422 written")
	call("/v1/detach", `{"vm":"vm"}`, "503 in_use")
	call("/v1/attach", `{"vm":"vm","image":"rc","read_only":true}`, "422 conflict")
	call("/v1/attach", `{"vm":"new","image":"missing"}`, "422 no_image")
	call("/v1/attach", `{"vm":"new","image":"rc","resume":true}`, "422 no_disk")
	for _, bad := range []string{`{`, `{"vm":"a/b"}`, `{"vm":"new"}`, `{"vm":"new","image":"rc","ttl_seconds":1e30}`, `{"vm":"new","image":"rc","colour":1}`} {
		call("/v1/attach", bad, "400 bad_request")
	}
	call("/v1/attach", "", "404 unknown_call")
	call("/v3/status", "", "404 unknown_call")

	client.Close()
	call("/v1/detach", `{"vm":"vm","keep":true}`, "200")
	call("/v1/attach", attach, "422 kept")
	if !call("/v1/detach", fmt.Sprintf(`{"vm":"vm","id":%q,"discard":true}`, disk.ID), "200").Existed {
		t.Error("there was no disk to discard")
	}
	o.wantDisks("")
}

func TestAGroupsMembersHaveDisksOfTheirOwn(t *testing.T) {
	rigtest.NeedRoot(t)
	t.Parallel()
	o := newOperator(t, 1)
	o.Hosts[0].Flags = []string{"--control-group", "4321"}
	o.up().publish("rc", "gen:16MiB")
	must.Pass(t, os.Chmod(o.Dir, 0o711))
	must.Pass(t, os.Chmod(o.path("h"), 0o711))
	member := func(uid uint32) *syscall.Credential {
		return &syscall.Credential{Uid: uid, Gid: uid, Groups: []uint32{4321}}
	}
	owner, neighbour, stranger := member(5001), member(5002), &syscall.Credential{Uid: 5003, Gid: 5003}
	call := func(user *syscall.Credential, path, body, want string) apiReply {
		t.Helper()
		status, reply, _ := o.curl(user, path, body)
		if got := strings.TrimSpace(status + " " + reply.Error.Code); got != want {
			t.Errorf("for user %v, %s %s gave %q, not %q", user, path, body, got, want)
		}
		return reply
	}
	writers := func(disk apiReply) (names string) {
		for i, user := range []*syscall.Credential{nil, owner, neighbour, stranger} {
			if _, err := as(t, user, "qemu-io", "-f", "raw", "-c", "write 0 4k", disk.URI); err == nil {
				names += []string{"root", " owner", " neighbour", " stranger"}[i]
			}
		}
		return names
	}

	private := call(owner, "/v1/attach", `{"vm":"vm","image":"rc"}`, "200")
	shared := call(owner, "/v1/attach", `{"vm":"shared","image":"rc","owner":{"uid":-1,"gid":4321}}`, "200")
	must.Pass(t, o.Hosts.Kill())
	o.up()
	if got := writers(private) + ", " + writers(shared); got != "root owner, root owner neighbour" {
		t.Errorf("the disks were written by %s", got)
	}
	o.logs(o.Hosts[0], "belongs to user 5001")
	call(stranger, "/v1/status", "", "")
	call(neighbour, "/v1/status", "", "200")
	for path, bodies := range map[string][]string{
		"/v1/attach":  {`{"vm":"vm","image":"rc","fresh":true}`, `{"vm":"vm","image":"rc","resume":true}`},
		"/v1/detach":  {`{"vm":"vm","force":true,"discard":true}`, `{"vm":"shared","keep":true}`},
		"/v1/changes": {`{"vm":"vm"}`},
		"/v1/drain":   {`{}`, `{"undo":true}`},
	} {
		for _, body := range bodies {
			call(neighbour, path, body, "403 forbidden")
		}
	}
	o.wantDisks("shared vm")
	call(owner, "/v1/detach", `{"vm":"vm"}`, "200")
	o.run("detach shared")
	o.wantDisks("")
}
