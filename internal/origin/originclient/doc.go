// Package originclient makes the calls of the origins' control API, for nodes, commands and other origins.
// Package originapi has the messages.
package originclient
