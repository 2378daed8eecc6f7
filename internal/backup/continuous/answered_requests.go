package continuous

import (
	"slices"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

// maxAnsweredRequestCount is far more starts and stops than can pass a delayed send.
const maxAnsweredRequestCount = 100

// isAnswered reports whether another send of request has succeeded. A delayed stop must not end a later
// backup, nor a delayed start undo a later stop.
func (c *coordinator) isAnswered(request call) bool {
	return slices.Contains(c.record.AnsweredRequestIDs, request.RequestID)
}

// recordAnswer returns done, made to replicate the ID of request before it reports a success.
func (c *coordinator) recordAnswer(request call, done statusCallback) statusCallback {
	return func(backup *jorvikv1.ContinuousBackup, err error) {
		if err != nil || request.RequestID == 0 {
			done(backup, err)
			return
		}
		requestIDs := append(c.record.AnsweredRequestIDs, request.RequestID)
		c.record.AnsweredRequestIDs = requestIDs[max(len(requestIDs)-maxAnsweredRequestCount, 0):]
		c.saveRecord(c.scope, func() { done(backup, nil) })
	}
}
