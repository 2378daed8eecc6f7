package schema

import (
	"encoding/binary"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/orders/apierror"
)

// ValidateIdentifier returns an INVALID_ARGUMENT error that names field, unless
// identifier is well formed.
func ValidateIdentifier(field, identifier string) error {
	if defect := findIdentifierDefect(identifier); defect != "" {
		return apierror.NewInvalidError("%s %s", field, defect)
	}
	return nil
}

// GetEchoedID returns identifier as a result may repeat it: empty if it exceeds maxSize or is not
// UTF-8, which would make the client's decoder reject the other results too.
func GetEchoedID(identifier string, maxSize int) string {
	if len(identifier) > maxSize || !utf8.ValidString(identifier) {
		return ""
	}
	return identifier
}

// ValidateOptionalIdentifier is ValidateIdentifier for a field that may be empty.
func ValidateOptionalIdentifier(field, identifier string) error {
	if identifier == "" {
		return nil
	}
	return ValidateIdentifier(field, identifier)
}

// ValidateElement validates an identifier in a repeated field. The format has
// one verb, for index.
func ValidateElement(fieldFormat string, index int, identifier string) error {
	if defect := findIdentifierDefect(identifier); defect != "" {
		return apierror.NewInvalidError(fieldFormat+" %s", index, defect)
	}
	return nil
}

// ValidateReason returns an INVALID_ARGUMENT error unless reason is empty, or one line of text within its limit.
func ValidateReason(reason string) error {
	if len(reason) > jorvikv1.MaxReasonSize {
		return apierror.NewInvalidError("reason has %d bytes; the maximum is %d", len(reason), jorvikv1.MaxReasonSize)
	}
	if defect := findTextDefect(reason); defect != "" {
		return apierror.NewInvalidError("reason %s", defect)
	}
	return nil
}

func findIdentifierDefect(identifier string) string {
	switch {
	case identifier == "":
		return "is required"
	case len(identifier) > jorvikv1.MaxIdentifierSize:
		return fmt.Sprintf("has %d bytes; the maximum is %d", len(identifier), jorvikv1.MaxIdentifierSize)
	case isPrintableASCII(identifier):
		return ""
	}
	return findTextDefect(identifier)
}

func findTextDefect(text string) string {
	switch {
	case !utf8.ValidString(text):
		return fmt.Sprintf("%q is not valid UTF-8", text)
	case strings.ContainsFunc(text, unicode.IsControl):
		return fmt.Sprintf("%q contains a control character", text)
	}
	return ""
}

func isPrintableASCII(text string) bool {
	const eachByte = 0x0101010101010101
	for ; len(text) >= 8; text = text[8:] {
		// The lowest byte that is not printable gets its highest bit in one of the terms.
		if word := binary.LittleEndian.Uint64([]byte(text[:8])); (word|(word-' '*eachByte)|(word+eachByte))&(0x80*eachByte) != 0 {
			return false
		}
	}
	for index := range len(text) {
		if text[index] < ' ' || text[index] > '~' {
			return false
		}
	}
	return true
}

// ValidateBatchSize returns an INVALID_ARGUMENT error if the repeated field has too many elements.
func ValidateBatchSize(field string, count int) error {
	if count > jorvikv1.MaxBatchSize {
		return apierror.NewInvalidError("the request has %d %s; the maximum is %d", count, field, jorvikv1.MaxBatchSize)
	}
	return nil
}

// ValidateIdentifiers validates the size and the elements of a repeated field.
func ValidateIdentifiers(field string, identifiers []string) error {
	if err := ValidateBatchSize(field, len(identifiers)); err != nil {
		return err
	}
	for index, identifier := range identifiers {
		if defect := findIdentifierDefect(identifier); defect != "" {
			return apierror.NewInvalidError("%s[%d] %s", field, index, defect)
		}
	}
	return nil
}
