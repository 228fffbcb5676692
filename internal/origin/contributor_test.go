package origin

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/origin/originclient"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/upload"
	"swarmboot/test/bubble"
	"swarmboot/test/must"
	"swarmboot/test/slow"
)

func TestAContributorMakesNoMemberOfAnOriginThatItNames(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		slow.Test(t)
		r := planFarm(t, 2, 0)
		for _, s := range r.origins { // two farms with one key
			s.peers = []string{s.addr}
			s.start()
		}
		ring := must.Get(r.ring.IssueTo(keys.Holder{Role: keys.Contributor, Prefix: "failed-"}))
		job := must.Get(originclient.NewClient([]string{r.origins[0].addr, r.origins[1].addr}, ring, keys.Contributor))
		defer job.Close()
		if _, _, err := uploadToAll(t.Context(), job, "failed-0", tinyImage); err == nil || !strings.Contains(err.Error(), "is no member") {
			t.Errorf("the upload ended with %v", err)
		}
		for i, s := range r.origins {
			if slices.Contains(s.otherMembers(), r.origins[1-i].addr) || s.catalog.Farm() != "" {
				t.Errorf("origin %d has the other as a member", i)
			}
		}
	})
}

// The client here leaves every check to the origins.
func TestAContributorOnlyAddsImagesUnderItsPrefix(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r, ctx := newRig(t, 2), t.Context()
		ring := must.Get(r.ring.IssueTo(keys.Holder{Role: keys.Contributor, Prefix: "failed-"}))
		job := must.Get(originclient.NewClient([]string{r.origins[0].addr, r.origins[1].addr}, ring, keys.Contributor))
		defer job.Close()
		release := r.publish("rc", randomImage(1, 4096))
		record, _, err := uploadToAll(ctx, job, "failed-1", tinyImage)
		if err != nil || !record.Commit || !r.origins[0].has("failed-1") || !r.origins[1].has("failed-1") {
			t.Fatalf("it added %+v (%v)", record, err)
		}
		u := must.Get(upload.Start(ctx, job, upload.Options{}))
		record.Name = "rc2"
		_, outside := u.Finish(ctx, record)
		u.Close()
		_, tag := job.Tag(ctx, catalog.Tagging{Tag: "failed-tag", Image: catalog.Ref{Name: "failed-1"}}, 0)
		_, remove := job.Remove(ctx, []string{"failed-1"})
		_, retire := job.Collect(ctx, originclient.Retention{KeepLast: 1})
		_, collect := job.Collect(ctx, originclient.Retention{})
		_, forget := job.Forget(ctx, "host.invalid:1", true)
		_, _, tagged := uploadTagged(ctx, job, 0, "failed-2", tinyImage, "failed-tag")
		for _, err := range []error{outside, tag, remove, retire, collect, forget, tagged, job.Pardon(ctx), job.HandIn(ctx, release.Digest, "boot", someBoot)} {
			wantError(t, err, originapi.ErrRefused)
		}
		if all := must.Get(r.client(keys.Publisher).List(ctx)); len(all.Images) != 2 || len(all.Tags) > 0 {
			t.Errorf("the farm has %+v", all)
		}
	})
}

// An upload is checked under one name, and a changed client can ask to bind it to another.
func TestAContributorBindsItsCheckedUploadToNoNameOutsideItsPrefix(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r, ctx := newRig(t, 1), t.Context()
		job := r.team(keys.Contributor, "failed-")
		record := must.Get(job.publish(ctx, "failed-1", tinyImage))
		lease := job.Upload(r.origins[0].addr, "upload")
		defer must.Get(lease.Take(ctx)).Close()
		must.Pass(t, lease.Ready(ctx, record, originapi.Sound))
		origins, _, err := job.Meet(ctx, 1)
		must.Pass(t, err)
		record.Name = "rc2"
		_, err = origins.Bind(ctx, "upload", catalog.Binding{Record: record})
		wantError(t, err, originapi.ErrRefused)
		record.Name = "failed-2"
		must.Get(origins.Bind(ctx, "upload", catalog.Binding{Record: record}))
	})
}

func TestOriginsFinishAContributorsPublishThatBrokeOff(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 1)
		ring := must.Get(r.ring.IssueTo(keys.Holder{Role: keys.Contributor, Prefix: "job-"}))
		job := must.Get(originclient.NewClient([]string{r.origins[0].addr}, ring, keys.Contributor))
		defer job.Close()
		mend := r.origins[0].failOn(writesRecord)
		if _, _, err := uploadToAll(t.Context(), job, "job-1", tinyImage); !errors.Is(err, originapi.ErrUnknown) || r.origins[0].has("job-1") {
			t.Fatalf("with its name bound and no record, the publish gave %v", err)
		}
		mend()
		eventually(t, "the origin has finished it", func() bool { return r.origins[0].catalog.Holds("job-1") })
	})
}
