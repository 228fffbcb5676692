package nodeapi

import (
	"encoding/json"
	"io"
	"net/http"
)

// failureTrailer holds the failure that cut a reply short.
const failureTrailer = "Swarmboot-Failure"

// streamer is a reply that is written as it is found. One that fails must be no whole JSON value, so that no client takes it for all.
type streamer interface{ stream(io.Writer) error }

type streamedReply struct {
	http.ResponseWriter
	begun bool
}

func (r *streamedReply) Write(p []byte) (int, error) {
	if !r.begun {
		r.Header().Set("Trailer", failureTrailer)
		r.begun = true
	}
	return r.ResponseWriter.Write(p)
}

func replyInStream(w http.ResponseWriter, out streamer) {
	r := &streamedReply{ResponseWriter: w}
	switch err := out.stream(r); {
	case err == nil:
	case r.begun:
		text, _ := json.Marshal(describeFailure(err)) // it is plain values
		w.Header().Set(failureTrailer, string(text))
	default:
		reply(w, nil, err)
	}
}
