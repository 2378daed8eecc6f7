package budget

import (
	"time"

	"github.com/jorvik-market/jorvik/internal/network/security"
)

// Class decides how much of a gateway a call may use. A lower class may use more.
type Class int32

const (
	// ClassWriter may place orders. Without tokens, every caller does.
	ClassWriter Class = iota
	// ClassReader leaves 1/writerShare of each limit to the writers.
	ClassReader
	// ClassPublic is for what anyone can send: health checks, scrapes, and calls without a valid token.
	ClassPublic
	classCount
)

const writerShare = 4

// TokenCheckInterval is how often an idle stream checks whether its token has been revoked.
const TokenCheckInterval = time.Second

func classifyRole(role security.Role) Class {
	switch {
	case role >= security.RoleOrder:
		return ClassWriter
	case role >= security.RoleStock:
		return ClassReader
	default:
		return ClassPublic
	}
}

// scaleLimit returns the count of connections, streams or calls, of all classes, up to which c is admitted.
func (c Class) scaleLimit(limit int64) int64 {
	if c == ClassWriter {
		return limit
	}
	return limit - limit/writerShare
}
