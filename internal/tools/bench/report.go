package bench

import (
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"time"
)

// Report is the result of one worker's run, or of several merged.
type Report struct {
	Run     RunIdentity `json:"run"`
	Workers []int64     `json:"workers"` // The indexes of the workers in this report.

	Summary Summary   `json:"summary"`
	Windows []Summary `json:"windows,omitempty"`

	ViolationCount int64             `json:"violation_count"`
	Violations     []string          `json:"violations"`               // The first ones.
	ErrorExamples  map[string]string `json:"error_examples,omitempty"` // By gRPC code for orders, and by operation for other calls.

	Sales *Sales `json:"sales,omitempty"` // Nil if stock is unlimited, or a worker is missing.

	StartTime time.Time `json:"start_time"`
	// ElapsedSeconds runs to the end of the schedule or to the last answer, whichever is later.
	ElapsedSeconds float64 `json:"elapsed_seconds"`
	NextFirstOrder int64   `json:"next_first_order"`

	Seconds Series      `json:"seconds"`
	Stock   StockReport `json:"stock"`
	Feed    *FeedReport `json:"feed,omitempty"` // Nil if no stream was needed.

	// Storms have no violations of their own: those are in the main report.
	Storms []*Report `json:"storms,omitempty"`
}

// RunIdentity is equal in the reports of all workers of a run.
type RunIdentity struct {
	Spec        Spec      `json:"workload"`
	Interface   Interface `json:"interface"`
	Prefix      string    `json:"prefix"`
	Seed        uint64    `json:"seed"`
	FirstOrder  int64     `json:"first_order"`
	WorkerCount int64     `json:"worker_count"`
}

func (r *run) newReport() *Report {
	return &Report{
		Run:            RunIdentity{r.Spec, r.Interface, r.Prefix, r.Seed, r.FirstOrder, r.WorkerCount},
		Workers:        []int64{r.WorkerIndex},
		ErrorExamples:  r.recorder.errorExamples,
		StartTime:      r.start,
		ElapsedSeconds: max(r.schedule.duration, r.recorder.lastAnswer).Seconds(),
		NextFirstOrder: r.FirstOrder + r.schedule.orderCount,
		Seconds:        r.recorder.seconds,
	}
}

func (r *Report) addStorm(storm *Report) {
	r.ViolationCount += storm.ViolationCount
	r.Violations = append(r.Violations, storm.Violations...)
	storm.ViolationCount, storm.Violations = 0, nil
	r.Storms = append(r.Storms, storm)
}

// IsComplete reports whether every worker is included, and therefore stock was reconciled.
func (r *Report) IsComplete() bool { return int64(len(r.Workers)) == r.Run.WorkerCount }

func (r *Report) addViolation(format string, args ...any) {
	if r.ViolationCount++; len(r.Violations) < maxReportedViolations {
		r.Violations = append(r.Violations, fmt.Sprintf(format, args...))
	}
}

// reconcileWorkers makes the checks that need the answers of all workers.
func (r *Report) reconcileWorkers() {
	r.reconcileFeed()
	r.reconcileStock()
}

// Merge combines the reports of different workers of one run.
func Merge(reports []*Report) (*Report, error) {
	if len(reports) == 0 {
		return nil, errors.New("no report to merge")
	}
	first := reports[0]
	merged := &Report{Run: first.Run, StartTime: first.StartTime, NextFirstOrder: first.NextFirstOrder, Sales: first.Sales, ErrorExamples: map[string]string{}}
	merged.Stock = StockReport{ItemPrefix: first.Stock.ItemPrefix, Initial: first.Stock.Initial}
	for _, report := range reports {
		if len(report.Storms) != len(first.Storms) {
			return nil, fmt.Errorf("report of workers %v: it has %d storms, and the first report has %d", report.Workers, len(report.Storms), len(first.Storms))
		}
		if err := merged.add(report); err != nil {
			return nil, fmt.Errorf("report of workers %v: %w", report.Workers, err)
		}
	}
	slices.Sort(merged.Workers)
	if merged.IsComplete() && !first.IsComplete() {
		merged.reconcileWorkers()
	}
	merged.summarize()
	for index := range first.Storms {
		storms := make([]*Report, len(reports))
		for worker, report := range reports {
			storms[worker] = report.Storms[index]
		}
		storm, err := Merge(storms)
		if err != nil {
			return nil, fmt.Errorf("storm %d: %w", index+1, err)
		}
		merged.addStorm(storm)
	}
	return merged, nil
}

func (r *Report) add(other *Report) error {
	switch {
	case len(other.Workers) == 0 || other.ElapsedSeconds <= 0 || other.Run.Spec.validate() != nil || slices.Contains(other.Seconds, nil) || slices.Contains(other.Storms, nil):
		return errors.New("it is not a report of jorvik bench --json")
	case !reflect.DeepEqual(other.Run, r.Run) || !other.Stock.isValid(r.Run.Spec.Items):
		return errors.New("its workload, interface, prefix, seed, first order or worker count differs from the first report's")
	case other.StartTime.Sub(r.StartTime).Abs() > time.Second:
		return fmt.Errorf("its start time %v differs from the first report's %v", other.StartTime, r.StartTime)
	case slices.ContainsFunc(other.Workers, func(worker int64) bool { return slices.Contains(r.Workers, worker) }):
		return errors.New("it repeats a worker")
	}
	r.Workers = append(r.Workers, other.Workers...)
	r.ViolationCount += other.ViolationCount
	r.Violations = append(r.Violations, other.Violations...)
	r.ElapsedSeconds = max(r.ElapsedSeconds, other.ElapsedSeconds)
	maps.Copy(r.ErrorExamples, other.ErrorExamples)
	for index, second := range other.Seconds {
		r.Seconds.getSecond(time.Duration(index) * time.Second).merge(second)
	}
	r.Stock.merge(&other.Stock)
	if other.Feed != nil {
		if r.Feed == nil {
			r.Feed = &FeedReport{ResolvedTS: other.Feed.ResolvedTS}
		}
		r.Feed.merge(other.Feed)
	}
	return nil
}
