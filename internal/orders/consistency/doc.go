// Package consistency has the rules that every snapshot obeys, for `jorvik audit`. It does no I/O.
//
// Most rules say that two sums agree for every key. A Visitor turns listed elements or stored rows into
// their terms. A server condenses the terms of its rows into a Summary, so that an audit need not fetch them.
package consistency
