package status

import (
	"fmt"
	"slices"
	"strings"

	"github.com/jorvik-market/jorvik/internal/base/runbook"
)

// A merged line names at most this many subjects, and this many different details.
const maxListedSubjects, maxListedDetails = 8, 3

// warning is one condition of one shard, node, link or zone.
type warning struct {
	code runbook.Code
	text string
	// subject and the optional detail differ between the warnings of one cause.
	subject, detail string
	// cause is zero for a warning that is never merged.
	cause cause
}

// cause holds the parts of the line "NOUN SUBJECTS PREDICATE: DETAILS; REMEDY". The remedy is optional.
type cause struct{ noun, predicate, remedy string }

func newNodeWarning(code runbook.Code, address, predicate, pluralPredicate string) warning {
	return warning{
		code: code, text: fmt.Sprintf("node %s %s", address, predicate),
		subject: address, cause: cause{noun: "nodes", predicate: pluralPredicate},
	}
}

// mergeWarnings returns one line for each cause, in the order of their first warnings.
func mergeWarnings(warnings []warning) (lines []string) {
	groups := map[cause][]warning{}
	for _, each := range warnings {
		groups[each.cause] = append(groups[each.cause], each)
	}
	for _, each := range warnings {
		switch group := groups[each.cause]; {
		case each.cause == cause{} || len(group) == 1:
			lines = append(lines, each.code.Format(each.text))
		case len(group) > 1:
			lines = append(lines, each.code.Format(formatGroup(group)))
			delete(groups, each.cause)
		}
	}
	return lines
}

func formatGroup(group []warning) string {
	var subjects, details []string
	for _, each := range group {
		subjects = append(subjects, each.subject)
		if each.detail != "" {
			details = append(details, each.detail)
		}
	}
	shared := group[0].cause
	line := fmt.Sprintf("%s %s %s", shared.noun, joinLimited(subjects, ", ", maxListedSubjects), shared.predicate)
	if slices.Sort(details); len(details) > 0 {
		line += ": " + joinLimited(slices.Compact(details), " / ", maxListedDetails)
	}
	if shared.remedy != "" {
		line += "; " + shared.remedy
	}
	return line
}

func joinLimited(values []string, separator string, maxCount int) string {
	if len(values) <= maxCount {
		return strings.Join(values, separator)
	}
	return fmt.Sprintf("%s and %d more", strings.Join(values[:maxCount], separator), len(values)-maxCount)
}
