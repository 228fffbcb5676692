#!/usr/bin/env bash
# X133, promise 5: once a file's holder had been killed, nothing replaced it, and any later end of the server lost the open file.
# CONTROL=1 kills only servers.
. "${LIB:?}/preamble.bash"
farm $A; origin A; pub rc1; node 1
. "$LIB/file.bash"
# A process takes its name once it heeds signals. Before its exec, a fork has its parent's.
named() { local all; all=$(pgrep --ns $$ --nslist net -r R,S,D -x "$1") && [ "$(wc -w <<<"$all")" = 1 ] && [ "$all" != "${2:-}" ] && echo "$all"; }
end() {
  local pid; await 30 named "$2" || wrong "the file has no $2"
  until pid=$(named "$2"); do sleep .1; done
  kill "-$1" "$pid"; await 30 named "$2" "$pid" || wrong "nothing has replaced $2"
}
exec 3<>fs.raw; echo -n a >&3 || broken "the write"
for signal in KILL TERM KILL; do
  [ "$CONTROL" = 1 ] || { end KILL hold-files; end KILL hold-files; }
  echo -n b >&3 || wrong "the file is lost with its holder"
  end $signal serve-files
  echo -n c >&3 || wrong "the open file is lost"
done
[ "$(head -c 7 fs.raw)" = abcbcbc ] || wrong "the file lacks writes"
[ "$CONTROL" = 1 ] || end KILL hold-files
exec 3>&-; exits 0 detach vm --data n1 --force
gone() { ! pgrep --ns $$ --nslist net -r R,S,D -f '^swarmboot (hold|serve)-files' && ! grep -qF "$W/fs.raw" /proc/self/mountinfo; }
await 30 gone || wrong "the file or its processes outlast the disk"
right "the file goes on"
