package restore

import (
	"google.golang.org/protobuf/proto"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
)

// Backup implements AdminService.Backup. Fences have no versions, so a backup
// may hold some that were written after its snapshot; they are final all the same.
func (r *Restorer) Backup(request *jorvikv1.BackupRequest, done func(*jorvikv1.BackupResponse, error)) {
	token, rowNumber, err := decodeNumberedToken(request.PageToken)
	if err != nil {
		done(nil, err)
		return
	}
	request = proto.CloneOf(request)
	request.PageToken = token
	var a schema.Arena
	encodeRow := func(snapshotTS keyspace.Timestamp, row kv.Row) []byte {
		return a.Commit(AppendBackupRow(a.Buffer, snapshotTS, row))
	}
	r.Reader.ListEncodedRows(request, encodeRow, func(response *jorvikv1.BackupResponse, err error) {
		if err == nil {
			numberRows(request, response, rowNumber)
		}
		done(response, err)
	})
}
