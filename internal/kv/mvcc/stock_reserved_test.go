package mvcc

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
)

// stockModel is one counter's committed value and locks, beside an Evaluator that gets the same commands.
type stockModel struct {
	*harness
	random *rand.Rand
	clock  ts
	value  int64
	locks  []kv.Lock
	// reserving has the lock that reserves units for each order, and decided the orders that may have no such lock.
	reserving map[string]kv.Lock
	decided   map[string]bool
}

// TestStockAnswersMatchModel requires each answer to be true of the model, and the reserving locks of a selling counter to delay no order.
func TestStockAnswersMatchModel(t *testing.T) {
	statusCounts := map[kv.Status]int{}
	for seed := range uint64(200) {
		m := stockModel{harness: newHarness(t), random: rand.New(rand.NewPCG(seed, 0)), clock: 10, value: 20}
		m.reserving, m.decided = map[string]kv.Lock{}, map[string]bool{}
		m.evaluate(createCounter(1, m.value))
		m.evaluate(commit(1, 2))
		for range 500 {
			switch choice := m.random.IntN(200); {
			case choice == 0:
				m.changeLeader()
				clear(m.reserving)
				clear(m.decided)
			case choice < 5:
				m.endReservation(m.drawPrimary())
			case choice < 110:
				statusCounts[m.sendDecrement()]++
			case choice < 135:
				m.sendIncrement()
			case len(m.locks) > 0:
				m.settleLock(m.random.IntN(len(m.locks)))
			}
			m.apply()
		}
	}
	for _, status := range []kv.Status{ok, kv.StatusOutOfBounds, kv.StatusReserved, kv.StatusDeferred, kv.StatusBlocked, MustWait} {
		require.Greater(t, statusCounts[status], 500, "answers with status %d", status)
	}
}

func (m *stockModel) sendIncrement() {
	m.clock += 2
	command := increment(m.clock, 1+m.random.Int64N(3))
	require.Equal(m.t, ok, m.evaluate(command).Status)
	m.locks = append(m.locks, command.Lock)
}

func (m *stockModel) sendDecrement() kv.Status {
	m.clock += 2
	quantity := 1 + m.random.Int64N(3)
	command := decrement(m.clock, quantity)
	command.Op = []kv.Op{kv.OpCheck, kv.OpPrewrite, kv.OpPrewriteFirst}[m.random.IntN(3)]
	command.Primary, command.Priority = m.drawPrimary(), m.clock-ts(m.random.IntN(10))
	command.MayExhaust, command.MayBeRepeat = m.random.IntN(10) > 0, m.random.IntN(4) == 0
	var decrements, competing, increments int64
	for _, lock := range m.locks {
		decrements, increments = decrements-min(lock.Delta, 0), increments+max(lock.Delta, 0)
	}
	for primary, lock := range m.reserving {
		if primary != string(command.Primary) {
			competing -= lock.Delta
		}
	}
	isSelling := m.evaluator.isSelling(&Row{key: ruleKey, hash: hashKey(ruleKey)}, command.StartTS, 0)
	factor := int64(scarcityFactor)
	if row := m.evaluator.rows.find(ruleKey, hashKey(ruleKey)); row != nil && row.reservingLocks != nil {
		factor = resaleScarcityFactor
	}
	isScarce := command.MayExhaust && m.value < (factor+1)*(decrements+quantity) && (isSelling || m.countSharedLocks() >= 8)
	expected := []kv.Status{kv.StatusBlocked, MustWait}
	switch {
	case m.value-decrements >= quantity && isScarce && command.MayBeRepeat && command.Op == kv.OpPrewrite:
		expected = []kv.Status{kv.StatusDeferred}
	case m.value-decrements >= quantity:
		expected = []kv.Status{ok}
	case m.value+increments < quantity:
		expected = []kv.Status{kv.StatusOutOfBounds}
	case command.MayExhaust && isSelling && m.value-competing < quantity:
		expected = []kv.Status{kv.StatusReserved}
	}
	actual := m.evaluate(command).Status
	require.Contains(m.t, expected, actual, "%+v with value %d and locks %+v", command, m.value, m.locks)
	if actual == ok && command.Op != kv.OpCheck {
		if m.locks = append(m.locks, command.Lock); isScarce && !command.MayBeRepeat && !m.decided[string(command.Primary)] {
			m.reserving[string(command.Primary)] = command.Lock
		}
	}
	return actual
}

