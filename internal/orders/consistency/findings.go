package consistency

import "fmt"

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

// Merge adds other.
func (c *RowCounts) Merge(other RowCounts) {
	c.Orders += other.Orders
	c.Holds += other.Holds
	c.Items += other.Items
	c.Accounts += other.Accounts
	c.Coupons += other.Coupons
}

func (c RowCounts) String() string {
	return fmt.Sprintf("%d orders, %d holds, %d items, %d accounts, %d coupons", c.Orders, c.Holds, c.Items, c.Accounts, c.Coupons)
}

// MaxNamedViolations bounds a ViolationList.
const MaxNamedViolations = 10_000

// ViolationList holds the first violations.
type ViolationList struct {
	Messages    []string
	IsTruncated bool
}

// Add formats a violation.
func (l *ViolationList) Add(format string, args ...any) {
	if len(l.Messages) == MaxNamedViolations {
		l.IsTruncated = true
		return
	}
	l.Messages = append(l.Messages, fmt.Sprintf(format, args...))
}

// Merge adds those of other.
func (l *ViolationList) Merge(other ViolationList) {
	l.IsTruncated = l.IsTruncated || other.IsTruncated
	for _, message := range other.Messages {
		l.Add("%s", message)
	}
}
