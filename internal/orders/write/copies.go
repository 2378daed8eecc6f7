package write

import (
	"errors"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/coverage"
	"github.com/jorvik-market/jorvik/internal/base/loop"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
	"github.com/jorvik-market/jorvik/internal/orders/apierror"
	"github.com/jorvik-market/jorvik/internal/orders/rules"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
)

// A gateway runs one transaction or one lookup for an order ID at a time. Other requests with that
// ID are copies: they wait, and share the next lookup. The table chooses only that path. Every
// answer comes from the primary (S7), and is decoded against the copy's own contents (S8).
const (
	copyBucketCount = 1 << 15
	// recentTagCount fills a bucket's cache line. The table remembers about 260,000 IDs.
	recentTagCount      = 8
	submittedClassCount = 8

	// copyTimeout outlasts a failover, and leaves a copy time for a transaction of its own
	// within the 20 s in which every order gets its result.
	copyTimeout        = 2 * time.Second
	copyExpiryInterval = 100 * time.Millisecond

	maxCopiesPerOrder = 1 << 14
	maxCopyCount      = 1 << 16
	// Lookups bypass admission, and may outlive their copies. Beyond this count a repeat is refused:
	// a transaction in its place would add to the overload (journal/storms.md).
	maxLookupCount = 1 << 15
)

var (
	pathCopyLookup    = coverage.NewPath("order_copy_lookup")
	pathCopySubmitted = coverage.NewPath("order_copy_submitted")
	pathCopyRefused   = coverage.NewPath("order_copy_refused")
)

// copyTable holds the order IDs in progress, and hashes of the recently finished ones.
type copyTable struct {
	buckets     *[copyBucketCount]copyBucket
	copyCount   atomic.Int64
	lookupCount atomic.Int64
}

func (t *copyTable) getBucket(hash uint64) *copyBucket { return &t.buckets[hash%copyBucketCount] }

// copyBucket is one cache line. Its mutex also guards the lists' elements.
type copyBucket struct {
	mutex sync.Mutex
	// submitted lists the placements that have a transaction.
	submitted  *placement
	groups     *copyGroup
	recentTags [recentTagCount]uint32
	// submittedCounts counts those of submitted by their hashes, so that a long list is seldom read. A count that
	// reaches its maximum stays there until the list is empty.
	submittedCounts [submittedClassCount]uint8
}

func getTag(hash uint64) uint32 { return uint32(hash>>32) | 1 }

func (b *copyBucket) addRecent(hash uint64) {
	copy(b.recentTags[1:], b.recentTags[:])
	b.recentTags[0] = getTag(hash)
}

func (b *copyBucket) isRecent(hash uint64) bool {
	return slices.Contains(b.recentTags[:], getTag(hash))
}

func (b *copyBucket) getSubmittedCount(p *placement) *uint8 {
	return &b.submittedCounts[p.hash/copyBucketCount%submittedClassCount]
}

func (b *copyBucket) addSubmitted(p *placement) {
	if count := b.getSubmittedCount(p); *count < math.MaxUint8 {
		*count++
	}
	if p.next, p.link, b.submitted = b.submitted, &b.submitted, p; p.next != nil {
		p.next.link = &p.next
	}
}

func (b *copyBucket) removeSubmitted(p *placement) {
	if *p.link = p.next; p.next != nil {
		p.next.link = p.link
	}
	if count := b.getSubmittedCount(p); b.submitted == nil {
		clear(b.submittedCounts[:])
	} else if *count < math.MaxUint8 {
		*count--
	}
	p.next, p.link = nil, nil
}

// hasSubmitted reports whether a placement with the order ID of p has a transaction.
func (b *copyBucket) hasSubmitted(p *placement) bool {
	if *b.getSubmittedCount(p) == 0 {
		return false
	}
	other := b.submitted
	for other != nil && (other.hash != p.hash || other.orderID != p.orderID) {
		other = other.next
	}
	return other != nil
}

func (b *copyBucket) findGroup(p *placement) *copyGroup {
	group := b.groups
	for group != nil && group.orderID != p.orderID {
		group = group.next
	}
	return group
}

func (b *copyBucket) removeGroup(group *copyGroup) {
	link := &b.groups
	for *link != group {
		link = &(*link).next
	}
	*link = group.next
}

// copyGroup holds the copies of one order ID. While it is in its bucket, exactly one
// transaction or lookup of that ID is in progress, whose result goes to handleResult.
type copyGroup struct {
	writer  *Writer
	bucket  *copyBucket
	next    *copyGroup
	orderID string
	copies  []waitingCopy // In order of arrival.
	// coveredCount copies arrived before the lookup in progress was sent. The order's state may
	// have changed between its evaluation and the arrival of the others.
	coveredCount int
	timer        loop.Timer // Nil once the group has left its bucket.
}

type waitingCopy struct {
	*placement
	deadline time.Duration
}

