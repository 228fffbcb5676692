#!/bin/bash
# N1143 where the publisher owns the file. Usage and exit codes are those of the other script.
OWN=1 exec bash "$(dirname "$0")/../n1143-write-under-way-is-published-torn.sh" "$@"
