// Package csvimport reads the CSV files of `jorvik import`, as spreadsheets save them, and [Import] writes
// their rows to a cluster.
//
// [Stage] validates a whole file and copies its rows to temporary files, so that the rows that are
// imported are exactly those that were validated, even if the source is a pipe or changes afterwards.
// A cell with more than one reading is an error that names the line and the cause. Only the caller can
// give a meaning to a further column of a coupon file: see [CouponColumns].
//
// [EscapeText] is the inverse for exported files. Importing an escaped identifier yields the original.
package csvimport
