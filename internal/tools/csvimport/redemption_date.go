package csvimport

import (
	"regexp"
	"slices"
	"strconv"
	"time"
)

// Databases write their epochs and their minimum and maximum dates for NULL. All of those are outside these years.
const (
	minRedemptionYear = 2002
	maxRedemptionYear = 2037
)

var (
	// timestampPattern matches a date with a numeric or named month, and an optional weekday, time and time zone.
	timestampPattern = regexp.MustCompile(`^(?i:(mon|tue|wed|thu|fri|sat|sun)[a-z]*,? )?` +
		`(?P<date>\d{1,4}([-/.年月] ?\d{1,4}){2}[日.]?|\d\d?(\.|st|nd|rd|th| de)?[ /-]?\pL{3,}\.?(,| de)?[ /-]?\d{2,4}|` +
		`(?i:(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*)\.? +\d\d?(st|nd|rd|th)?(,? \d{4})?)` +
		`((T|,? | at )\d\d?[:.]\d\d[\d:.,]*(\pZ?(?i:[ap]m|uhr)| ?(Z|UTC|[A-Z]{1,3}T)| ?[+-][\d:]+| (?P<year>\d{4}))*)?$`)
	digitsPattern = regexp.MustCompile(`\d+`)
)

func isRedemptionYear(year int) bool { return minRedemptionYear <= year && year <= maxRedemptionYear }

// isRedemptionDate reports whether cell is a date that cannot be a placeholder.
func isRedemptionDate(cell string) bool {
	if !timestampPattern.MatchString(cell) {
		return false
	}
	// Any field of two digits may be the year, so each must be a day, a month or such a year, and one must exceed 1.
	maxYear := 0
	for _, digits := range digitsPattern.FindAllString(timestampPattern.ReplaceAllString(cell, "$date $year"), -1) {
		year, _ := strconv.Atoi(digits)
		if len(digits) <= 2 {
			year += 2000
		}
		if !isRedemptionYear(year) && (year != 2001 || len(digits) > 2) {
			return false
		}
		maxYear = max(maxYear, year)
	}
	return isRedemptionYear(maxYear)
}

// isPlaceholderNumber reports whether cell is a number other than 0 and 1 that is no redemption date as Unix time,
// as a spreadsheet's day number, or as YYYYMMDD.
func isPlaceholderNumber(cell string) bool {
	integer := digitsPattern.FindString(cell)
	number, _ := strconv.ParseInt(integer, 10, 64)
	if !countPattern.MatchString(cell) || number <= 1 {
		return false
	}
	const spreadsheetDaysAtUnixEpoch, secondsPerDay = 25569, 24 * 60 * 60
	return !slices.ContainsFunc([]int{
		time.Unix(number, 0).UTC().Year(), time.UnixMilli(number).UTC().Year(), time.UnixMicro(number).UTC().Year(), time.Unix(0, number).UTC().Year(),
		time.Unix((number-spreadsheetDaysAtUnixEpoch)*secondsPerDay, 0).UTC().Year(), int(number / 10_000),
	}, isRedemptionYear)
}
