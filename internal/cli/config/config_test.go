package config

import (
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/alecthomas/kong"
)

type nodeFlags struct {
	Rack      string `default:"none"`
	Origins   []string
	CacheSize Size
	Patience  time.Duration
}

type application struct {
	JSON   bool
	Node   nodeFlags `cmd:""`
	Origin struct {
		Rack  string
		Store string
	} `cmd:""`
}

func run(t *testing.T, text string, args ...string) (application, error) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "farm.toml")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	var app application
	var file *File
	resolver := kong.ResolverFunc(func(ctx *kong.Context, parent *kong.Path, flag *kong.Flag) (any, error) {
		return file.Resolve(ctx, parent, flag)
	})
	parser := kong.Must(&app, kong.DefaultEnvars("TEST"), kong.Resolvers(resolver))
	file, err := Load(path, parser.Model)
	if err == nil {
		_, err = parser.Parse(args)
	}
	return app, err
}

func TestFlagsBeatEnvironmentBeatsTableBeatsTop(t *testing.T) {
	check := func(want, text string, args ...string) {
		t.Helper()
		app, err := run(t, text, append([]string{"node"}, args...)...)
		if err != nil || app.Node.Rack != want {
			t.Errorf("rack = %q, %v; want %q", app.Node.Rack, err, want)
		}
	}
	const both = "rack = 'top'\n[node]\nrack = 'table'"
	check("none", "[origin]\nrack = 'other'")
	check("top", "rack = 'top'")
	check("table", both)
	t.Setenv("TEST_RACK", "environment")
	check("environment", both)
	check("flag", both, "--rack", "flag")
}

func TestSpellings(t *testing.T) {
	want := nodeFlags{Rack: "7", Origins: []string{"a:1", "b:1"}, CacheSize: 20 << 30, Patience: time.Minute}
	for _, text := range []string{
		"rack = '7'\norigins = ['a:1', 'b:1']\ncache-size = '20GiB'\npatience = '1m'\njson = true",
		"\ufeffrack = 7\r\norigins = 'a:1,b:1'\r\n[node]\r\ncache_size = 21474836480\r\npatience = '60s'\r\njson = true",
		"\xff\xfe" + strings.Join(strings.Split("rack = 7\norigins = 'a:1,b:1'\ncache-size = '20G'\npatience = '1m'\njson = true", ""), "\x00") + "\x00", // UTF-16
	} {
		app, err := run(t, text, "node")
		if err != nil || !reflect.DeepEqual(app.Node, want) || !app.JSON {
			t.Errorf("%q gave %+v, %v", text, app, err)
		}
	}
}

func TestANumberKeepsItsSpelling(t *testing.T) {
	for _, rack := range []string{"1.10", "1_2", "0x10", "1e3", "+7", "nan", "99999999999999999999"} {
		for _, form := range []string{"cache-size = 1_024 # 1.0\nrack = %s", "node = {cache-size = 1024, rack = %s}"} {
			app, err := run(t, fmt.Sprintf(form, rack), "node")
			if err != nil || app.Node.Rack != rack || app.Node.CacheSize != 1024 {
				t.Errorf("%s gave %+v, %v", rack, app.Node, err)
			}
		}
	}
}

func TestBadFilesAreRefusedByName(t *testing.T) {
	for text, want := range map[string]string{
		"cach-size = 1":                  `unknown key "cach-size"`,
		"[node]\nstore = 'x'":            `unknown key "node.store"`,
		"[nodes]\nrack = 'x'":            "unknown table [nodes]",
		"help = true":                    `unknown key "help"`,
		"cache-size = 1\ncache_size = 2": "twice",
		"cache-size = '1,5GiB'":          "not a size",
		"patience = 60":                  "patience",
		"rack = ['a', 'b']":              "rack",
		"rack = 2024-01-02":              "want a string",
		"\u00a0rack = 'a'":               "U+00A0",
		"rack =\u00a0'a'":                `rack =\u00a0`,
		"origins = [\n":                  "line ",
		"origins = [['a']]":              "a list holds",
		"rack = 'a'\nstore = unquoted":   "line 2",
		strings.Repeat("#", maxFile+1):   "at most 1 MiB",
	} {
		_, err := run(t, text, "node")
		if err == nil || !strings.Contains(err.Error(), want) || !strings.Contains(err.Error(), "farm.toml") {
			t.Errorf("%.40q gave %v; want the file's name and %q", text, err, want)
		}
	}
}

func TestSizes(t *testing.T) {
	for text, want := range map[string]Size{
		"0": 0, "4096": 4096, "20GiB": 20 << 30, "20 GiB": 20 << 30, "20G": 20 << 30, "20g": 20 << 30,
		"20Gi": 20 << 30, "20GB": 20e9, "20gb": 20e9, "1.5MiB": 3 << 19,
	} {
		var size Size
		if err := size.UnmarshalText([]byte(text)); err != nil || size != want {
			t.Errorf("%q = %d, %v; want %d", text, size, err, want)
		}
	}
	for _, text := range []string{"", "-1", "1.5", "1,5GiB", "1,024", "100Mb", "100Mbit", "big", "99999999999TiB", "9223372036854775808"} {
		if size := Size(0); size.UnmarshalText([]byte(text)) == nil {
			t.Errorf("%q was read as %d", text, size)
		}
	}
	var rate Rate
	if err := rate.UnmarshalText([]byte("10MB/s")); err != nil || rate != 10e6 {
		t.Errorf("10MB/s = %d, %v", rate, err)
	}
}

func FuzzParse(f *testing.F) {
	f.Add("origins = ['a:1']\n[node]\ncache-size = '20GiB'")
	f.Add("1.5GiB")
	model := kong.Must(new(application)).Model
	f.Fuzz(func(t *testing.T, text string) {
		_, _ = parse(text, model)
		if size := Size(0); size.UnmarshalText([]byte(text)) == nil && size < 0 {
			t.Errorf("%q is negative", text)
		}
	})
}
