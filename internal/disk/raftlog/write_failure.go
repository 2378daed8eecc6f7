package raftlog

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"syscall"
	"time"
)

const (
	// unwritableTimeout is how long every round must fail before the log counts as unwritable.
	unwritableTimeout = 10 * time.Second
	// minUnwritableRoundCount lets the rounds try every new file name, even if each takes long to fail.
	minUnwritableRoundCount = 2 * newFileNameCount
)

// writeErrorSeries is the consecutive rounds that have failed for another reason than a shortage.
type writeErrorSeries struct {
	roundCount int
	startTime  time.Duration
}

// isShortage reports an error that ends when space, file descriptors or memory are released.
func isShortage(err error) bool {
	return slices.ContainsFunc([]error{syscall.ENOSPC, syscall.EDQUOT, syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM},
		func(shortage error) bool { return errors.Is(err, shortage) })
}

// checkWritable takes in the error of a round, and returns nil while a retry may succeed.
func (l *Log) checkWritable(roundErr error) error {
	if _, err := l.config.FS.Stat(l.config.Directory); errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("write the raft log: %w", err)
	}
	series, now := &l.writer.errorSeries, l.config.Runtime.Now()
	if isShortage(roundErr) {
		*series = writeErrorSeries{}
		return nil
	}
	if series.roundCount++; series.roundCount == 1 {
		series.startTime = now
	}
	if series.roundCount < minUnwritableRoundCount || now-series.startTime < unwritableTimeout {
		return nil
	}
	return fmt.Errorf("every write of the raft log in %s has failed for %v: %w", l.config.Directory, unwritableTimeout, roundErr)
}
