package audit

import (
	"context"
	"fmt"
	"hash/maphash"
	"runtime"
	"slices"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/client"
	"github.com/jorvik-market/jorvik/internal/tools/gatewaypool"
)

const (
	maxNamedViolations = 10_000
	// A scan that names violations keeps about this many keys, of about 150 bytes each.
	maxRetainedKeys = 2_000_000
	maxNamingScans  = 4
)

// Config configures an audit. Only Connection is required.
type Config struct {
	Connection  client.Config
	Concurrency int                  // Partitions that are listed at once. 0 selects the number of cores.
	OnProgress  func(rowCount int64) // Called concurrently, once per page.
}

// RowCounts has the size of each table.
type RowCounts struct {
	Orders   int64 `json:"orders"`
	Holds    int64 `json:"holds"`
	Items    int64 `json:"items"`
	Accounts int64 `json:"accounts"`
	Coupons  int64 `json:"coupons"`
}

// GetTotal returns the number of rows in all tables.
func (c RowCounts) GetTotal() int64 { return c.Orders + c.Holds + c.Items + c.Accounts + c.Coupons }

func (c *RowCounts) merge(other RowCounts) {
	c.Orders += other.Orders
	c.Holds += other.Holds
	c.Items += other.Items
	c.Accounts += other.Accounts
	c.Coupons += other.Coupons
}

func (c RowCounts) String() string {
	return fmt.Sprintf("%d orders, %d holds, %d items, %d accounts, %d coupons", c.Orders, c.Holds, c.Items, c.Accounts, c.Coupons)
}

// Report is the result of an audit.
type Report struct {
	SnapshotTS uint64    `json:"snapshot_ts,string"`
	Rows       RowCounts `json:"rows"`
	Violations []string  `json:"violations"` // Empty if the snapshot is consistent.
	// IsTruncated means that there are more violations than are named.
	IsTruncated bool `json:"truncated"`
}

type violationList struct {
	messages    []string
	isTruncated bool
}

func (l *violationList) add(format string, args ...any) {
	if len(l.messages) == maxNamedViolations {
		l.isTruncated = true
		return
	}
	l.messages = append(l.messages, fmt.Sprintf(format, args...))
}

func (l *violationList) merge(other violationList) {
	l.isTruncated = l.isTruncated || other.isTruncated
	for _, message := range other.messages {
		l.add("%s", message)
	}
}

// Run audits a fresh snapshot. An error means that the audit is incomplete.
func Run(ctx context.Context, config Config) (*Report, error) {
	if config.Concurrency == 0 {
		config.Concurrency = min(runtime.GOMAXPROCS(0), 32)
	}
	gateways, err := gatewaypool.Dial(config.Connection, config.Concurrency/4)
	if err != nil {
		return nil, err
	}
	defer gateways.Close()
	snapshot, err := gateways.ReadSnapshot(ctx, &jorvikv1.ReadSnapshotRequest{})
	if err != nil {
		return nil, fmt.Errorf("taking a snapshot: %w", err)
	}
	s := &scanner{Config: config, gateways: gateways, snapshotTS: snapshot.SnapshotTs}
	totals := &sketch{seed: maphash.MakeSeed()}
	bounds := new(boundChecker)
	defer bounds.closeFiles()
	counts, violations, err := s.scanTables(ctx, totals, bounds)
	if err != nil {
		return nil, err
	}
	if err := bounds.reportViolations(&violations); err != nil {
		return nil, fmt.Errorf("grouping purchases and refunds in TMPDIR: %w", err)
	}
	if err := s.nameMismatches(ctx, totals, counts, &violations); err != nil {
		return nil, fmt.Errorf("the snapshot is inconsistent, but the scan for the affected keys failed: %w", err)
	}
	slices.Sort(violations.messages)
	return &Report{SnapshotTS: s.snapshotTS, Rows: counts, Violations: append([]string{}, violations.messages...), IsTruncated: violations.isTruncated}, nil
}

func (s *scanner) nameMismatches(ctx context.Context, totals *sketch, counts RowCounts, violations *violationList) error {
	buckets := totals.listNonZeroBuckets()
	keysPerBucket := 1 + max(counts.Orders, counts.Holds, counts.Items, counts.Accounts, counts.Coupons)/bucketCount
	for scanCount := 0; len(buckets) > 0; scanCount++ {
		if scanCount == maxNamingScans || violations.isTruncated {
			violations.isTruncated = true
			return nil
		}
		selected := buckets[:min(len(buckets), max(1, int(maxRetainedKeys/keysPerBucket)))]
		buckets = buckets[len(selected):]
		sums := newExactSums(totals.seed, selected)
		if _, _, err := s.scanTables(ctx, sums, nil); err != nil {
			return err
		}
		previousCount := len(violations.messages)
		if sums.reportMismatches(violations); len(violations.messages) == previousCount {
			violations.add("two scans of snapshot_ts %d returned different rows", s.snapshotTS)
		}
	}
	return nil
}
