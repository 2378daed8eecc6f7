package gateway

import (
	"time"

	"github.com/jorvik-market/jorvik/internal/network/security"
)

// callerClass decides how much of a gateway a call may use. A lower class may use more.
type callerClass int32

const (
	// classWriter may place orders. Without tokens, every caller does.
	classWriter callerClass = iota
	// classReader leaves 1/writerShare of each limit to the writers.
	classReader
	// classPublic is for what anyone can send: health checks, scrapes, and calls without a valid token.
	classPublic
	classCount
)

const writerShare = 4

// tokenCheckInterval is how often an idle stream checks whether its token has been revoked.
const tokenCheckInterval = time.Second

func classifyRole(role security.Role) callerClass {
	switch {
	case role >= security.RoleOrder:
		return classWriter
	case role >= security.RoleStock:
		return classReader
	default:
		return classPublic
	}
}

// scaleLimit returns the count of connections, streams or calls, of all classes, up to which c is admitted.
func (c callerClass) scaleLimit(limit int64) int64 {
	if c == classWriter {
		return limit
	}
	return limit - limit/writerShare
}
