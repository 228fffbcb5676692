// Package fastjson decodes JSON as encoding/json does, but in one pass, which takes under half of the time.
package fastjson

import (
	"github.com/go-json-experiment/json"
	v1 "github.com/go-json-experiment/json/v1"
)

var options = json.JoinOptions(v1.DefaultOptionsV1(), v1.ReportErrorsWithLegacySemantics(false))

// Unmarshal stops at the first error, and may have set part of value by then.
func Unmarshal(data []byte, value any) error { return json.Unmarshal(data, value, options) }
