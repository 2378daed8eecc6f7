package budget

import (
	"container/list"
	"sync"
)

// oversizedGrantQueue hands out the oversized grant in order of arrival, to writers and readers in turn. A watch that
// returns it would otherwise take it again before a waiting request has polled.
type oversizedGrantQueue struct {
	mutex            sync.Mutex
	writers, readers list.List
	// lastServed is the list whose reservation took the oversized grant last.
	lastServed *list.List
}

func (q *oversizedGrantQueue) getLists(class Class) (own, other *list.List) {
	if class == ClassWriter {
		return &q.writers, &q.readers
	}
	return &q.readers, &q.writers
}

// addWaiter queues r until remove is called.
func (q *oversizedGrantQueue) addWaiter(r *Reservation) (remove func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	own, _ := q.getLists(r.Class)
	element := own.PushBack(r)
	return func() {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		own.Remove(element)
	}
}

// tryOversizedGrant is for a reservation in the queue. isNext reports that only the present holder is before it.
func (r *Reservation) tryOversizedGrant() (isGranted, isNext bool) {
	pool, q := r.Budget.pool, &r.Budget.pool.oversizedGrantQueue
	q.mutex.Lock()
	defer q.mutex.Unlock()
	own, other := q.getLists(r.Class)
	if own.Front().Value != r || q.lastServed == own && other.Len() > 0 {
		return false, false
	}
	if isGranted = pool.oversizedGrant.CompareAndSwap(nil, r); isGranted {
		q.lastServed = own
	}
	return isGranted, true
}

// returnOversizedGrant does nothing unless r holds it.
func (r *Reservation) returnOversizedGrant() { r.Budget.pool.oversizedGrant.CompareAndSwap(r, nil) }

// EndRead leaves a watch only RetainedCost and its encoded reply. A slow consumer would otherwise be evicted for memory
// that it no longer holds. If the read had the oversized grant and the pool cannot hold the two, they keep it.
func (c *Call) EndRead(reply *Reservation) {
	c.Budget.mutex.Lock()
	defer c.Budget.mutex.Unlock()
	pool, growth := c.Budget.pool, c.FixedCost+c.requestCost+c.RetainedCost-c.size
	if pool.oversizedGrant.Load() != &c.Reservation || pool.usedBytes.Load() <= c.computeMaxUsedBytes(growth+reply.size) {
		c.addLocked(growth)
		c.returnOversizedGrant()
	} else if c.RetainedCost == 0 && reply.size > 0 {
		pool.oversizedGrant.Store(reply)
	}
}
