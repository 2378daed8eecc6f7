package txn

import "github.com/jorvik-market/jorvik/internal/base/prefetch"

// maxQueuedResults keeps the results, and what their handlers have prefetched, in the CPU cache.
const maxQueuedResults = 8 * prefetch.GroupSize

// queuedResult is a call of Handler.Finish that has yet to be made.
type queuedResult struct {
	handler Handler
	// prefetcher is handler, or nil if that is no Prefetcher.
	prefetcher Prefetcher
	result     Result
}

// queueResult delays handler.Finish until the end of the task at most, so that the cache misses of many handlers overlap.
func (w *worker) queueResult(handler Handler, result Result) {
	prefetcher, _ := handler.(Prefetcher)
	if prefetcher != nil {
		prefetcher.Prefetch(0)
	}
	if w.results = append(w.results, queuedResult{handler, prefetcher, result}); len(w.results) == maxQueuedResults {
		w.deliverResults()
	}
}

func (w *worker) deliverResults() {
	for i := -prefetch.GroupSize; i < len(w.results) && len(w.results) > 0; i++ {
		if ahead := i + prefetch.GroupSize; ahead < len(w.results) && w.results[ahead].prefetcher != nil {
			w.results[ahead].prefetcher.Prefetch(1)
		}
		if i >= 0 {
			w.results[i].handler.Finish(w.results[i].result)
		}
	}
	clear(w.results)
	w.results = w.results[:0]
}
