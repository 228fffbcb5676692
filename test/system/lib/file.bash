# shellcheck shell=bash
# Follows farm.bash, and the start of node 1: gives the VM vm the file fs.raw, and sets URI to its socket.
server() { pgrep --ns $$ --nslist net -f "^swarmboot serve-files"; }
# Each of the file's two processes would replace the other, so the server is stopped first.
kill_both() { local old; old=$(server) && kill -STOP "$old" && kill -9 $(($(ps -o ppid= -p "$old"))) "$old"; }
trap '{ kill -CONT "$(server)"; "$SB" detach vm --data n1 --force; kill -9 $(pgrep --ns $$ --nslist net -f "^swarmboot (hold|serve)-files"); cleanup; } >/dev/null 2>&1' EXIT
URI=$("$SB" attach rc1 --vm vm --data n1 --file fs.raw --json | jq -er .uri) || broken attach
