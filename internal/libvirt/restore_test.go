package libvirt

import (
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"swarmboot/internal/node/records"
	"swarmboot/internal/platform/vfs"
	"swarmboot/test/must"
)

// ownDriver is one whose process is the test's, so it has the files open that the test has.
func ownDriver(t *testing.T) Driver {
	d := Driver{Run: t.TempDir(), Snapshots: t.TempDir()}
	must.Pass(t, os.WriteFile(filepath.Join(d.Run, "driver.pid"), fmt.Append(nil, os.Getpid()), 0o600))
	return d
}

func stamped(uuid, stamp string) string {
	return fmt.Sprintf("<domain><uuid>%s</uuid><metadata><run xmlns='%s' stamp='%s'/></metadata></domain>", uuid, stampNamespace, stamp)
}

func parsed(xml string) Domain { return must.Get(ReadDomain(strings.NewReader(xml))) }

// openSave lays a file out as libvirt does.
func openSave(t *testing.T, xml string) *os.File {
	header := memoryHeader{Magic: [16]byte([]byte("LibvirtQemudSave")), XMLRoom: uint32(len(xml) + 1)}
	file := must.Get(os.CreateTemp(t.TempDir(), "save"))
	must.Pass(t, binary.Write(file, binary.NativeEndian, header))
	must.Get(file.WriteString(xml + "\x00QEVM"))
	return file
}

// N2604
func TestOnlyTheLastSavesStampIsRestored(t *testing.T) {
	d, last := ownDriver(t), records.Save{Stamp: "last", Began: time.Now(), Ended: time.Now().Add(time.Hour)}
	for name, c := range map[string]struct {
		open, given string
		restored    bool
	}{
		"the last save":                     {stamped("a", "last"), "last", true},
		"the last save under other XML":     {stamped("a", "last"), "", true},
		"an earlier one":                    {stamped("a", "earlier"), "earlier", false},
		"an earlier one under the last XML": {stamped("a", "earlier"), "last", false},
		"one without a stamp":               {stamped("a", ""), "", false},
		"the last, unseen":                  {stamped("another domain", "earlier"), "last", true},
		"an earlier one, unseen":            {stamped("another domain", "last"), "earlier", false},
	} {
		file := openSave(t, c.open)
		if err := d.checkRestore("web", parsed(stamped("a", c.given)), last); (err == nil) != c.restored {
			t.Errorf("%s gave %v", name, err)
		}
		must.Pass(t, file.Close())
	}
}

// N2770: a snapshot of the same run has the save's stamp.
func TestOnlyAFileThatWasWrittenDuringTheSaveIsRestored(t *testing.T) {
	began := time.Unix(1e9, 5e8)
	d, last := ownDriver(t), records.Save{Stamp: "last", Began: began, Ended: began.Add(3 * time.Second)}
	file := openSave(t, stamped("a", "last"))
	defer file.Close()
	for after, restored := range map[time.Duration]bool{
		-1500 * time.Millisecond: false,
		-500 * time.Millisecond:  true, // a whole second, which may have been rounded down
		-400 * time.Millisecond:  false,
		time.Second:              true,
		3 * time.Second:          true,
		3001 * time.Millisecond:  false,
	} {
		must.Pass(t, os.Chtimes(file.Name(), time.Time{}, began.Add(after)))
		if err := d.checkRestore("web", parsed(stamped("a", "last")), last); (err == nil) != restored {
			t.Errorf("a file from %v after the save began gave %v", after, err)
		}
	}
}

// N2925: such a save counted as having begun in 1970, so every earlier snapshot's file had been written during it.
func TestASaveWhoseStartLibvirtOmitsBeganWithItsStatus(t *testing.T) {
	d, written := ownDriver(t), time.Unix(1e9, 0)
	path := filepath.Join(d.Run, "web.xml")
	for attribute, want := range map[string]time.Time{"": written, "asyncStarted='5000'": time.Unix(5, 0)} {
		must.Pass(t, os.WriteFile(path, []byte("<domstatus><job async='save' "+attribute+"/></domstatus>"), 0o600), os.Chtimes(path, written, written))
		if began, saving := must.Get(d.Status("web")).Saving(); !saving || !began.Equal(want) {
			t.Errorf("with %q, the save began at %v", attribute, began)
		}
	}
}

// N2926: the end was the note's time of change, which chown -R moves past a later copy of a snapshot's file.
func TestASavesEndStaysWhenItsNoteIsTouched(t *testing.T) {
	dir, ended := t.TempDir(), time.Unix(1e9, 7)
	guest := records.VMsIn(vfs.OS, dir).SavedGuest("vm")
	must.Pass(t, os.Mkdir(filepath.Join(dir, "vm"), 0o700), guest.NoteSave(records.Save{Stamp: "last", Began: time.Unix(5, 0), Ended: ended}))
	must.Pass(t, os.Lchown(filepath.Join(dir, "vm", "saved"), os.Getuid(), os.Getgid()))
	if last, _, err := guest.Saved(); err != nil || last.Stamp != "last" || !last.Ended.Equal(ended) {
		t.Errorf("the save is %+v, %v", last, err)
	}
}

func TestASaveThatAnEarlierReleaseNotedNeedsAnOperatorsWord(t *testing.T) {
	d, dir := ownDriver(t), t.TempDir()
	must.Pass(t, os.Mkdir(filepath.Join(dir, "vm"), 0o700), os.WriteFile(filepath.Join(dir, "vm", "saved"), nil, 0o600))
	last, saved, err := records.VMsIn(vfs.OS, dir).SavedGuest("vm").Saved()
	if !saved || err != nil {
		t.Fatalf("the note is not read: %v", err)
	}
	refusal := d.checkRestore("web", parsed("<domain/>"), last)
	if refusal == nil {
		t.Fatal("a save without a stamp is restored")
	}
	element := regexp.MustCompile(`<run [^>]*>`).FindString(refusal.Error())
	must.Pass(t, d.checkRestore("web", parsed("<domain><metadata>"+element+"</metadata></domain>"), last))
}
