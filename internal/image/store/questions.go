package store

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"time"

	"swarmboot/internal/platform/retry"
)

// A question is an empty file, by which a program with no key asks the store's origin to catch up with its farm.
const (
	questionSuffix = ".ask1"
	answerPoll     = 20 * time.Millisecond
)

// AwaitOrigin returns once the store has the tombstone of every name that the farm had removed before the call.
// Only the origin deletes the question meanwhile, since the finder keeps gc out of its folder.
func (f *KeepingFinder) AwaitOrigin(ctx context.Context) error {
	path := f.store.path(incomingDir, randomName()+questionSuffix)
	file, err := f.store.fs.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
	if err != nil {
		return err
	}
	defer func() { _ = f.store.fs.Remove(path) }() // or the origin or the next gc will
	err = file.Close()
	for err == nil {
		if !retry.Sleep(ctx, answerPoll) {
			return context.Cause(ctx)
		}
		_, err = f.store.fs.Stat(path)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// AnswerQuestions calls catchUp if there are any, and answers those that were asked before it began.
func (s *Store) AnswerQuestions(catchUp func() bool) error {
	names, err := s.listOwn(incomingDir, ownQuestion())
	if len(names) == 0 || !catchUp() {
		return err
	}
	for _, name := range names {
		if failure := s.fs.Remove(s.path(incomingDir, name)); !errors.Is(failure, fs.ErrNotExist) {
			err = errors.Join(err, failure)
		}
	}
	return err
}
