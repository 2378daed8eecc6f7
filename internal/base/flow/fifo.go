package flow

// fifo is a ring buffer. A slice that is cut at the front would be copied again and again.
type fifo[T any] struct {
	// slots has a length of zero or a power of two.
	slots        []T
	start, count int
}

func (f *fifo[T]) push(element T) {
	if f.count == len(f.slots) {
		slots := make([]T, max(2*f.count, 8))
		copy(slots[copy(slots, f.slots[f.start:]):], f.slots[:f.start])
		f.slots, f.start = slots, 0
	}
	f.slots[(f.start+f.count)&(len(f.slots)-1)] = element
	f.count++
}

func (f *fifo[T]) getFirst() T { return f.slots[f.start] }

func (f *fifo[T]) get(index int) T { return f.slots[(f.start+index)&(len(f.slots)-1)] }

func (f *fifo[T]) removeFirst() (first T) {
	first, f.slots[f.start] = f.slots[f.start], first
	f.start, f.count = (f.start+1)&(len(f.slots)-1), f.count-1
	return first
}
