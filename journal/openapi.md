# OpenAPI 3

grpc-gateway's generator writes version 2, and is the one that reads our routes from `api/http_rules.yaml` instead of from annotations. So `api/generate.sh`
converts its output with kin-openapi. That happens at generation, so the library is not linked into the binary.

A plain conversion would describe the wrong responses: the gateway writes an unset timestamp or message as `null`, which version 3 forbids unless a field is `nullable`.
The converter marks those fields, gives the watch routes their media type, and declares the bearer token. `TestOpenAPIDocumentIsValidAndDescribesRealCalls`
validates the document, and real requests and responses against it.