// registerPlacement reports whether the caller must submit p. If not, p is a copy and will be finished.
func (w *Writer) registerPlacement(p *placement) (mustSubmit bool) {
	table := &w.copies
	bucket := table.getBucket(p.hash)
	bucket.mutex.Lock()
	group := bucket.findGroup(p)
	isIdle := group == nil && !bucket.hasSubmitted(p)
	switch {
	case isIdle && !bucket.isRecent(p.hash):
		bucket.addSubmitted(p)
		bucket.mutex.Unlock()
		return true
	case isIdle && table.lookupCount.Load() >= maxLookupCount || table.copyCount.Load() >= maxCopyCount || group != nil && len(group.copies) >= maxCopiesPerOrder:
		bucket.mutex.Unlock()
		refuseCopies([]waitingCopy{{placement: p}})
		return false
	case group == nil:
		// The request's strings may share the memory of a whole message.
		group = &copyGroup{writer: w, bucket: bucket, next: bucket.groups, orderID: strings.Clone(p.orderID)}
		bucket.groups, group.timer = group, w.Loop.After(copyTimeout, group.expireCopies)
	}
	table.copyCount.Add(1)
	group.copies = append(group.copies, waitingCopy{p, w.Runtime.Now() + copyTimeout})
	if isIdle {
		group.coveredCount = 1
	}
	bucket.mutex.Unlock()
	if isIdle {
		group.sendLookup()
	}
	return false
}

// unregisterPlacement passes the result of the transaction of p on to its copies.
func (w *Writer) unregisterPlacement(p *placement, result txn.Result) {
	bucket := w.copies.getBucket(p.hash)
	bucket.mutex.Lock()
	bucket.removeSubmitted(p)
	if !isRefusal(result) { // A lookup would only delay the retry of a refused order.
		bucket.addRecent(p.hash)
	}
	group := bucket.findGroup(p)
	bucket.mutex.Unlock()
	if group != nil {
		group.handleResult(result)
	}
}

func isRefusal(result txn.Result) bool {
	return result.Err != nil && errors.Is(result.Err, txn.ErrOverloaded)
}

func (g *copyGroup) sendLookup() {
	pathCopyLookup.Record()
	lookupCount := &g.writer.copies.lookupCount
	lookupCount.Add(1)
	g.writer.Coordinator.Inspect(schema.AppendKey(nil, schema.TableOrder, g.orderID), func(result txn.Result) {
		lookupCount.Add(-1)
		if result.Status != kv.StatusNotFound || !g.submitFirstCopy() {
			g.handleResult(result)
		}
	})
}

// submitFirstCopy gives the oldest copy a transaction, for which the others wait. It returns false if
// no copy that the lookup covered is left.
func (g *copyGroup) submitFirstCopy() bool {
	g.bucket.mutex.Lock()
	if g.coveredCount == 0 {
		g.bucket.mutex.Unlock()
		return false
	}
	first := g.takeCopies(1)[0].placement
	g.coveredCount = 0
	g.bucket.addSubmitted(first)
	g.bucket.mutex.Unlock()
	pathCopySubmitted.Record()
	first.submit()
	return true
}

// handleResult finishes the copies for which result is valid, and sends a lookup for the others.
func (g *copyGroup) handleResult(result txn.Result) {
	g.bucket.mutex.Lock()
	count := g.coveredCount
	// A fence is permanent, and a copy has changed nothing, so these hold whenever it arrived.
	if result.Status == kv.StatusFenced || isRefusal(result) {
		count = len(g.copies)
	}
	finished := g.takeCopies(count)
	g.coveredCount = len(g.copies)
	needsLookup := g.coveredCount > 0
	if !needsLookup {
		g.bucket.removeGroup(g)
		g.timer.Stop()
		g.timer = nil
	}
	g.bucket.mutex.Unlock()
	if needsLookup {
		g.sendLookup()
	}
	if len(finished) == 0 {
		return
	}
	decided := rules.DecodeDecision(g.orderID, result)
	for _, waiting := range finished {
		waiting.answer(&decided)
	}
}

// expireCopies refuses the copies whose deadline has passed.
func (g *copyGroup) expireCopies() {
	now := g.writer.Runtime.Now()
	g.bucket.mutex.Lock()
	count := 0
	for count < len(g.copies) && g.copies[count].deadline <= now {
		count++
	}
	expired := g.takeCopies(count)
	if g.timer != nil {
		g.timer = g.writer.Loop.After(copyExpiryInterval, g.expireCopies)
	}
	g.bucket.mutex.Unlock()
	refuseCopies(expired)
}

// takeCopies removes the oldest copies. The caller holds the bucket's mutex.
func (g *copyGroup) takeCopies(count int) []waitingCopy {
	taken := slices.Clone(g.copies[:count])
	g.copies = slices.Delete(g.copies, 0, count)
	g.coveredCount = max(g.coveredCount-count, 0)
	g.writer.copies.copyCount.Add(-int64(count))
	return taken
}

func refuseCopies(copies []waitingCopy) {
	for _, waiting := range copies {
		pathCopyRefused.Record()
		waiting.answer(&rules.Decision{Err: apierror.ErrOverloaded})
	}
}
