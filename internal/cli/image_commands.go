package cli

type imageCommands struct{}
