// Command openapi3 converts the OpenAPI 2 document of protoc-gen-openapiv2, on standard input, to OpenAPI 3.
package main

import (
	"encoding/json"
	"log"
	"os"
	"strings"

	"github.com/getkin/kin-openapi/openapi2"
	"github.com/getkin/kin-openapi/openapi2conv"
	"github.com/getkin/kin-openapi/openapi3"
)

func main() {
	var source openapi2.T
	if err := json.NewDecoder(os.Stdin).Decode(&source); err != nil {
		log.Fatal(err)
	}
	document, err := openapi2conv.ToV3(&source)
	if err != nil {
		log.Fatal(err)
	}
	markNullableFields(document)
	markStreams(document)
	// OpenAPI 2 can describe a bearer token only as an arbitrary header.
	document.Components.SecuritySchemes["token"].Value = openapi3.NewSecurityScheme().
		WithType("http").WithScheme("bearer").WithDescription("Needed if the gateway requires tokens.")
	encoder := json.NewEncoder(os.Stdout)
	encoder.SetIndent("", "  ")
	if err := encoder.Encode(document); err != nil {
		log.Fatal(err)
	}
}

// markNullableFields allows null for timestamps and messages, because a response gives an unset one as null.
func markNullableFields(document *openapi3.T) {
	for _, message := range document.Components.Schemas {
		for name, field := range message.Value.Properties {
			switch {
			case field.Ref == "":
				field.Value.Nullable = field.Value.Format == "date-time"
			case field.Value.Type.Is(openapi3.TypeObject): // OpenAPI 3.0 ignores the siblings of a reference.
				nullable := &openapi3.Schema{Type: field.Value.Type, Nullable: true, AllOf: openapi3.SchemaRefs{field}}
				message.Value.Properties[name] = nullable.NewRef()
			}
		}
	}
}

// markStreams gives the watch routes their media type. Their schema describes each line.
func markStreams(document *openapi3.T) {
	for path, item := range document.Paths.Map() {
		if strings.HasSuffix(path, ":watch") {
			response := item.Get.Responses.Status(200).Value
			response.Content = openapi3.Content{"application/x-ndjson": response.Content["application/json"]}
		}
	}
}
