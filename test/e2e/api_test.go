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
	call("/v2/status", "", "404 unknown_call")

	client.Close()
	call("/v1/detach", `{"vm":"vm","keep":true}`, "200")
	call("/v1/attach", attach, "422 kept")
	if !call("/v1/detach", fmt.Sprintf(`{"vm":"vm","id":%q,"discard":true}`, disk.ID), "200").Existed {
		t.Error("there was no disk to discard")
	}
	o.wantDisks("")
}

func TestAGroupNeedsNoRoot(t *testing.T) {
	rigtest.NeedRoot(t)
	t.Parallel()
	o := newOperator(t, 1)
	o.Hosts[0].Flags = []string{"--control-group", "4321"}
	o.up().publish("rc", "gen:16MiB")
	must.Pass(t, os.Chmod(o.Dir, 0o711))
	must.Pass(t, os.Chmod(o.path("h"), 0o711))
	member, stranger := &syscall.Credential{Uid: 5001, Gid: 5001, Groups: []uint32{4321}}, &syscall.Credential{Uid: 5002, Gid: 5002}

	_, disk, err := o.curl(member, "/v1/attach", `{"vm":"vm","image":"rc"}`)
	must.Pass(t, err)
	for user, allowed := range map[*syscall.Credential]bool{member: true, stranger: false} {
		_, _, callErr := o.curl(user, "/v1/status", "")
		_, writeErr := as(t, user, "qemu-io", "-f", "raw", "-c", "write 0 4k", disk.URI)
		if (callErr == nil) != allowed || (writeErr == nil) != allowed {
			t.Errorf("for user %d, a call gave %v and a write %v", user.Uid, callErr, writeErr)
		}
	}
	_, _, err = o.curl(member, "/v1/detach", `{"vm":"vm"}`)
	must.Pass(t, err)
	o.wantDisks("")
}