// drawPrimary returns one of a few orders, which later ones replace. They are too few to fill the standby orders.
func (m *stockModel) drawPrimary() []byte {
	return makeKey(fmt.Sprint("order ", int(m.clock)/32+m.random.IntN(4)))
}

func (m *stockModel) countSharedLocks() int32 {
	row := m.evaluator.Pin(ruleKey)
	defer m.evaluator.Unpin(row)
	return row.sharedCount
}

func (m *stockModel) endReservation(primary []byte) {
	require.Equal(m.t, ok, m.evaluate(newEndReservation(primary)).Status)
	m.decided[string(primary)] = true
	delete(m.reserving, string(primary))
}

func newEndReservation(primary []byte) kv.Command {
	return kv.Command{Op: kv.OpEndReservation, Lock: kv.Lock{Mutation: kv.Mutation{Key: ruleKey, Value: primary}}}
}

func (m *stockModel) settleLock(index int) {
	lock := m.locks[index]
	m.locks = slices.Delete(m.locks, index, index+1)
	if m.random.IntN(4) == 0 {
		if m.evaluate(rollback(lock.StartTS)); m.reserving[string(lock.Primary)].StartTS == lock.StartTS {
			delete(m.reserving, string(lock.Primary))
		}
		return
	}
	if row := m.evaluator.rows.find(ruleKey, hashKey(ruleKey)); lock.IsStockDecrement() && (row.reservingLocks != nil || row.standby != nil) {
		m.decided[string(lock.Primary)] = true
		delete(m.reserving, string(lock.Primary))
	}
	m.evaluate(commit(lock.StartTS, m.clock+1))
	m.value += lock.Delta
}

// newSellingCounter returns a counter that has sold eight units, and has stock left.
func newSellingCounter(t *testing.T, stock int64) (h *harness, clock *keyspace.Timestamp) {
	h, clock = newHarness(t), new(keyspace.Timestamp(2))
	h.evaluate(createCounter(1, stock+8))
	h.evaluate(commit(1, 2))
	for range 8 {
		require.Equal(t, ok, h.sendPlacement(clock))
		h.evaluate(commit(*clock, *clock+1))
	}
	return h, clock
}

func TestTwoSendsOfOneOrderReserveItsUnitsOnce(t *testing.T) {
	for _, steps := range []string{"send send", "send send commit", "send commit send"} {
		t.Run(steps, func(t *testing.T) {
			h, clock := newSellingCounter(t, 2)
			firstTS := *clock + 2
			for step := range strings.FieldsSeq(steps) {
				if step == "send" {
					require.Equal(t, ok, h.sendPlacementOf(clock, makeKey("repeated")))
				} else {
					h.evaluate(commit(firstTS, *clock+1))
				}
			}
			require.Equal(t, MustWait, h.sendPlacement(clock))
		})
	}
}

func TestOrdersFailOnceEnoughOthersWaitForALockThatReservesNothing(t *testing.T) {
	h, clock := newSellingCounter(t, 1)
	require.Equal(t, ok, h.sendPlacementOf(clock, makeKey("rejected")))
	require.Equal(t, kv.StatusReserved, h.sendPlacement(clock))
	h.evaluate(newEndReservation(makeKey("rejected")))
	for range 100 {
		require.Equal(t, MustWait, h.sendPlacementOf(clock, makeKey("first")))
	}
	for range spareStandbyCount {
		require.Equal(t, MustWait, h.sendPlacement(clock))
	}
	require.Equal(t, kv.StatusReserved, h.sendPlacement(clock))
	require.Equal(t, MustWait, h.sendPlacementOf(clock, makeKey("first")))
}

