// Package runbook defines the codes that start the messages of /readyz and `jorvik status`.
// docs/runbook.md has an entry for each code.
package runbook

import (
	"fmt"
	"strings"
)

// Code names a condition of a process, a shard or the cluster. Scripts may depend on it, so a value never changes.
type Code string

// Format returns the message "[CODE] text".
func (c Code) Format(text string) string { return "[" + string(c) + "] " + text }

// Errorf is fmt.Errorf for a message that starts with the code.
func (c Code) Errorf(format string, arguments ...any) error {
	return fmt.Errorf(c.Format("%w"), fmt.Errorf(format, arguments...))
}

// CutCode reverses Format. It returns an empty code and all of message if that does not start with a code.
func CutCode(message string) (code Code, text string) {
	prefix, text, hasSeparator := strings.Cut(message, "] ")
	name, hasBracket := strings.CutPrefix(prefix, "[")
	if !hasSeparator || !hasBracket {
		return "", message
	}
	return Code(name), text
}
