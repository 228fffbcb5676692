package bucket

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/aws/smithy-go"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"swarmboot/internal/platform/retry"
)

// These are a server's answers about an object, and no failures to reach it.
var (
	ErrNoObject = errors.New("the bucket has no such object")
	ErrShort    = errors.New("the object is shorter than it should be")
)

// passingCodes come with a status of 400, and tell of a request that was slow or was damaged on its way.
var passingCodes = []string{"RequestTimeout", "IncompleteBody", "BadDigest", "XAmzContentSHA256Mismatch"}

// replyIn returns the reply that an error of the SDK's is about, if one came. Its body is closed.
func replyIn(err error) *smithyhttp.Response {
	if failure, ok := errors.AsType[*smithyhttp.ResponseError](err); ok && failure.HTTPStatusCode() != 0 {
		return failure.Response
	}
	return nil
}

// explain turns an error of the SDK's into one for a user, and marks it if it may pass.
func (s Settings) explain(err error) error {
	if unsent, ok := errors.AsType[*smithyhttp.RequestSendError](err); ok {
		_, untrusted := errors.AsType[*tls.CertificateVerificationError](err)
		if _, plain := errors.AsType[tls.RecordHeaderError](err); plain {
			return errors.New("the server does not speak https: see AWS_ENDPOINT_URL")
		} else if untrusted {
			return fmt.Errorf("%w; AWS_CA_BUNDLE can name its authority's certificate", unsent.Err)
		}
		return retry.Later(unsent.Err)
	}
	reply := replyIn(err)
	if reply == nil {
		return err
	} else if reply.StatusCode < 300 { // its body was cut short
		return retry.Later(err)
	}
	var code string
	answer := fmt.Errorf("the server answered %d %s", reply.StatusCode, http.StatusText(reply.StatusCode))
	if said, ok := errors.AsType[smithy.APIError](err); ok {
		code = said.ErrorCode()
		answer = fmt.Errorf("the server answered %d %.40q: %.200q", reply.StatusCode, code, said.ErrorMessage())
	}
	switch region := reply.Header.Get("X-Amz-Bucket-Region"); {
	case reply.StatusCode >= 500 || reply.StatusCode == http.StatusTooManyRequests || reply.StatusCode == http.StatusRequestTimeout || slices.Contains(passingCodes, code):
		return retry.Later(answer)
	case code == "NoSuchKey":
		return ErrNoObject
	case code == "NoSuchBucket":
		return errors.New("the server has no such bucket")
	case region != "" && region != s.region:
		return fmt.Errorf("%w; the bucket is in another region, so set AWS_REGION to %.40q", answer, region)
	case reply.StatusCode == http.StatusMovedPermanently:
		return fmt.Errorf("%w; set AWS_REGION to the bucket's region", answer)
	case reply.StatusCode == http.StatusForbidden && !s.credentials.HasKeys():
		return fmt.Errorf("%w; %s", answer, loginAdvice)
	}
	return answer
}
