package origin

import (
	"context"
	"slices"
	"time"

	"swarmboot/internal/origin/catalog"
)

// This file logs who has done what. Every member logs the entries that it applies, so the record outlasts any one machine,
// and no member can change the farm without the others' logging it.

// audit logs a request that changes something outside the log, with the key that made it.
func (o *Origin) audit(ctx context.Context, change string, details ...any) {
	o.auditBy(authorOf(ctx), time.Time{}, change, details...)
}

func (o *Origin) auditBy(author catalog.Author, at time.Time, change string, details ...any) {
	details = append(details, "key", author.Key, "from", author.Addr)
	if !at.IsZero() { // a member that catches up writes the line much later
		details = append(details, "at", at)
	}
	o.log.Info(change, details...)
}

func authorOf(ctx context.Context) catalog.Author {
	from := callerOf(ctx)
	return catalog.Author{Key: from.String(), Addr: from.addr}
}

// auditEntry is called with the log's lock held.
func (o *Origin) auditEntry(command catalog.Command, outcome catalog.Outcome) {
	audit := func(change string, details ...any) { o.auditBy(command.By, command.At, change, details...) }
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
