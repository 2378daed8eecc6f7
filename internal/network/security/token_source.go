package security

import (
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxTokenAge is how long a change to the token file may go unnoticed.
	maxTokenAge = 2 * time.Second
	// tokenReloadInterval is below maxTokenAge, so that on a busy gateway only one caller waits for the file.
	tokenReloadInterval = maxTokenAge / 2
	// rereadDelay lets an editor or a copy finish, which first removes or truncates the file.
	rereadDelay = 100 * time.Millisecond
)

// tokenSnapshot is one reading of the token file.
type tokenSnapshot struct {
	table    tokenTable
	fileInfo fs.FileInfo // Nil if the file could not be read.
	readAt   time.Time
	err      error
}

// tokenSource follows a token file. Its tokens are those of the file's valid lines, so an invalid line
// neither keeps a revoked token valid nor stops the callers on other lines.
type tokenSource struct {
	path        string
	current     atomic.Pointer[tokenSnapshot]
	reloadMutex sync.Mutex
}

// openTokenSource refuses a file with any invalid line.
func openTokenSource(path string) (*tokenSource, error) {
	source := &tokenSource{path: path}
	snapshot := source.readFile(&tokenSnapshot{})
	source.current.Store(snapshot)
	return source, snapshot.err
}

// getTokens returns a table that was read at most maxTokenAge before the call.
func (s *tokenSource) getTokens() tokenTable {
	snapshot := s.current.Load()
	switch age := time.Since(snapshot.readAt); {
	case age < tokenReloadInterval:
		return snapshot.table
	case age >= maxTokenAge:
		s.reloadMutex.Lock()
	case !s.reloadMutex.TryLock():
		return snapshot.table
	}
	defer s.reloadMutex.Unlock()
	if s.current.Load() == snapshot {
		s.current.Store(s.reloadFile(snapshot))
	}
	return s.current.Load().table
}

func (s *tokenSource) reloadFile(previous *tokenSnapshot) *tokenSnapshot {
	next := s.readFile(previous)
	if !next.table.containsAll(previous.table) {
		time.Sleep(rereadDelay)
		next = s.readFile(previous)
	}
	if next.err != nil {
		tokenReloadErrors.Inc()
		if previous.err == nil || previous.err.Error() != next.err.Error() {
			slog.Error("the token file is invalid or unreadable", "valid_token_count", len(next.table), "error", next.err)
		}
	}
	return next
}

func (s *tokenSource) readFile(previous *tokenSnapshot) *tokenSnapshot {
	next := &tokenSnapshot{readAt: time.Now()}
	fileInfo, err := os.Stat(s.path)
	var content []byte
	if err == nil {
		content, err = os.ReadFile(s.path)
	}
	if err != nil {
		next.err = fmt.Errorf("--token-file: %w", err)
		// A process that has run out of file descriptors must not refuse every caller.
		if isUnchangedFile(previous.fileInfo, fileInfo) {
			next.table, next.fileInfo = previous.table, previous.fileInfo
		}
		return next
	}
	next.fileInfo = fileInfo
	if next.table, err = parseTokenFile(string(content)); err != nil {
		next.err = fmt.Errorf("--token-file %s: %w", s.path, err)
	}
	return next
}

func isUnchangedFile(before, after fs.FileInfo) bool {
	return before != nil && after != nil && os.SameFile(before, after) &&
		before.Size() == after.Size() && before.ModTime().Equal(after.ModTime())
}
