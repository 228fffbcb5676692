# X204: five random images were refused although `qemu-img convert` wrote an output

A model that tested publishing left this lead. Its generator was run again with seed 2, and image 712 was refused again, as damaged near offset 1441792.

The refusal is right. `qemu-img check` finds an error in that image, and `qemu-img convert` exits 1 at the same offset. The generator ignored that exit code, and took the partial
output for the disk. The run stopped there, so the other four images were not examined.
