version: v2
lint:
  use: [STANDARD]
  except: [RPC_RESPONSE_STANDARD_NAME] # GetOrder, GetItem and GetAccount return the resource itself.
