package kv

// MutationKind is what a transaction does to one key. A key is always a value
// or always a counter. A transaction's primary is a value.
type MutationKind uint8

const (
	// Insert writes Value if the key has neither a version nor a fence.
	Insert MutationKind = iota + 1
	// InsertDependent writes Value to a key that only transactions with the same primary
	// write. The primary's condition covers it, so the shard reads nothing.
	InsertDependent
	// CompareAndPut writes Value if the latest version equals Expected. It fails with StatusClosed on ClosedValue.
	CompareAndPut
	// Put writes Value if no version committed after the transaction's start_ts.
	Put
	// CreateCounter creates a counter with the value Delta if there is none.
	CreateCounter
	// Add adds Delta to an existing counter, within Bound. A decrement needs the counter's Gate to be open.
	// A Value is written to the dependent key (AppendDependentKey).
	Add
	// AddOrCreate is Add on a counter that counts as 0 while it is absent. It ignores the Gate.
	AddOrCreate
	// SetGate replaces an existing counter's Gate with the encoded one in Value, if Expected is empty or
	// is the encoding of the current Gate.
	SetGate
	// AddUnbounded adds Delta to an existing counter, whatever its value and its Gate. Its lock is exclusive,
	// so no Add that was granted within its Bound can commit after it (S41).
	AddUnbounded
)

// ClosedValue is the value of a key that no CompareAndPut changes any more.
const ClosedValue = "\x00"

// IsCounter reports whether the kind applies to counters.
func (k MutationKind) IsCounter() bool { return k >= CreateCounter }

// IsEscrow reports whether the kind takes a shared escrow lock.
func (k MutationKind) IsEscrow() bool { return k == Add || k == AddOrCreate }

// IsExclusiveChange reports whether the kind changes an existing counter under its only lock.
func (k MutationKind) IsExclusiveChange() bool { return k >= SetGate }

func (k MutationKind) hasExpected() bool { return k == CompareAndPut || k == SetGate }

// Mutation is one key's part of a transaction.
type Mutation struct {
	Kind MutationKind
	// MayExhaust marks a counter that stays at its bound for many transactions.
	// After its condition fails, the coordinator asks for it before the other
	// secondaries, which a rejected transaction then never locks.
	MayExhaust bool
	// IsAwaited delays a classic transaction's result until this secondary's lock has settled (S34).
	IsAwaited bool
	// IsOptional lets a classic transaction commit without this secondary counter if that is absent, or lacks the
	// units of a decrement. Only the coordinator uses it, so it is not encoded.
	IsOptional bool
	// ObeysGate makes an Add of 0 need an open Gate, as a decrement does.
	ObeysGate bool
	Delta     int64
	// Bound is the inclusive lower bound if Delta < 0, else the upper bound.
	Bound    int64
	Value    []byte
	Key      []byte
	Expected []byte
}

// IsIncrement reports a restock or a refund, which a counter's waiters need.
func (m *Mutation) IsIncrement() bool { return m.Kind == Add && m.Delta > 0 }

// IsStockDecrement reports a placement's decrement of stock, which may fail with StatusReserved.
func (m *Mutation) IsStockDecrement() bool { return m.MayExhaust && m.Kind == Add && m.Delta < 0 }
