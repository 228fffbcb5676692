package cli

type originCommands struct {
	Keygen  keygenCommand  `cmd:"" help:"Make a farm's key, or a narrower key from it."`
	Revoke  revokeCommand  `cmd:"" help:"Shut a key out of the whole farm, for good. It needs the farm's key."`
	Origin  originCommand  `cmd:"" help:"Serve a store of images, and the roster of hosts."`
	Witness witnessCommand `cmd:"" help:"Vote with two origins, so that changes go on while one is down. It holds no images."`
	Farm    farmCommand    `cmd:"" help:"Show hosts that are missing or slow, and each image's slowest boots."`
	Hosts   hostsCommand   `cmd:"" help:"List every host, and how much of an image each holds."`
	Verify  verifyCommand  `cmd:"" help:"Check every byte of a store, and repair it from the origins."`
	Backup  backupCommand  `cmd:"" help:"Copy a store while it is in use, to a folder or a bucket, and check the copy."`
	Restore restoreCommand `cmd:"" help:"Fetch a backup from a bucket into an empty store, and check it."`
	Replace replaceCommand `cmd:"" help:"Give an origin or a witness on a new machine or disk the vote of the old one, which must be off."`
	Forget  forgetCommand  `cmd:"" help:"Tell the origins that a host, an origin or a witness is gone for good."`
}
