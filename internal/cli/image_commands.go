package cli

type imageCommands struct {
	Publish publishCommand `cmd:"" help:"Turn a disk image into pieces, and give it a name for good."`
	Export  exportCommand  `cmd:"" help:"Write an image to a raw or qcow2 file, on any machine that has a key."`
	Images  imagesCommand  `cmd:"" help:"List the farm's images."`
	Inspect inspectCommand `cmd:"" help:"Show an image's labels, publisher, source checksum, parent, and stored and unshared size."`
	Tag     tagCommand     `cmd:"" help:"Point a movable tag at an image. With --back, undo its last move."`
	Untag   untagCommand   `cmd:"" help:"Delete a tag."`
	Tags    tagsCommand    `cmd:"" help:"Show where tags point, and where they have pointed."`
	Rm      rmCommand      `cmd:"" help:"Remove images' names for good. VMs that stand on them go on working."`
	GC      gcCommand      `cmd:"" name:"gc" help:"Free the space of removed images, and optionally remove old ones."`
}
