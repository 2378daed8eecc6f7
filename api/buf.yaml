version: v2
lint:
  use: [STANDARD]
  except: [RPC_RESPONSE_STANDARD_NAME] # GetOrder and GetItem return the resource itself.
