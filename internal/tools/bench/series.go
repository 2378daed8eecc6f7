package bench

import (
	"time"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

// Counts classifies orders. Scheduled is the sum of the fields from Committed to Unsent.
type Counts struct {
	Scheduled      int64 `json:"scheduled"`
	Committed      int64 `json:"committed"`
	SoldOut        int64 `json:"sold_out"`
	StockReserved  int64 `json:"stock_reserved"`
	CouponRedeemed int64 `json:"coupon_redeemed"`
	LimitExceeded  int64 `json:"limit_exceeded"`
	OtherRejected  int64 `json:"other_rejected"`
	Aborted        int64 `json:"aborted"`
	Refused        int64 `json:"refused"`
	Unsent         int64 `json:"unsent"`

	// Orders that were retried or resolved, by the result of their first send.
	RetriedUnknown int64 `json:"retried_unknown"`
	RetriedRefused int64 `json:"retried_refused"`
}

func (c *Counts) addOrder(status orderStatus) {
	c.Scheduled++
	switch result := status.getResult(); {
	case result == statusRefused:
		c.Refused++
		return
	case result == statusUnsent:
		c.Unsent++
	case result == statusCommitted:
		c.Committed++
	case result == statusAborted:
		c.Aborted++
	case status.getRejectReason() == jorvikv1.RejectReason_REJECT_REASON_SOLD_OUT:
		c.SoldOut++
	case status.getRejectReason() == jorvikv1.RejectReason_REJECT_REASON_STOCK_RESERVED:
		c.StockReserved++
	case status.getRejectReason() == jorvikv1.RejectReason_REJECT_REASON_COUPON_REDEEMED:
		c.CouponRedeemed++
	case status.getRejectReason() == jorvikv1.RejectReason_REJECT_REASON_LIMIT_EXCEEDED:
		c.LimitExceeded++
	default:
		c.OtherRejected++
	}
	if status&flagUnknown != 0 {
		c.RetriedUnknown++
	} else if status&flagRefused != 0 {
		c.RetriedRefused++
	}
}

func (c *Counts) merge(other Counts) {
	c.Scheduled += other.Scheduled
	c.Committed += other.Committed
	c.SoldOut += other.SoldOut
	c.StockReserved += other.StockReserved
	c.CouponRedeemed += other.CouponRedeemed
	c.LimitExceeded += other.LimitExceeded
	c.OtherRejected += other.OtherRejected
	c.Aborted += other.Aborted
	c.Refused += other.Refused
	c.Unsent += other.Unsent
	c.RetriedUnknown += other.RetriedUnknown
	c.RetriedRefused += other.RetriedRefused
}

// Calls describes the calls of one operation.
type Calls struct {
	Count   int64     `json:"count"`
	Latency Histogram `json:"latency"` // Of the calls that succeeded.
	Refused int64     `json:"refused,omitempty"`
}

func (c *Calls) summarize() Percentiles { return c.Latency.summarize(c.Count) }

// Second describes the orders and operations that were scheduled in one second of a run.
type Second struct {
	Index  int    `json:"second"`
	Counts Counts `json:"counts"`
	// CommitsAnswered counts the commits acknowledged in this second, whenever they were scheduled.
	CommitsAnswered int64             `json:"commits_answered"`
	Orders          Percentiles       `json:"orders"`  // Derived from Latency and Counts.
	Latency         Histogram         `json:"latency"` // Of orders whose first send got an outcome.
	RetriedLatency  Histogram         `json:"retried_latency"`
	Operations      map[string]*Calls `json:"operations,omitempty"`
}

func (s *Second) getOperation(name string) *Calls {
	if s.Operations == nil {
		s.Operations = map[string]*Calls{}
	}
	if s.Operations[name] == nil {
		s.Operations[name] = &Calls{}
	}
	return s.Operations[name]
}

func (s *Second) merge(other *Second) {
	s.Counts.merge(other.Counts)
	s.CommitsAnswered += other.CommitsAnswered
	s.Latency.merge(other.Latency)
	s.RetriedLatency.merge(other.RetriedLatency)
	for name, calls := range other.Operations {
		if calls != nil {
			total := s.getOperation(name)
			total.Count += calls.Count
			total.Refused += calls.Refused
			total.Latency.merge(calls.Latency)
		}
	}
}

// Series has one element for each second from the start of a run.
type Series []*Second

func (s *Series) getSecond(offset time.Duration) *Second {
	index := int(max(offset, 0) / time.Second)
	for len(*s) <= index {
		*s = append(*s, &Second{Index: len(*s)})
	}
	return (*s)[index]
}
