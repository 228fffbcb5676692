package sharefs

import (
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"swarmboot/test/must"
)

func TestOnlyPrivateMemoryOfQEMUMayBeCachedForAWriter(t *testing.T) {
	const object = "qemu -object memory-backend-file,id=ram,mem-path=/a/memory"
	for line, want := range map[string]bool{
		object: true, object + ",share=off": true, object + ",share=no -drive file=/a/state": true,
		"qemu -object qom-type=memory-backend-file,mem-path=/b,,c/memory": true,
		object + ",share=on": false, object + ",share": false, object + ",share=off,share=on": false, object + "2": false,
		object + " -drive if=pflash,file=/a/memory": false, object + " " + object + ",share=yes": false,
		object + " -object memory-backend-file,mem-path=link,share=on":                             false,
		object + ` -object {"qom-type":"memory-backend-file","mem-path":"/a/memory","share":true}`: false,
		object + " -object id=b,qom-type=memory-backend-file,mem-path=link,share=on":               false,
		"cat /a/memory": false, "": false,
	} {
		if got := mapsPrivately(strings.Fields(line), "memory"); got != want {
			t.Errorf("%q gave %v", line, got)
		}
	}
}

func TestOtherDescriptorsAreNoMount(t *testing.T) {
	null := must.Get(os.Open(os.DevNull))
	defer null.Close()
	table := must.Get(NewTable(1))
	defer unix.Close(table)
	if err := unix.Ftruncate(table, 0); err == nil {
		t.Error("a table can shrink")
	}
	for _, m := range []Mount{{int(null.Fd()), table}, {table, int(null.Fd())}, {-1, -1}} {
		if _, err := NewServer(m, Folder{}, nil); err == nil {
			t.Errorf("%v is served", m)
		}
	}
}
