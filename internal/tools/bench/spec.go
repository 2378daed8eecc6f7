package bench

import (
	"bytes"
	"cmp"
	"embed"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"slices"
	"time"

	"go.yaml.in/yaml/v3"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

// IDKind is the format of order IDs.
type IDKind string

// The formats of order IDs.
const (
	IDUUID       IDKind = "uuid"
	IDSequential IDKind = "sequential"
	IDLongPrefix IDKind = "long_prefix"
)

const (
	unlimitedStock = 1_000_000_000_000
	unlimitedFunds = 1_000_000_000_000
	maxLineCount   = 100
)

// Spec describes a workload. docs/benchmarking.md documents each field.
type Spec struct {
	Name   string  `yaml:"name" json:"name"`
	Phases []Phase `yaml:"phases" json:"phases"`

	Accounts       int64    `yaml:"accounts" json:"accounts"`
	Items          int      `yaml:"items" json:"items"`
	ZipfExponent   float64  `yaml:"zipf_exponent" json:"zipf_exponent"`
	StockPerOrder  *float64 `yaml:"stock_per_order" json:"stock_per_order"` // Nil means unlimited stock.
	HotItemSeconds float64  `yaml:"hot_item_seconds" json:"hot_item_seconds"`

	Stock            *int64  `yaml:"stock" json:"stock,omitempty"`     // Of each item. It overrides StockPerOrder.
	Balance          *int64  `yaml:"balance" json:"balance,omitempty"` // Nil means unlimited funds.
	UnfundedFraction float64 `yaml:"unfunded_fraction" json:"unfunded_fraction,omitempty"`
	Coupons          int64   `yaml:"coupons" json:"coupons,omitempty"` // 0 means one for each order.
	Copies           int64   `yaml:"copies" json:"copies,omitempty"`
	DistinctOrders   int64   `yaml:"distinct_orders" json:"distinct_orders,omitempty"`
	MinLines         int     `yaml:"min_lines" json:"min_lines,omitempty"`

	OrderIDs             IDKind  `yaml:"order_ids" json:"order_ids"`
	MaxLines             int     `yaml:"max_lines" json:"max_lines"`
	MaxQuantity          int64   `yaml:"max_quantity" json:"max_quantity"`
	PerShopperLimit      int64   `yaml:"per_shopper_limit" json:"per_shopper_limit"`
	SharedCouponFraction float64 `yaml:"shared_coupon_fraction" json:"shared_coupon_fraction"`
	DuplicateFraction    float64 `yaml:"duplicate_fraction" json:"duplicate_fraction"`
	RetryRefused         bool    `yaml:"retry_refused" json:"retry_refused"`

	StockReadRate int64 `yaml:"stock_read_rate" json:"stock_read_rate"`
	OrderReadRate int64 `yaml:"order_read_rate" json:"order_read_rate"`
	RestockRate   int64 `yaml:"restock_rate" json:"restock_rate"`
	RestockUnits  int64 `yaml:"restock_units" json:"restock_units"`
	CaptureRate   int64 `yaml:"capture_rate" json:"capture_rate"`
	CancelRate    int64 `yaml:"cancel_rate" json:"cancel_rate"`

	CachedReadRate  int64  `yaml:"cached_read_rate" json:"cached_read_rate,omitempty"`
	MaxStalenessMs  uint32 `yaml:"max_staleness_ms" json:"max_staleness_ms,omitempty"`
	ListRate        int64  `yaml:"list_rate" json:"list_rate,omitempty"`
	BatchStockReads bool   `yaml:"batch_stock_reads" json:"batch_stock_reads,omitempty"`
	ScaleCallRates  bool   `yaml:"scale_call_rates" json:"scale_call_rates,omitempty"`

	CaptureFraction   float64   `yaml:"capture_fraction" json:"capture_fraction,omitempty"`
	CancelFraction    float64   `yaml:"cancel_fraction" json:"cancel_fraction,omitempty"`
	PaymentDelayMs    [2]uint32 `yaml:"payment_delay_ms" json:"payment_delay_ms,omitzero"`
	AbandonedFraction float64   `yaml:"abandoned_fraction" json:"abandoned_fraction,omitempty"`

	HoldTimeoutMs  uint32  `yaml:"hold_timeout_ms" json:"hold_timeout_ms,omitempty"`
	ExpireAtSecond float64 `yaml:"expire_at_second" json:"expire_at_second,omitempty"` // It overrides HoldTimeoutMs.
	FeedConsumers  uint32  `yaml:"feed_consumers" json:"feed_consumers,omitempty"`
}

// Phase is an interval with a constant order rate.
type Phase struct {
	Seconds     float64 `yaml:"seconds" json:"seconds"`
	Rate        float64 `yaml:"rate" json:"rate"`
	HotFraction float64 `yaml:"hot_fraction" json:"hot_fraction"`
}

//go:embed builtin/*.yaml
var builtinFiles embed.FS

// LoadSpec returns the built-in workload called nameOrPath, or else parses the file at that path.
func LoadSpec(nameOrPath string) (Spec, error) {
	data, err := builtinFiles.ReadFile("builtin/" + nameOrPath + ".yaml")
	if err != nil {
		data, err = os.ReadFile(nameOrPath)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return Spec{}, fmt.Errorf("workload %q is not a file or one of zipf, hot, sellout, soldout", nameOrPath)
	}
	if err != nil {
		return Spec{}, err
	}
	spec, err := parseSpec(data)
	if err != nil {
		return Spec{}, fmt.Errorf("workload %q: %w", nameOrPath, err)
	}
	return spec, nil
}

func newDefaultSpec() Spec {
	return Spec{
		Name:          "custom",
		Phases:        []Phase{{Seconds: 30, Rate: 5000}},
		Accounts:      1_000_000,
		Items:         5000,
		ZipfExponent:  0.9,
		OrderIDs:      IDUUID,
		MaxLines:      1,
		MaxQuantity:   1,
		StockReadRate: 100,
		OrderReadRate: 100,
		RestockUnits:  100,
	}
}

func decodeStrictly[T any](data []byte, target *T) error {
	decoder := yaml.NewDecoder(bytes.NewReader(data))
	decoder.KnownFields(true)
	return decoder.Decode(target)
}

func parseSpec(data []byte) (Spec, error) { return newDefaultSpec().applyYAML(data) }

// Override returns s with the given fields, which are a YAML flow mapping without its braces.
func (s Spec) Override(fields string) (Spec, error) { return s.applyYAML([]byte("{" + fields + "}")) }

func (s Spec) applyYAML(data []byte) (Spec, error) {
	if err := decodeStrictly(data, &s); err != nil {
		return Spec{}, err
	}
	return s, s.validate()
}

func (s Spec) validate() error {
	var errs []error
	checkRange := func(field string, value, low, high float64) {
		if !(value >= low && value <= high) { // Also rejects NaN.
			errs = append(errs, fmt.Errorf("%s is %.10g, expected %.10g to %.10g", field, value, low, high))
		}
	}
	checkRange("the number of phases", float64(len(s.Phases)), 1, 1000)
	for index, phase := range s.Phases {
		checkRange(fmt.Sprintf("phases[%d].seconds", index), phase.Seconds, 0.001, 86400)
		checkRange(fmt.Sprintf("phases[%d].rate", index), phase.Rate, 0.001, 1e8)
		checkRange(fmt.Sprintf("phases[%d].hot_fraction", index), phase.HotFraction, 0, 1)
	}
	checkRange("accounts", float64(s.Accounts), 1, 1e9)
	checkRange("items", float64(s.Items), 1, 1e6)
	checkRange("zipf_exponent", s.ZipfExponent, 0, 10)
	checkRange("hot_item_seconds", s.HotItemSeconds, 0, 86400)
	checkRange("max_lines", float64(s.MaxLines), 1, float64(min(maxLineCount, s.Items)))
	checkRange("min_lines", float64(s.MinLines), 0, float64(min(maxLineCount, s.Items)))
	checkRange("unfunded_fraction", s.UnfundedFraction, 0, 1)
	checkRange("coupons", float64(s.Coupons), 0, 1e9)
	checkRange("copies", float64(s.Copies), 0, 1e9)
	checkRange("distinct_orders", float64(s.DistinctOrders), 0, 1e9)
	checkRange("max_quantity", float64(s.MaxQuantity), 1, 100)
	checkRange("per_shopper_limit", float64(s.PerShopperLimit), 0, 1e9)
	checkRange("shared_coupon_fraction", s.SharedCouponFraction, 0, 1)
	checkRange("duplicate_fraction", s.DuplicateFraction, 0, 1)
	checkRange("stock_read_rate", float64(s.StockReadRate), 0, 1e7)
	checkRange("order_read_rate", float64(s.OrderReadRate), 0, 1e7)
	checkRange("restock_rate", float64(s.RestockRate), 0, 1e7)
	checkRange("restock_units", float64(s.RestockUnits), 1, 1e6)
	checkRange("capture_rate", float64(s.CaptureRate), 0, 1e7)
	checkRange("cancel_rate", float64(s.CancelRate), 0, 1e7)
	checkRange("cached_read_rate", float64(s.CachedReadRate), 0, 1e8)
	checkRange("list_rate", float64(s.ListRate), 0, 1e7)
	checkRange("capture_fraction", s.CaptureFraction, 0, 1)
	checkRange("cancel_fraction", s.CancelFraction, 0, 1)
	checkRange("capture_fraction plus cancel_fraction", s.CaptureFraction+s.CancelFraction, 0, 1)
	checkRange("payment_delay_ms[1]", float64(s.PaymentDelayMs[1]), float64(s.PaymentDelayMs[0]), 86_400_000)
	checkRange("abandoned_fraction", s.AbandonedFraction, 0, 1)
	if s.CachedReadRate > 0 {
		checkRange("max_staleness_ms", float64(s.MaxStalenessMs), 1, 86_400_000)
	}
	if s.hasPayments() && s.CaptureRate+s.CancelRate > 0 {
		errs = append(errs, errors.New("capture_rate and cancel_rate cannot be combined with capture_fraction or cancel_fraction"))
	}
	checkRange("expire_at_second", s.ExpireAtSecond, 0, 86400)
	checkRange("feed_consumers", float64(s.FeedConsumers), 0, jorvikv1.MaxPartitionCount)
	if s.StockPerOrder != nil {
		checkRange("stock_per_order", *s.StockPerOrder, 0, 1000)
	}
	if s.Stock != nil {
		checkRange("stock", float64(*s.Stock), 0, unlimitedStock)
	}
	if s.Balance != nil {
		checkRange("balance", float64(*s.Balance), 0, unlimitedFunds)
	}
	if !slices.Contains([]IDKind{IDUUID, IDSequential, IDLongPrefix}, s.OrderIDs) {
		errs = append(errs, fmt.Errorf("order_ids is %q, expected uuid, sequential or long_prefix", s.OrderIDs))
	}
	return errors.Join(errs...)
}

// Scale returns s with its phases scaled in proportion, so that the highest rate is peakRate and
// they last duration in all. A zero argument keeps that dimension. With ScaleCallRates the rates of calls follow.
func (s Spec) Scale(peakRate float64, duration time.Duration) Spec {
	var currentPeak, currentSeconds float64
	for _, phase := range s.Phases {
		currentPeak = max(currentPeak, phase.Rate)
		currentSeconds += phase.Seconds
	}
	s.Phases = slices.Clone(s.Phases)
	for index := range s.Phases {
		phase := &s.Phases[index]
		if peakRate != 0 {
			phase.Rate = phase.Rate / currentPeak * peakRate
		}
		if duration != 0 {
			phase.Seconds = phase.Seconds / currentSeconds * duration.Seconds()
		}
	}
	for _, rate := range s.listCallRates() {
		if s.ScaleCallRates && peakRate != 0 {
			*rate = int64(math.Ceil(float64(*rate) * peakRate / currentPeak))
		}
	}
	return s
}

// Adjust is Override with each of fieldLists in turn, followed by Scale. A rate of calls in fieldLists is not scaled.
func (s Spec) Adjust(peakRate float64, duration time.Duration, fieldLists ...string) (Spec, error) {
	applyFields := func() (err error) {
		for _, fields := range fieldLists {
			err = cmp.Or(err, decodeStrictly([]byte("{"+fields+"}"), &s))
		}
		return err
	}
	if err := applyFields(); err != nil {
		return Spec{}, err
	}
	if err := s.validate(); err != nil {
		return Spec{}, err
	}
	// Config.Validate reports a peakRate or a duration that is out of range.
	s = s.Scale(peakRate, duration)
	scaledPhases := s.Phases
	err := applyFields()
	s.Phases = scaledPhases
	return s, err
}

func (s *Spec) listCallRates() []*int64 {
	return []*int64{&s.StockReadRate, &s.OrderReadRate, &s.CachedReadRate, &s.ListRate, &s.RestockRate, &s.CaptureRate, &s.CancelRate}
}

func (s *Spec) hasPayments() bool { return s.CaptureFraction+s.CancelFraction > 0 }

func (s *Spec) getPaymentDelays() (low, high time.Duration) {
	return time.Duration(s.PaymentDelayMs[0]) * time.Millisecond, time.Duration(s.PaymentDelayMs[1]) * time.Millisecond
}

func (s Spec) repeatsOrders() bool { return s.Copies > 1 || s.DistinctOrders > 0 }
func (s Spec) sharesCoupons() bool { return s.SharedCouponFraction > 0 || s.Coupons > 0 }

// returnsStock reports whether stock can rise during a run.
func (s *Spec) returnsStock() bool {
	return s.RestockRate > 0 || s.CancelRate > 0 || s.CancelFraction > 0 || s.HoldTimeoutMs > 0 || s.ExpireAtSecond > 0
}
