package source

import (
	"testing"
)

func TestAServersMessageIsRefusedInEveryFormOfUnicode(t *testing.T) {
	for want, text := range map[string]string{"a web page": "<html>403 Forbidden</html>", "text that starts": `{"错误": "forbidden"}`} {
		for _, form := range []string{"UTF-16", "UTF-16LE", "UTF-16BE", "UTF-32", "UTF-32LE", "UTF-32BE"} {
			mustRefuse(t, Request{Path: saveAs(t, "disk.raw", pack(t, "iconv -f UTF-8 -t "+form, []byte(text)))}, want)
		}
	}
}
