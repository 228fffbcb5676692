package cli

type labCommands struct{}
