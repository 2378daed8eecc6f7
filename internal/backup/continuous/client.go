package continuous

import (
	"cmp"
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/backup/archive"
	"github.com/jorvik-market/jorvik/internal/backup/objectstore"
	"github.com/jorvik-market/jorvik/internal/cluster/meta"
	"github.com/jorvik-market/jorvik/internal/orders/apierror"
)

// These bound the fields that are replicated, or sent with every task.
const (
	maxURLSize      = 1 << 10
	maxKeyFieldSize = 64 << 10
)

// Client validates the API's calls, and passes them to the coordinator. Its methods never block.
type Client struct{ Metadata *meta.Client }

// Start implements AdminService.StartContinuousBackup. The cluster must be open, because a
// restore writes rows with old timestamps, which no window would select.
func (c Client) Start(
	request *jorvikv1.StartContinuousBackupRequest, done func(*jorvikv1.StartContinuousBackupResponse, error),
) {
	url, err := normalizeURL(request.Url)
	if err = cmp.Or(err, checkFieldSize("recipient", request.Recipient, maxKeyFieldSize)); err == nil && request.Recipient != "" {
		_, err = archive.ParseRecipient(request.Recipient)
	}
	start := call{Start: &jorvikv1.StartContinuousBackupRequest{Url: url, Recipient: request.Recipient}, RequestID: request.RequestId}
	sendCall(c, start, err, func(backup *jorvikv1.ContinuousBackup, err error) {
		done(&jorvikv1.StartContinuousBackupResponse{Backup: backup}, err)
	})
}

// Get implements AdminService.GetContinuousBackup.
func (c Client) Get(_ *jorvikv1.GetContinuousBackupRequest, done func(*jorvikv1.ContinuousBackup, error)) {
	sendCall(c, call{}, nil, done)
}

// GetUnverified is Get from the coordinator's memory. It makes no request to the destination of a stopped or halted backup.
func (c Client) GetUnverified(done func(*jorvikv1.ContinuousBackup, error)) {
	sendCall(c, call{IsUnverified: true}, nil, done)
}

// Stop implements AdminService.StopContinuousBackup.
func (c Client) Stop(request *jorvikv1.StopContinuousBackupRequest, done func(*jorvikv1.StopContinuousBackupResponse, error)) {
	sendCall(c, call{IsStop: true, RequestID: request.RequestId}, nil, func(backup *jorvikv1.ContinuousBackup, err error) {
		done(&jorvikv1.StopContinuousBackupResponse{Backup: backup}, err)
	})
}

// Restore implements AdminService.RestoreContinuousBackup.
func (c Client) Restore(
	request *jorvikv1.RestoreContinuousBackupRequest, done func(*jorvikv1.RestoreContinuousBackupResponse, error),
) {
	url, err := normalizeURL(request.Url)
	if err = cmp.Or(err, checkFieldSize("identity", request.Identity, maxKeyFieldSize)); err == nil {
		_, err = archive.ParseIdentities(request.Identity)
	}
	if until := request.Until; until != nil && (!until.IsValid() || until.Seconds <= 0) {
		err = cmp.Or(err, errors.New("until is not a valid time after 1970"))
	}
	if request.RequestId == 0 {
		err = cmp.Or(err, errors.New("request_id is 0"))
	}
	restore := proto.CloneOf(request)
	restore.Url = url // JSON would replace the bytes of a path that are not UTF-8.
	sendCall(c, call{Restore: restore}, err, done)
}

func sendCall[Result any](c Client, sent call, validationErr error, done func(*Result, error)) {
	if validationErr != nil {
		done(nil, apierror.NewInvalidError("%v", validationErr))
		return
	}
	c.Metadata.CallBackupLeader(encodeJSON(sent), newReceiver(done))
}

func normalizeURL(text string) (string, error) {
	location, err := objectstore.ParseURL(text)
	return location.String(), cmp.Or(checkFieldSize("url", text, maxURLSize), err)
}

func checkFieldSize(name, value string, maxSize int) error {
	if len(value) > maxSize {
		return fmt.Errorf("%s has %d bytes; the maximum is %d", name, len(value), maxSize)
	}
	return nil
}
