package trace

import (
	"bytes"
	"compress/gzip"
	"slices"
	"strings"
	"testing"
	"time"
)

const plain = "think_us,op,offset,length\n5,R,4096,512\n0,W,0,4096\n7,F,0,0\n"

func gzipped(text string) string {
	var out bytes.Buffer
	w := gzip.NewWriter(&out)
	_, _ = w.Write([]byte(text))
	w.Close()
	return out.String()
}

func TestTracesAsPeopleSaveThem(t *testing.T) {
	want := Trace{{5 * time.Microsecond, 4096, 512, Read}, {0, 0, 4096, Write}, {7 * time.Microsecond, 0, 0, Flush}}
	for name, text := range map[string]string{
		"plain":         plain,
		"gzip with BOM": gzipped("\uFEFF" + plain),
		"other columns": "op,note,length,offset,think_us\nR,x,512,4096,5\nW,,4096,0,0\nF,,0,0,7\n",
		"CRLF":          strings.ReplaceAll(plain, "\n", "\r\n"),
		"spreadsheet":   "\uFEFF\"Think_us\",OP,offset,length,\n,,,,\n 5 , r ,4096,\"512\",\n\n0,W,0,4096,\n7,F,,,",
	} {
		if got, err := Parse(strings.NewReader(text)); err != nil || !slices.Equal(got, want) {
			t.Errorf("%s: got %v, %v", name, got, err)
		}
	}
}

func TestErrorsNameTheCause(t *testing.T) {
	for text, want := range map[string]string{
		"":                                  "empty",
		header + "\n":                       "no request",
		strings.ReplaceAll(plain, ",", ";"): "separated by commas",
		plain + "1,T,0,512\n":               `line 5: op is "T"`,
		plain + "1,R,1.2E+09,512\n":         `offset is "1.2E+09"`,
		plain + "-1,R,0,512\n":              "think_us is -1",
		plain + "1,R,0,0\n":                 "length is 0",
		plain + "1,R,0,99999999999\n":       "want 0 to 33554432",
		plain + "1,R,0\n":                   "4 fields, not 3",
		plain + "1,R,4,096,512\n":           "4 fields, not 5",
		gzipped(plain)[:40]:                 "unexpected EOF",
	} {
		if _, err := Parse(strings.NewReader(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %q", text, err, want)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(plain)
	f.Add(gzipped(plain))
	f.Fuzz(func(t *testing.T, text string) {
		first, err := Parse(strings.NewReader(text))
		if err != nil {
			return
		}
		var out bytes.Buffer
		if err := first.WriteCSV(&out); err != nil {
			t.Fatal(err)
		}
		if again, err := Parse(&out); err != nil || !slices.Equal(first, again) {
			t.Errorf("%v came back as %v: %v", first, again, err)
		}
	})
}
