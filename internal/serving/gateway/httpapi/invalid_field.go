package httpapi

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"iter"
	"slices"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// findInvalidElement returns the path of the first element of a list in data that protojson refuses, such as
// "orders[31].metadata", or "". protojson itself gives only a column, or nothing. message is not changed.
func findInvalidElement(data []byte, message protoreflect.Message) string {
	fields := message.Descriptor().Fields()
	for name, list := range iterateMembers(data) {
		field := cmp.Or(fields.ByTextName(name), fields.ByJSONName(name))
		if field == nil || !field.IsList() || field.Message() == nil || list[0] != '[' {
			continue
		}
		index, element := 0, message.NewField(field).List().NewElement().Message()
		for _, value := range iterateMembers(list) {
			if protojson.Unmarshal(value, element.Interface()) != nil {
				return fmt.Sprintf("%s[%d]%s", field.TextName(), index, findInvalidField(value, element))
			}
			index++
		}
	}
	return ""
}

// findInvalidField returns a dot and the path within data, or "" if no single field is invalid. It overwrites message.
func findInvalidField(data []byte, message protoreflect.Message) string {
	const maxElementSize = 128 << 10 // It exceeds every valid order, and bounds the copies.
	if len(data) > maxElementSize {
		return ""
	}
	for name, value := range iterateMembers(data) {
		encodedName, _ := json.Marshal(name) // Strings always encode.
		member := slices.Concat([]byte("{"), encodedName, []byte(":"), value, []byte("}"))
		if name != "" && protojson.Unmarshal(member, message.Interface()) != nil {
			return fmt.Sprintf(".%.64s", cmp.Or(findInvalidElement(member, message), name))
		}
	}
	return ""
}

// iterateMembers yields the members of an object, or the elements of an array with empty names, up to any syntax error.
func iterateMembers(data []byte) iter.Seq2[string, json.RawMessage] {
	return func(yield func(string, json.RawMessage) bool) {
		decoder := json.NewDecoder(bytes.NewReader(data))
		start, err := decoder.Token()
		if _, isContainer := start.(json.Delim); err != nil || !isContainer {
			return
		}
		for decoder.More() {
			var name string
			if start == json.Delim('{') {
				token, _ := decoder.Token() // Decode repeats any error.
				name, _ = token.(string)
			}
			var value json.RawMessage
			if decoder.Decode(&value) != nil || !yield(name, value) {
				return
			}
		}
	}
}
