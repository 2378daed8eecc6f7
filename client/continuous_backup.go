package client

import (
	"context"
	"math/rand/v2"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

// newRequestID never returns 0, which means no ID.
func newRequestID() uint64 { return rand.Uint64() | 1 }

// StartContinuousBackup makes the servers write a base, and then every change, to a file:// or s3:// URL.
// recipient is an age public key, or empty for a backup that is not encrypted.
func (c *Client) StartContinuousBackup(ctx context.Context, url, recipient string) (*jorvikv1.ContinuousBackup, error) {
	request := &jorvikv1.StartContinuousBackupRequest{Url: url, Recipient: recipient, RequestId: newRequestID()}
	response, err := c.adminService.StartContinuousBackup(ctx, request, writeCall{})
	return response.GetBackup(), err
}

// GetContinuousBackup describes the running backup, or else the last one.
func (c *Client) GetContinuousBackup(ctx context.Context) (*jorvikv1.ContinuousBackup, error) {
	return c.adminService.GetContinuousBackup(ctx, &jorvikv1.GetContinuousBackupRequest{})
}

// StopContinuousBackup waits up to 6 s, or 20 s on a slow destination, for the changes until now to be written, and ends the backup.
func (c *Client) StopContinuousBackup(ctx context.Context) (*jorvikv1.ContinuousBackup, error) {
	response, err := c.adminService.StopContinuousBackup(ctx, &jorvikv1.StopContinuousBackupRequest{RequestId: newRequestID()}, writeCall{})
	return response.GetBackup(), err
}

// RestoreOptions are the optional arguments of RestoreContinuousBackup.
type RestoreOptions struct {
	// Until is the time to restore. The default is the latest restorable one. A call that resumes a restore needs the same Until.
	Until time.Time
	// Identity is the text of an age identity file. It is sent to the servers.
	Identity string
	// OnProgress is called about twice a second.
	OnProgress func(*jorvikv1.RestoreContinuousBackupResponse)
}

// RestoreContinuousBackup makes the servers of an empty cluster load the backup at url, and returns once the
// cluster serves calls. Config.Timeout applies to each poll. After an error, another call resumes the restore.
func (c *Client) RestoreContinuousBackup(
	ctx context.Context, url string, options RestoreOptions,
) (*jorvikv1.RestoreContinuousBackupResponse, error) {
	request := &jorvikv1.RestoreContinuousBackupRequest{RequestId: newRequestID(), Url: url, Identity: options.Identity}
	if !options.Until.IsZero() {
		request.Until = timestamppb.New(options.Until)
	}
	for {
		progress, err := c.adminService.RestoreContinuousBackup(ctx, request, writeCall{})
		if err != nil || progress.IsFinished {
			return progress, err
		}
		if request.SnapshotTs = progress.SnapshotTs; options.OnProgress != nil {
			options.OnProgress(progress)
		}
	}
}
