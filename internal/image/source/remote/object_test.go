package remote

import (
	"testing"

	"swarmboot/internal/platform/bucket"
)

// NewObject makes no request, so none of these servers is asked.
func TestAnObjectOverPlainHTTPNeedsLoopbackOrAChecksum(t *testing.T) {
	for name, value := range map[string]string{"ACCESS_KEY_ID": "id", "SECRET_ACCESS_KEY": "secret", "CA_BUNDLE": ""} {
		t.Setenv("AWS_"+name, value)
	}
	for server, needsSum := range map[string]bool{"http://s3.invalid": true, "https://s3.invalid": false, "http://127.0.0.1:9": false} {
		t.Setenv("AWS_ENDPOINT_URL_S3", server)
		for _, summed := range []bool{false, true} {
			if _, err := NewObject(bucket.Address{Bucket: "b", Key: "k"}, summed, nil); (err != nil) != (needsSum && !summed) {
				t.Errorf("%s, with a checksum %t: %v", server, summed, err)
			}
		}
	}
}
