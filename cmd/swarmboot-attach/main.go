// Command swarmboot-attach is a trial of how cheaply a second program could attach a disk. It takes DATA IMAGE VM, and has
// no flags, variables, config file, log or signals. See journal/command-start.md.
package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"net"
	"os"
)

func main() {
	if len(os.Args) != 4 {
		log.Fatal("usage: swarmboot-attach DATA IMAGE VM")
	}
	node, err := net.Dial("unix", os.Args[1]+"/control.sock")
	if err != nil {
		log.Fatal(err)
	}
	request, _ := json.Marshal(map[string]string{"image": os.Args[2], "vm": os.Args[3]})
	fmt.Fprintf(node, "POST /v2/attach HTTP/1.0\r\nContent-Length: %d\r\n\r\n%s", len(request), request)
	reply, _ := io.ReadAll(node)
	_, body, _ := bytes.Cut(reply, []byte("\r\n\r\n"))
	var disk struct {
		URI string `json:"uri"`
	}
	if json.Unmarshal(body, &disk) != nil || disk.URI == "" {
		log.Fatalf("%s", reply)
	}
	fmt.Println(disk.URI)
}
