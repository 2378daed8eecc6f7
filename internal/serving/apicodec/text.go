package apicodec

import (
	"strings"

	"google.golang.org/protobuf/reflect/protoreflect"
)

// ReplaceInvalidUTF8 replaces the bytes that are not UTF-8 in all string fields of message, except those of maps.
// JSON encoders and the standard decoders would otherwise reject the whole message.
func ReplaceInvalidUTF8(message protoreflect.Message) {
	for field, value := range message.Range {
		switch {
		case field.IsMap():
		case field.IsList():
			for index := range value.List().Len() {
				value.List().Set(index, replaceInValue(field, value.List().Get(index)))
			}
		default:
			message.Set(field, replaceInValue(field, value))
		}
	}
}

func replaceInValue(field protoreflect.FieldDescriptor, value protoreflect.Value) protoreflect.Value {
	if field.Kind() == protoreflect.StringKind {
		return protoreflect.ValueOfString(strings.ToValidUTF8(value.String(), "\ufffd"))
	}
	if field.Kind() == protoreflect.MessageKind {
		ReplaceInvalidUTF8(value.Message())
	}
	return value
}
