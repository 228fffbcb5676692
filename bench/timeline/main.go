// Timeline shows where a storm's time went. bench/machines.sh has the storm's steps, and journal/where-the-time-goes.md the figures.
//
//	timeline -start UNIX_SECONDS -role host -hosts "4 5" -out FOLDER/NAME.machine    on each machine, during the storm
//	timeline FOLDER                                                                   once FOLDER also has the hosts' records
package main

import (
	"flag"
	"log"
	"os"
	"time"
)

func main() {
	start := flag.Int64("start", 0, "when the storm starts, in Unix seconds")
	lasting := flag.Duration("for", 30*time.Second, "how long to sample")
	role := flag.String("role", "host", "what this machine is")
	hosts := flag.String("hosts", "", "the numbers of the hosts that it plays")
	card := flag.String("card", "eth0", "its network card")
	out := flag.String("out", "", "sample this machine, and write the samples here")
	flag.Parse()
	var err error
	if *out != "" {
		err = sampleMachine(*role, *hosts, *card, time.Unix(*start, 0), *lasting, *out)
	} else {
		err = printTables(os.Stdout, flag.Arg(0))
	}
	if err != nil {
		log.Fatal(err)
	}
}
