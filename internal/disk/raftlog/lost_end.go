package raftlog

import (
	"errors"

	"github.com/jorvik-market/jorvik/internal/disk/durable"
)

// AcceptLossFileName is a file that an operator creates in the log's directory. The next
// Open then discards a damaged end as if it were a torn write, and deletes the file.
const AcceptLossFileName = "ACCEPT_LOSS"

// ErrLostEnd is for a Config.Verify that refuses a log because of HasLostEnd.
var ErrLostEnd = errors.New("the end of the raft log is lost")

// HasLostEnd reports whether the error of CheckGroupList is one that AcceptLossFileName overrides.
func (l *Log) HasLostEnd() bool { return l.hasLostEnd }

func (l *Log) getAcceptLossPath() string {
	return l.config.FS.PathJoin(l.config.Directory, AcceptLossFileName)
}

// addEndGap is addGap for damage that no valid frame of its segment follows.
func (r *recovery) addEndGap(format string, arguments ...any) {
	if !r.acceptsLoss && r.replayer.openGap == nil {
		r.addGap(format, arguments...)
		r.log.hasLostEnd = true
	}
}

// discardLostEnd starts a segment, whose link makes later starts ignore the damage.
func (l *Log) discardLostEnd() error {
	l.config.Logger.Warn("discarding any damaged end of the raft log", "file", l.getAcceptLossPath())
	if _, err := l.writeRound(true); err != nil {
		return err
	}
	if err := l.config.FS.Remove(l.getAcceptLossPath()); err != nil {
		return err
	}
	return durable.SyncDirectory(l.config.FS, l.config.Directory)
}
