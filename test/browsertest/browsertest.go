// Package browsertest drives a page in headless Chromium.
package browsertest

import (
	"context"
	"os"
	"os/exec"
	"testing"
	"time"

	"swarmboot/test/poll"

	"github.com/chromedp/chromedp"

	"swarmboot/test/slow"
)

// Page is an open tab. Its methods end the test if they fail.
type Page struct {
	t   *testing.T
	ctx context.Context
}

// Open starts a browser that lasts as long as the test. Without Chromium the test is skipped, except in CI.
func Open(t *testing.T, url string) Page {
	t.Helper()
	slow.Test(t)
	program, err := exec.LookPath("chromium")
	if err != nil && os.Getenv("CI") == "" {
		t.Skip(err)
	}
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(program), chromedp.DisableGPU,
		chromedp.Flag("disable-component-update", true), chromedp.Flag("no-proxy-server", true),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.*"))
	ctx, quit := chromedp.NewExecAllocator(context.Background(), options...)
	t.Cleanup(quit)
	ctx, closeTab := chromedp.NewContext(ctx)
	t.Cleanup(closeTab)
	p := Page{t, ctx}
	p.Do(chromedp.EmulateViewport(1280, 900), chromedp.Navigate(url))
	return p
}

// Do takes some steps.
func (p Page) Do(steps ...chromedp.Action[chromedp.Void]) {
	p.t.Helper()
	if err := chromedp.Do(p.ctx, steps...); err != nil {
		p.t.Fatal(err)
	}
}

// Eval returns a script's value as text.
func (p Page) Eval(script string) string {
	p.t.Helper()
	text, err := chromedp.Run(p.ctx, chromedp.Evaluate[string]("String("+script+")"))
	if err != nil {
		p.t.Fatal(script, err)
	}
	return text
}

// Await waits until a script's value is true.
func (p Page) Await(script string) {
	p.t.Helper()
	wait := poll.Wait{Limit: 30 * time.Second, Every: 50 * time.Millisecond}
	if !wait.Holds(func() bool { return p.Eval(script) == "true" }) {
		p.t.Fatalf("%s never held; the page says:\n%.3000s", script, p.Eval("document.body.innerText"))
	}
}

// Screenshot saves the whole page as a PNG.
func (p Page) Screenshot(path string) {
	p.t.Helper()
	picture, err := chromedp.Run(p.ctx, chromedp.FullScreenshot(100))
	if err == nil {
		err = os.WriteFile(path, picture, 0o644)
	}
	if err != nil {
		p.t.Fatal(err)
	}
}
