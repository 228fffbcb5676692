package origin

import (
	"slices"

	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/serve"
)

// This file logs who has done what. Every member logs the entries that it applies, so the record outlasts any one machine,
// and no member can change the farm without the others' logging it.

// auditEntry is called with the log's lock held.
func (o *Origin) auditEntry(command catalog.Command, outcome catalog.Outcome) {
	audit := func(change string, details ...any) { serve.AuditBy(o.log, command.By, command.At, change, details...) }
	if command.Bind != nil && command.Bind.Rereaders > 0 {
		audit("bootable", "image", outcome.Image.Name, "digest", outcome.Image.Digest, "tags", slices.Concat(command.Bind.Tags, command.Bind.Later))
	} else if command.Bind != nil {
		audit("published", "image", outcome.Image.Name, "digest", outcome.Image.Digest)
	}
	for _, done := range outcome.Tagged {
		if !done.Stayed {
			audit("tagged", "tag", done.Tag, "image", done.Image.Name, "was", done.Was)
		}
	}
	if command.Bind != nil && len(command.Bind.Promised) > 0 {
		audit("settled promised tags", "tags", command.Bind.Promised, "image", outcome.Image.Name)
	}
	if len(outcome.Retired.Removed) > 0 {
		audit("removed", "images", outcome.Retired.Removed)
	}
	if len(outcome.Swept.Freed) > 0 {
		audit("emptied the trash", "images", outcome.Swept.Freed)
	}
	if command.Pardon {
		audit("accepted a loss of history")
	}
	for id := range command.ForgetHosts {
		audit("forgot", "host", id)
	}
	if command.ForgetMember != "" {
		audit("forgot", "addr", command.ForgetMember)
	}
}
