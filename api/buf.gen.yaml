version: v2
plugins:
  - local: protoc-gen-go
    out: .
    opt: paths=source_relative
  - local: protoc-gen-go-grpc
    out: .
    opt: paths=source_relative
  - local: protoc-gen-go-vtproto
    out: .
    opt: [paths=source_relative, features=marshal+unmarshal+size]
  - local: protoc-gen-grpc-gateway
    out: .
    opt: [paths=source_relative, grpc_api_configuration=http_rules.yaml]
  - local: protoc-gen-openapiv2
    out: jorvik/v1
    strategy: all
    opt:
      - grpc_api_configuration=http_rules.yaml
      - openapi_configuration=openapi_options.yaml
      - allow_merge=true
      - merge_file_name=openapi
      - json_names_for_fields=false
