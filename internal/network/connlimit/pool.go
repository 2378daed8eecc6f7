// Package connlimit bounds the memory of connections whose peers have not authenticated yet.
package connlimit

import (
	"container/list"
	"math"
	"net"
	"net/netip"
	"sync"
	"time"
)

const (
	// maxUsualCost is above the cost of a connection with one handshake and one request.
	maxUsualCost = 256 << 10
	// A group with more than 1/dominantShare of the pool's cost is evicted from first, whatever its age.
	dominantShare = 4
	// maxCandidateCount bounds the groups that one eviction compares.
	maxCandidateCount = 256
)

// Pool closes connections while their costs exceed its capacity. Refusing new ones instead would let
// stalled peers lock out those that can authenticate. It closes the oldest connection of a group (selectGroup),
// so a flood displaces its own connections, from however many sources it comes.
// The zero value needs GetCapacity. It is safe for concurrent use.
type Pool struct {
	// GetCapacity returns bytes. Call Trim if its result may have fallen.
	GetCapacity func() int64

	mutex  sync.Mutex
	cost   int64
	groups map[groupKey]*group
	// costliest is nil or in groups. A costlier group replaces it when that one is charged or compared.
	costliest *group
}

type groupKey struct {
	source   netip.Prefix
	isCostly bool
}

type group struct {
	cost    int64
	entries list.List
}

// Entry is one connection of a Pool.
type Entry struct {
	pool  *Pool
	evict func()
	key   groupKey
	cost  int64
	// insertedAt is when the entry joined its group.
	insertedAt time.Time
	// element is nil once the entry has left the pool.
	element *list.Element
}

// Add charges cost for a connection from peer. The pool calls evict at most once, to close it.
func (p *Pool) Add(peer net.Addr, cost int64, evict func()) *Entry {
	entry := &Entry{pool: p, evict: evict, key: groupKey{getSource(peer), cost > maxUsualCost}, cost: cost}
	p.mutex.Lock()
	p.insertEntry(entry)
	p.mutex.Unlock()
	p.Trim()
	return entry
}

// getSource returns an IPv4 address, or the prefix that one IPv6 host may own.
func getSource(peer net.Addr) netip.Prefix {
	const ipv6HostPrefixLength = 64
	tcpAddress, _ := peer.(*net.TCPAddr)
	address := tcpAddress.AddrPort().Addr().Unmap()
	return netip.PrefixFrom(address, min(address.BitLen(), ipv6HostPrefixLength)).Masked()
}

// Charge adds growth, which may be negative, to the cost. It does nothing once the entry has left the pool.
func (e *Entry) Charge(growth int64) {
	p := e.pool
	p.mutex.Lock()
	switch isCostly := e.cost+growth > maxUsualCost; {
	case e.element == nil:
	case isCostly == e.key.isCostly:
		e.cost += growth
		p.groups[e.key].cost += growth
		p.cost += growth
		p.updateCostliest(p.groups[e.key])
	default:
		p.removeEntry(e)
		e.cost, e.key.isCostly = e.cost+growth, isCostly
		p.insertEntry(e)
	}
	p.mutex.Unlock()
	p.Trim()
}

// Remove is for a connection that has authenticated or ended. It returns false if the entry had left the pool already.
func (e *Entry) Remove() bool {
	e.pool.mutex.Lock()
	defer e.pool.mutex.Unlock()
	if e.element == nil {
		return false
	}
	e.pool.removeEntry(e)
	return true
}

// Trim evicts connections until the rest are within the capacity.
func (p *Pool) Trim() {
	for entry := p.takeExcessEntry(); entry != nil; entry = p.takeExcessEntry() {
		entry.evict()
	}
}

func (p *Pool) takeExcessEntry() *Entry {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.groups) == 0 || p.cost <= p.GetCapacity() {
		return nil
	}
	oldest := p.selectGroup().getOldestEntry()
	p.removeEntry(oldest)
	return oldest
}

// selectGroup returns a dominant group, or else the one with the highest score in a random sample.
func (p *Pool) selectGroup() (selected *group) {
	now, maxScore, candidateCount := time.Now(), 0.0, 0
	for _, candidate := range p.groups {
		p.updateCostliest(candidate)
		if score := candidate.computeScore(now); selected == nil || score > maxScore {
			selected, maxScore = candidate, score
		}
		if candidateCount++; candidateCount == maxCandidateCount {
			break
		}
	}
	if p.costliest.cost > p.cost/dominantShare {
		return p.costliest
	}
	return selected
}

func (p *Pool) updateCostliest(g *group) {
	if p.costliest == nil || g.cost > p.costliest.cost {
		p.costliest = g
	}
}

// computeScore multiplies age, mean cost and the square root of the connection count. By cost alone, a peer
// that sends its handshake would lose to every silent one. The root spares a balancer's concurrent handshakes.
func (g *group) computeScore(now time.Time) float64 {
	return now.Sub(g.getOldestEntry().insertedAt).Seconds() * float64(g.cost) / math.Sqrt(float64(g.entries.Len()))
}

func (g *group) getOldestEntry() *Entry { return g.entries.Front().Value.(*Entry) }

func (p *Pool) insertEntry(e *Entry) {
	if p.groups == nil {
		p.groups = map[groupKey]*group{}
	}
	if p.groups[e.key] == nil {
		p.groups[e.key] = new(group)
	}
	g := p.groups[e.key]
	e.element, e.insertedAt = g.entries.PushBack(e), time.Now()
	g.cost += e.cost
	p.cost += e.cost
	p.updateCostliest(g)
}

func (p *Pool) removeEntry(e *Entry) {
	g := p.groups[e.key]
	g.entries.Remove(e.element)
	e.element = nil
	g.cost -= e.cost
	p.cost -= e.cost
	if g.entries.Len() == 0 {
		delete(p.groups, e.key)
		if p.costliest == g {
			p.costliest = nil
		}
	}
}
