package gateway

import (
	"container/list"
	"sync"
)

// overdraftQueue hands out the overdraft in order of arrival, to writers and readers in turn. A watch that
// returns it would otherwise take it again before a waiting request has polled.
type overdraftQueue struct {
	mutex            sync.Mutex
	writers, readers list.List
	// lastServed is the list whose reservation took the overdraft last.
	lastServed *list.List
}

func (q *overdraftQueue) getLists(class callerClass) (own, other *list.List) {
	if class == classWriter {
		return &q.writers, &q.readers
	}
	return &q.readers, &q.writers
}

// addWaiter queues r until remove is called.
func (q *overdraftQueue) addWaiter(r *reservation) (remove func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	own, _ := q.getLists(r.class)
	element := own.PushBack(r)
	return func() {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		own.Remove(element)
	}
}

// tryOverdraft is for a reservation in the queue. isNext reports that only the present holder is before it.
func (r *reservation) tryOverdraft() (isGranted, isNext bool) {
	pool, q := r.account.pool, &r.account.pool.overdraftQueue
	q.mutex.Lock()
	defer q.mutex.Unlock()
	own, other := q.getLists(r.class)
	if own.Front().Value != r || q.lastServed == own && other.Len() > 0 {
		return false, false
	}
	if isGranted = pool.overdraft.CompareAndSwap(nil, r); isGranted {
		q.lastServed = own
	}
	return isGranted, true
}

// returnOverdraft does nothing unless r holds it.
func (r *reservation) returnOverdraft() { r.account.pool.overdraft.CompareAndSwap(r, nil) }

// endRead leaves a watch only retainedCost and its encoded reply. A slow consumer would otherwise be evicted for memory
// that it no longer holds. If the read had the overdraft and the pool has no room for the two, they keep it.
func (c *callMemory) endRead(reply *reservation) {
	c.account.mutex.Lock()
	defer c.account.mutex.Unlock()
	pool, growth := c.account.pool, c.fixedCost+c.requestCost+c.retainedCost-c.size
	if pool.overdraft.Load() != &c.reservation || pool.usedBytes.Load() <= c.computeMaxUsedBytes(growth+reply.size) {
		c.addLocked(growth)
		c.returnOverdraft()
	} else if c.retainedCost == 0 && reply.size > 0 {
		pool.overdraft.Store(reply)
	}
}
