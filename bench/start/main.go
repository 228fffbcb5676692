// Command start measures the processor time of the commands that run for every guest.
// Each build gets a farm of one host, and the builds take turns.
//
//	go run ./bench/start BUILD...
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"slices"
	"strings"
	"time"

	"swarmboot/internal/lab/probe"
	"swarmboot/internal/lab/rig"
)

const rounds = 31

var commands = []string{"status --json", "attach rc --vm vm", "detach vm", "run rc -- true {uri}"}

func main() {
	if err := measure(context.Background(), os.Args[1:]); err != nil {
		log.Fatal(err)
	}
}

func measure(ctx context.Context, builds []string) error {
	var hosts rig.Group
	for _, build := range builds {
		r, err := rig.New(ctx, rig.Config{Bin: build, Hosts: 1, Origins: 1, NodeFlags: []string{"--memory=256MiB"}})
		if err != nil {
			return err
		}
		defer r.Close()
		_, err = r.Publish(ctx, "rc", "gen:16MiB")
		if err := errors.Join(err, r.Up(ctx)); err != nil {
			return err
		}
		r.Hosts[0].Env = []string{"SWARMBOOT_DATA=" + r.Hosts[0].Data}
		hosts = append(hosts, r.Hosts[0])
	}
	used := map[[2]string][]time.Duration{}
	for range rounds {
		for _, host := range hosts {
			for _, words := range commands {
				cmd := host.Command(ctx, strings.Fields(words)...)
				if _, err := probe.Output(cmd); err != nil {
					return err
				}
				key := [2]string{host.Bin, words}
				used[key] = append(used[key], cmd.ProcessState.UserTime()+cmd.ProcessState.SystemTime())
			}
		}
	}
	for _, build := range builds {
		for _, words := range commands {
			median := slices.Sorted(slices.Values(used[[2]string{build, words}]))[rounds/2]
			fmt.Printf("%s %5.2f ms  ", strings.Fields(words)[0], median.Seconds()*1000)
		}
		fmt.Println(build)
	}
	return nil
}
