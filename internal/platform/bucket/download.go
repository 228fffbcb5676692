package bucket

import (
	"errors"
	"net/http"

	awsmiddleware "github.com/aws/aws-sdk-go-v2/aws/middleware"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"swarmboot/internal/platform/retry"
)

// A Sender makes one request.
type Sender func(*http.Request) (*http.Response, error)

// Do makes it a client for the SDK.
func (send Sender) Do(request *http.Request) (*http.Response, error) { return send(request) }

// Downloader is for a caller that resumes and retries by itself. The Sender that it returns asks for an object, with a request's
// context and Range. It fails if the server refuses for good, and otherwise returns the reply, whatever its status.
func (s Settings) Downloader(object Address, send Sender) Sender {
	client := s.client(send)
	return func(request *http.Request) (*http.Response, error) {
		input := &s3.GetObjectInput{Bucket: &object.Bucket, Key: &object.Key}
		if part := request.Header.Get("Range"); part != "" {
			input.Range = &part
		}
		got, err := client.GetObject(request.Context(), input)
		if err == nil {
			return awsmiddleware.GetRawResponse(got.ResultMetadata).(*smithyhttp.Response).Response, nil
		} else if unsent, ok := errors.AsType[*smithyhttp.RequestSendError](err); ok { // send has judged it
			return nil, unsent.Err
		}
		reply, err := replyIn(err), s.explain(err)
		if reply != nil && (reply.StatusCode > http.StatusBadRequest && retry.Worthwhile(err) || reply.StatusCode == http.StatusRequestedRangeNotSatisfiable) {
			return reply.Response, nil
		}
		return nil, err
	}
}
