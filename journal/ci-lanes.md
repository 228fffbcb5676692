# CI in lanes

`.ci/run` took 25 to 30 minutes on 32 cores, because the packages that hold farms to deadlines ran one after another on an otherwise
idle machine. Each now has cores, a network and a file system of its own, and they run side by side.
