# shellcheck shell=bash
# Follows farm.bash, and the start of node 1: gives the VM vm the file fs.raw, and sets URI to its socket.
server() { pgrep --ns $$ --nslist net -f "^swarmboot serve-files"; }
trap '{ kill -CONT "$(server)"; "$SB" detach vm --data n1 --force; kill -9 $(pgrep --ns $$ --nslist net -f "^swarmboot (hold|serve)-files"); cleanup; } >/dev/null 2>&1' EXIT
URI=$("$SB" attach rc1 --vm vm --data n1 --file fs.raw --json | jq -er .uri) || broken attach
