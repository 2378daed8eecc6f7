package process

import (
	"container/list"
	"net"
	"sync"
)

// RecentConnections keeps the newest connections open. Refusing new ones instead would let
// stalled clients lock out the health checks. The zero value needs a Limit.
type RecentConnections struct {
	Limit    int
	mutex    sync.Mutex
	open     list.List
	elements map[net.Conn]*list.Element
}

// Add closes the oldest connection if more than Limit are open.
func (r *RecentConnections) Add(connection net.Conn) {
	r.mutex.Lock()
	if r.elements == nil {
		r.elements = map[net.Conn]*list.Element{}
	}
	r.elements[connection] = r.open.PushBack(connection)
	oldest, isOverLimit := r.open.Front().Value.(net.Conn), r.open.Len() > r.Limit
	r.mutex.Unlock()
	if isOverLimit {
		r.Remove(oldest)
		_ = oldest.Close() // It may have been closed meanwhile.
	}
}

// Remove forgets a connection that has been closed. It may be called repeatedly.
func (r *RecentConnections) Remove(connection net.Conn) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if element := r.elements[connection]; element != nil {
		r.open.Remove(element)
		delete(r.elements, connection)
	}
}
