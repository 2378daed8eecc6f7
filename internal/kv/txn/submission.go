package txn

import (
	"cmp"
	"iter"
)

const (
	// submitChunkSize spreads a large submission over the workers.
	submitChunkSize = 1024
	// maxChunkKeyCount bounds how long one caller's large carts delay another's orders.
	maxChunkKeyCount = 8 * submitChunkSize
	// maxArenaSize is the largest allocation for the bodies of several transactions. It stays in the CPU cache while it fills.
	maxArenaSize = 32 << 10
)

// Submitter runs transactions.
type Submitter interface {
	// Submit runs each transaction and reports to its Handler. They must have the same Caller.
	// It keeps no slice of transactions.
	Submit(transactions []Transaction)
}

// slab allocates transactions and their bodies side by side, so that a group of them is read sequentially.
type slab struct {
	// transactions holds the encoded ones, and has capacity for further ones.
	transactions []transaction
	arena        []byte
}

// add encodes request. s.transactions must have free capacity.
func (s *slab) add(request *Transaction) *transaction {
	if size := measureBodies(request.Mutations); size > cap(s.arena)-len(s.arena) {
		s.arena = make([]byte, 0, max(size, min(size*(cap(s.transactions)-len(s.transactions)), maxArenaSize)))
	}
	s.transactions = s.transactions[:len(s.transactions)+1]
	added := &s.transactions[len(s.transactions)-1]
	s.arena = added.initialize(s.arena, request)
	return added
}

func (s *slab) isFull() bool { return len(s.transactions) == cap(s.transactions) }

// Submit implements Submitter.
func (c *Coordinator) Submit(transactions []Transaction) {
	c.SubmitSequence(len(transactions), func(yield func(*Transaction) bool) {
		for i := range transactions {
			yield(&transactions[i])
		}
	})
}

// SubmitSequence is Submit for at most maxCount transactions, and consumes all of them. Each is encoded
// before the next is requested, so they may all be built in the same memory.
func (c *Coordinator) SubmitSequence(maxCount int, transactions iter.Seq[*Transaction]) {
	var chunk slab
	keyCount := 0
	enqueueChunk := func() {
		c.chooseWorkerWithRoom().enqueue(chunk.transactions, keyCount)
		chunk.transactions, keyCount = chunk.transactions[len(chunk.transactions):], 0
	}
	for request := range transactions {
		if chunk.isFull() {
			chunk.transactions = make([]transaction, 0, min(maxCount, submitChunkSize))
			maxCount -= cap(chunk.transactions)
		}
		chunk.add(request)
		if keyCount += len(request.Mutations); chunk.isFull() || keyCount >= maxChunkKeyCount {
			enqueueChunk()
		}
	}
	if keyCount > 0 {
		enqueueChunk()
	}
}

func (c *Coordinator) chooseWorkerWithRoom() *worker {
	w := c.chooseWorker()
	if w.hasCapacity() {
		return w
	}
	return cmp.Or(c.findWorkerWithRoom(), w)
}
