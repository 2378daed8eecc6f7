package raftlog

import (
	"bytes"
	"sort"
	"time"
)

// replayCacheLifetime is how long after Open the groups may still be applying their entries.
const replayCacheLifetime = time.Minute

// replayCache holds the newest frame payloads that recovery has read. The groups'
// entries are interleaved, so without it every group would read the same blocks
// from the disk again. Log.mutex guards it after Open.
type replayCache struct {
	payloads []cachedPayload // sorted by start
	size     int64
}

type cachedPayload struct {
	start position
	data  []byte // immutable
}

// add copies payload, and drops the oldest ones until the cache fits maxSize.
func (c *replayCache) add(start position, payload []byte, maxSize int64) {
	c.payloads = append(c.payloads, cachedPayload{start: start, data: bytes.Clone(payload)})
	for c.size += int64(len(payload)); c.size > maxSize; c.payloads = c.payloads[1:] {
		c.size -= int64(len(c.payloads[0].data))
		c.payloads[0] = cachedPayload{}
	}
}

// find returns the data of entry, which the caller must not modify.
func (c *replayCache) find(entry indexEntry) (data []byte, isFound bool) {
	count := sort.Search(len(c.payloads), func(i int) bool { return c.payloads[i].start > entry.position })
	if count == 0 {
		return nil, false
	}
	payload := c.payloads[count-1]
	start := int(entry.position - payload.start)
	if end := start + int(entry.size); end <= len(payload.data) {
		return payload.data[start:end], true
	}
	return nil, false
}

func (l *Log) releaseReplayCache() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.replayCache = replayCache{}
}