func TestStandbyOrdersCountOnlyWhileTheyCanTakeAUnit(t *testing.T) {
	const orderCount = 3 * spareStandbyCount
	for name, leave := range map[string]func(*harness, *keyspace.Timestamp, []byte){
		"rejected": func(h *harness, clock *keyspace.Timestamp, primary []byte) {
			require.Equal(h.t, MustWait, h.sendPlacementOf(clock, primary))
			h.evaluate(newEndReservation(primary))
			require.Equal(h.t, MustWait, h.sendPlacementOf(clock, primary), "a second send")
		},
		"possible repeat": func(h *harness, clock *keyspace.Timestamp, primary []byte) {
			*clock += 2
			command := decrement(*clock, 1)
			command.Op, command.Primary, command.MayExhaust, command.MayBeRepeat = kv.OpPrewriteFirst, primary, true, true
			require.Equal(h.t, MustWait, h.evaluate(command).Status)
		},
		"granted": func(h *harness, clock *keyspace.Timestamp, primary []byte) {
			require.Equal(h.t, MustWait, h.sendPlacementOf(clock, primary))
			*clock += 2
			h.evaluate(increment(*clock, 1))
			h.evaluate(commit(*clock, *clock+1))
			require.Equal(h.t, ok, h.sendPlacementOf(clock, primary))
			require.Equal(h.t, MustWait, h.sendPlacementOf(clock, primary), "a second send")
		},
	} {
		t.Run(name, func(t *testing.T) {
			h, clock := newSellingCounter(t, 1)
			require.Equal(t, ok, h.sendPlacementOf(clock, makeKey("orphan")))
			h.evaluate(newEndReservation(makeKey("orphan")))
			for index := range orderCount {
				leave(h, clock, makeKey(fmt.Sprint("standby ", index)))
			}
			require.Equal(t, MustWait, h.sendPlacement(clock))
		})
	}
}

func TestCounterIsSellingWhileItsLocksMostlyCommit(t *testing.T) {
	sales, lock := recentSales{}, &Lock{row: &Row{}}
	lock.isStockDecrement = true
	for range 8 {
		require.False(t, sales.isSelling(lock.row))
		sales.addCommit(lock, 0)
	}
	require.True(t, sales.isSelling(lock.row))
	for range 1000 {
		sales.addCommit(lock, 0)
	}
	for range 33 {
		require.True(t, sales.isSelling(lock.row))
		sales.addRollback(lock)
	}
	require.False(t, sales.isSelling(lock.row))
}

func TestNewLeaderCountsTheRecentSalesOfEarlierLeaders(t *testing.T) {
	for name, testCase := range map[string]struct {
		saleCount int64
		idleTime  time.Duration
		expected  kv.Status
	}{
		"eight recent sales": {8, inheritedSalesAge / 2, kv.StatusReserved},
		"seven recent sales": {7, inheritedSalesAge / 2, MustWait},
		"eight old sales":    {8, 2 * inheritedSalesAge, MustWait},
	} {
		t.Run(name, func(t *testing.T) {
			h, clock := newHarness(t), keyspace.NewTimestamp(time.Unix(1000, 0))
			h.evaluate(createCounter(1, testCase.saleCount+1))
			h.evaluate(commit(1, 2))
			for range testCase.saleCount {
				require.Equal(t, ok, h.sendPlacement(&clock))
				h.evaluate(commit(clock, clock+1))
			}
			h.apply()
			h.changeLeader()
			clock = keyspace.NewTimestamp(clock.Time().Add(testCase.idleTime))
			require.Equal(t, ok, h.sendPlacement(&clock), "the last unit")
			require.Equal(t, testCase.expected, h.sendPlacement(&clock))
			require.Equal(t, testCase.expected, h.sendPlacement(&clock), "the sales count once")
		})
	}
}

func TestSoldOutItemIsStillSellingWhenItsHoldsExpire(t *testing.T) {
	const stock = 8
	h, clock := newHarness(t), keyspace.Timestamp(2)
	h.evaluate(createCounter(1, stock))
	h.evaluate(commit(1, 2))
	for range stock {
		require.Equal(t, ok, h.sendPlacement(&clock))
		h.evaluate(commit(clock, clock+1))
	}
	h.now += time.Hour
	require.Equal(t, kv.StatusOutOfBounds, h.sendPlacement(&clock))
	clock += 2
	increment := decrement(clock, -1)
	increment.Bound = stock
	require.Equal(t, ok, h.evaluate(increment).Status)
	require.Equal(t, kv.StatusReserved, h.sendPlacement(&clock))
}

// sendPlacement advances clock, and prewrites a placement's decrement of one unit with that start_ts.
func (h *harness) sendPlacement(clock *keyspace.Timestamp) kv.Status {
	return h.sendPlacementOf(clock, makeKey(fmt.Sprint("order ", *clock)))
}

func (h *harness) sendPlacementOf(clock *keyspace.Timestamp, primary []byte) kv.Status {
	*clock += 2
	command := decrement(*clock, 1)
	command.Op, command.Primary, command.MayExhaust = kv.OpPrewriteFirst, primary, true
	return h.evaluate(command).Status
}
