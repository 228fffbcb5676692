package snapshot

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"swarmboot/test/must"
)

func parsed(line string) options { return parseOptions(strings.Fields(line)) }

func TestTheMemorysSizeIsReadAsQEMUReadsIt(t *testing.T) {
	for line, want := range map[string]int64{
		"": 128 << 20, "-m 512": 512 << 20, "--m 2g": 2 << 30, "-m 1.5G": 3 << 29, "-m 1G -m 64M": 64 << 20, "-m 1025k": 1032 << 10,
		"-m size=1G,slots=2,maxmem=4G": 1 << 30, "-m 1G,slots=2,maxmem=4G": 1 << 30, "-m slots=2,maxmem=4G,size=256": 256 << 20,
		"-M q35,memory.size=1G": 1 << 30, "-append -m -m 32": 32 << 20, "-S -m 32 -no-reboot": 32 << 20,
		"-object memory-backend-ram,id=a,size=3G -M memory-backend=a":                              3 << 30,
		`-object {"qom-type":"memory-backend-ram","id":"a","size":8388608} -M pc,memory-backend=a`: 8 << 20,
		"-m lots": 0, "-m 0": 0, "-m 99999999T": 0,
	} {
		if got, err := parsed(line).memorySize(); got != want || (err == nil) != (want > 0) {
			t.Errorf("%q: got %d and %v, want %d", line, got, err, want)
		}
	}
}

func TestAMachineThatNoSnapshotHoldsIsRefused(t *testing.T) {
	for line, cause := range map[string]string{
		"-M microvm": "generation ID", "-machine q35,acpi=off": "generation ID", "-loadvm a": "-loadvm", "--snapshot": "-snapshot",
		"-device vhost-user-fs-pci,chardev=c": "vhost-user", "-netdev vhost-user,id=n": "vhost-user", "-rtc base=utc,clock=rt": "clock=rt",
		"-object memory-backend-file,id=a,size=1M -device ivshmem-plain,memdev=a":                                 "main memory",
		"-object memory-backend-ram,id=a -object memory-backend-ram,id=b -numa node,memdev=a -numa node,memdev=b": "has 2",
	} {
		if err := parsed(line).check("qemu-kvm"); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%q: got %v, want %q", line, err, cause)
		}
	}
	if parsed("").check("/bin/qemu-system-aarch64") == nil {
		t.Error("another architecture passed")
	}
}

// Stored snapshots fit only this machine, so a change here needs a new version of the description.
func TestTheAddedDevicesAreThoseOfTheFormat(t *testing.T) {
	page := string(must.Get(os.ReadFile("../../docs/formats/snapshot.md")))
	added := parseOptions(parsed("").with(additions{memoryPath: "MEMORY", memorySize: 7, memoryAccess: "share=off"})).named("object", "machine", "device")
	for _, o := range added {
		if text := strings.Replace(strings.Join(o, " "), "size=7", "size=SIZE", 1); !strings.Contains(page, text) {
			t.Errorf("the format lacks %s", text)
		}
	}
	if len(added) != 5 {
		t.Errorf("these were added: %v", added)
	}
}

func TestACommandKeepsItsOwnAgentAndItsConsolesMonitor(t *testing.T) {
	own := parsed("-chardev socket,id=a,path=x,,y,server -device virtserialport,chardev=a,name=" + agentPort)
	if line := strings.Join(own.with(additions{}), " "); strings.Count(line, agentPort) != 1 {
		t.Errorf("a second port was added: %s", line)
	}
	if path := (&guest{launch: launch{Dir: "/d"}, options: own}).agentSocket(); path != "/d/x,y" {
		t.Errorf("the agent is at %q", path)
	}
	for line, want := range map[string]bool{"-nographic": true, "-nographic -serial null": false, "-nographic -nodefaults": false, "": false} {
		if got := strings.Contains(strings.Join(parsed(line).with(additions{}), " "), "mon:stdio"); got != want {
			t.Errorf("%q: a monitor on the console is %v", line, got)
		}
	}
}

func TestADescriptionOfVersion1OpensAndALaterOneIsRefused(t *testing.T) {
	const stored = `{"version":1,"qemu":"7.2.22","machine":{"type":"pc-q35-7.2","accelerator":"tcg","memory":268435456,"low_memory":268435456,"processors":2,` +
		`"processor":"AuthenticAMD qemu64","features":{"0x1.0.ECX":2147491841},"devices":["isa-serial (bus=isa.0 index=0)"],` +
		`"kernel":"part:kernel","initrd":"xxh3:efa51cc33bf3bc5e","append":"quiet"},"agent":true}`
	read := func(text string) (description, error) {
		folder := t.TempDir()
		must.Pass(t, os.WriteFile(filepath.Join(folder, DescriptionPart), []byte(text), 0o600))
		return readDescription(t.Context(), folder)
	}
	if again := must.Get(json.Marshal(must.Get(read(stored)))); string(again) != stored {
		t.Errorf("it was read as %s", again)
	}
	if _, err := read(`{"version":2,"machine":[]}`); err == nil || !strings.Contains(err.Error(), "later release") {
		t.Errorf("version 2 gave %v", err)
	}
}

func TestAGuestThatWasResetOrRanOnIsNotSaved(t *testing.T) {
	for names, passes := range map[string]bool{"RESUME MIGRATION STOP MIGRATION SHUTDOWN": true, "RESET MIGRATION STOP": false, "MIGRATION STOP MIGRATION RESUME": false} {
		var events []message
		for name := range strings.FieldsSeq(names) {
			events = append(events, message{Event: name})
		}
		if err := checkUndisturbed(events); (err == nil) != passes {
			t.Errorf("%s gave %v", names, err)
		}
	}
}

func TestAGuestThatStoppedJustBeforeItsSaveIsNotSaved(t *testing.T) {
	section := func(status string) string {
		return "\x04\x00\x00\x00\x2a\x0bglobalstate\x00\x00\x00\x00\x00\x00\x00\x01\x00\x00\x00" + string(rune(len(status)+1)) + status + "\x00\x00"
	}
	for state, passes := range map[string]bool{
		section("running") + `{"name": "globalstate"}`: true, section("paused"): false, section("shutdown"): false,
		section("running") + section("paused"): false, "\x0bglobalstate": false, "": false,
	} {
		if err := checkRunning([]byte(state)); (err == nil) != passes {
			t.Errorf("%q gave %v", state, err)
		}
	}
	var poweredOff message
	must.Pass(t, json.Unmarshal([]byte(`{"event":"SHUTDOWN","data":{"guest":true,"reason":"guest-shutdown"}}`), &poweredOff))
	if checkUndisturbed([]message{{Event: "MIGRATION"}, poweredOff}) == nil {
		t.Error("a guest that had powered off is saved")
	}
}
