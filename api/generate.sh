#!/usr/bin/env bash
# Regenerates the Go code and the OpenAPI document from the protos, with pinned tool versions.
set -euo pipefail
cd "$(dirname "$0")"

GOBIN=$(mktemp -d)
export GOBIN
trap 'rm -r "$GOBIN"' EXIT

go install github.com/bufbuild/buf/cmd/buf@v1.75.0
go install google.golang.org/protobuf/cmd/protoc-gen-go@v1.36.12
go install google.golang.org/grpc/cmd/protoc-gen-go-grpc@v1.6.2
go install github.com/planetscale/vtprotobuf/cmd/protoc-gen-go-vtproto@v0.6.0
go install github.com/grpc-ecosystem/grpc-gateway/v2/protoc-gen-{grpc-gateway,openapiv2}@v2.34.0

export PATH=$GOBIN:$PATH
buf lint
buf generate
go run ./internal/openapi3 <jorvik/v1/openapi.swagger.json >jorvik/v1/openapi.json
rm jorvik/v1/openapi.swagger.json
