package audit

import (
	"context"
	"fmt"
	"hash/maphash"
	"runtime"
	"slices"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/client"
	"github.com/jorvik-market/jorvik/internal/orders/consistency"
	"github.com/jorvik-market/jorvik/internal/tools/gatewaypool"
)

const (
	// A scan that names violations keeps about this many keys, of about 150 bytes each.
	maxRetainedKeys = 2_000_000
	maxNamingScans  = 4
)

// Config configures an audit. Only Connection is required.
type Config struct {
	Connection  client.Config
	Concurrency int                  // Partitions that are listed at once. 0 selects the number of cores.
	OnProgress  func(rowCount int64) // Called concurrently, once per page.
	// RunsOnServers makes the servers check their own rows. The tables are then listed only to name violations.
	RunsOnServers bool
}

// RowCounts has the size of each table.
type RowCounts = consistency.RowCounts

// Report is the result of an audit.
type Report struct {
	SnapshotTS uint64    `json:"snapshot_ts,string"`
	Rows       RowCounts `json:"rows"`
	Violations []string  `json:"violations"` // Empty if the snapshot is consistent.
	// IsTruncated means that there are more violations than are named.
	IsTruncated bool `json:"truncated"`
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
	if !config.RunsOnServers {
		return s.auditListings(ctx)
	}
	if report, err := s.auditOnServers(ctx); report != nil || err != nil {
		return report, err
	}
	report, err := s.auditListings(ctx)
	if err == nil && len(report.Violations) == 0 {
		report.Violations = []string{"the servers have found a violation that the listings do not show"}
	}
	return report, err
}

func (s *scanner) auditListings(ctx context.Context) (*Report, error) {
	totals := &sketch{seed: maphash.MakeSeed()}
	bounds := new(boundChecker)
	defer bounds.closeFiles()
	counts, violations, err := s.scanTables(ctx, totals, bounds)
	if err != nil {
		return nil, err
	}
	if err := bounds.reportViolations(&violations); err != nil {
		return nil, err
	}
	if err := s.nameMismatches(ctx, totals, counts, &violations); err != nil {
		return nil, fmt.Errorf("the snapshot is inconsistent, but the scan for the affected keys failed: %w", err)
	}
	return s.buildReport(counts, violations), nil
}

func (s *scanner) buildReport(counts RowCounts, violations consistency.ViolationList) *Report {
	slices.Sort(violations.Messages)
	return &Report{SnapshotTS: s.snapshotTS, Rows: counts, Violations: append([]string{}, violations.Messages...), IsTruncated: violations.IsTruncated}
}

func (s *scanner) nameMismatches(ctx context.Context, totals *sketch, counts RowCounts, violations *consistency.ViolationList) error {
	buckets := totals.listNonZeroBuckets()
	keysPerBucket := 1 + max(counts.Orders, counts.Holds, counts.Items, counts.Accounts, counts.Coupons)/bucketCount
	for scanCount := 0; len(buckets) > 0; scanCount++ {
		if scanCount == maxNamingScans || violations.IsTruncated {
			violations.IsTruncated = true
			return nil
		}
		selected := buckets[:min(len(buckets), max(1, int(maxRetainedKeys/keysPerBucket)))]
		buckets = buckets[len(selected):]
		sums := newExactSums(totals.seed, selected)
		if _, _, err := s.scanTables(ctx, sums, nil); err != nil {
			return err
		}
		previousCount := len(violations.Messages)
		if sums.reportMismatches(violations); len(violations.Messages) == previousCount {
			violations.Add("two scans of snapshot_ts %d returned different rows", s.snapshotTS)
		}
	}
	return nil
}
