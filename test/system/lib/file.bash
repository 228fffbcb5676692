# shellcheck shell=bash
# Follows the start of node 1: gives the VM vm the file fs.raw, and sets URI to its socket.

# Each of the file's two processes would replace the other, so the server is stopped first.
kill_both() { local old; old=$(file_server) && kill -STOP "$old" && kill -9 $(($(ps -o ppid= -p "$old"))) "$old"; }
URI=$("$SB" attach rc1 --vm vm --data n1 --file fs.raw --json | jq -er .uri) || broken attach
