openapiOptions:
  file:
    - file: jorvik/v1/admin.proto
      option: &document
        info:
          title: Jorvik order store
          version: v1
        securityDefinitions:
          security:
            token:
              type: TYPE_API_KEY
              in: IN_HEADER
              name: Authorization
              description: '"Bearer " and a token, if the gateway requires tokens.'
        security:
          - securityRequirement:
              token: {}
    - file: jorvik/v1/order_store.proto
      option: *document
