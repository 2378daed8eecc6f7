package meta

import (
	"encoding/json"
	"fmt"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// BackupService is a server's part of continuous backups. This package carries its messages and
// replicates its record, and interprets neither. No method may block. A request may arrive many times.
type BackupService interface {
	// StartLeading has the last saved record, or nil. save calls done on any loop once another is
	// durable, or never if the leadership ends first.
	StartLeading(record json.RawMessage, save func(record json.RawMessage, done func()))
	StopLeading()
	// HandleCall is called only on the leader, and HandleTask on any server.
	HandleCall(request json.RawMessage, respond func(json.RawMessage))
	HandleTask(request json.RawMessage, respond func(json.RawMessage))
}

// CallBackupLeader passes call to BackupService.HandleCall.
func (c *Client) CallBackupLeader(call json.RawMessage, done func(json.RawMessage, error)) {
	c.callBackupService("", request{BackupCall: call}, callTimeout, done)
}

// SendBackupTask passes task to BackupService.HandleTask on the server at address.
func (c *Client) SendBackupTask(
	address keyspace.Address, task json.RawMessage, timeout time.Duration, done func(json.RawMessage, error),
) {
	c.callBackupService(address, request{BackupTask: task}, timeout, done)
}

func (c *Client) callBackupService(
	address keyspace.Address, r request, timeout time.Duration, done func(json.RawMessage, error),
) {
	c.loop.Post(func() { c.startCall(address, r, timeout, func(r reply, err error) { done(r.Backup, err) }) })
}

func (s *Server) handleBackupRequest(r request, respond func(reply)) {
	respondEncoded := func(encoded json.RawMessage) { respond(reply{Backup: encoded}) }
	switch service := s.config.Backups; {
	case service == nil:
		respond(newErrorReply(fmt.Errorf("%w: the server has no backup service", ErrRefused)))
	case r.BackupTask != nil:
		service.HandleTask(r.BackupTask, respondEncoded)
	default:
		service.HandleCall(r.BackupCall, respondEncoded)
	}
}

func (l *leader) startBackupService() {
	if service := l.server.config.Backups; service != nil {
		service.StartLeading(l.state.Backup, func(record json.RawMessage, done func()) {
			l.group.Loop().Post(l.whileLeading(func() {
				l.propose(command{Backup: record})
				l.group.Confirm(l.whileLeading(done))
			}))
		})
	}
}

func (l *leader) stopBackupService() {
	if service := l.server.config.Backups; service != nil {
		service.StopLeading()
	}
}
