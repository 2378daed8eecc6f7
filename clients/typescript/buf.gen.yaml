version: v2
clean: true
inputs:
  - directory: ../../api
    paths: [../../api/jorvik/v1/order_store.proto]
plugins:
  - local: protoc-gen-es
    out: src/generated
    opt: [target=ts, import_extension=js]
