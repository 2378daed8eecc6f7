"""A small client of Jorvik's HTTP API, on the standard library alone.

    python3 examples/python/jorvik_client.py ORDER_ID http://127.0.0.1:7401 [GATEWAY_URL...]

places, captures and refunds an order on the catalog of the README's quick start.
"""

import http.client
import itertools
import json
import os
import random
import sys
import time
import urllib.error
import urllib.request

RETRYABLE_HTTP_STATUSES = {429, 502, 503, 504}
SEND_TIMEOUT_SECONDS = 15


class RequestError(Exception):
    """The store has refused the request for good. code is a gRPC status code."""

    def __init__(self, code, message):
        super().__init__(message)
        self.code = code


class OutcomeUnknownError(Exception):
    """The request may have taken effect. Repeat it with the same IDs, or call resolve_order."""


class Client:
    """Repeats each call on the next gateway until it has an answer. 64-bit integers arrive as strings."""

    def __init__(self, gateway_urls, token=None, timeout_seconds=30):
        self._gateway_urls = itertools.cycle(gateway_urls)
        self._gateway_url = next(self._gateway_urls)
        self._headers = {"Content-Type": "application/json"}
        if token:
            self._headers["Authorization"] = f"Bearer {token}"
        self._timeout_seconds = timeout_seconds

    def place_order(self, order_id, shopper_id, quantities, amount, **optional_fields):
        """Returns outcome and state. Only a state of held or captured confirms the order."""
        return self._post("/v1/orders", order_id=order_id, shopper_id=shopper_id, lines=build_lines(quantities), amount=amount, **optional_fields)

    def resolve_order(self, order_id):
        """Returns outcome and state, and aborts order_id if it has no outcome."""
        return self._post("/v1/orders:resolve", order_id=order_id)

    def capture_order(self, order_id):
        return self._post("/v1/orders:capture", order_id=order_id)["order"]

    def refund_order(self, request_id, order_id, quantities, amount):
        return self._post("/v1/orders:refund", request_id=request_id, order_id=order_id, returned_lines=build_lines(quantities), amount=amount)["order"]

    def _post(self, path, **fields):
        deadline = time.monotonic() + self._timeout_seconds
        for attempt_index in itertools.count():
            request = urllib.request.Request(self._gateway_url + path, json.dumps(fields).encode(), self._headers)
            try:
                with urllib.request.urlopen(request, timeout=SEND_TIMEOUT_SECONDS) as response:
                    return json.load(response)
            except (OSError, http.client.HTTPException) as error:
                if isinstance(error, urllib.error.HTTPError) and error.code not in RETRYABLE_HTTP_STATUSES:
                    status = json.load(error)
                    raise RequestError(status["code"], status["message"]) from None
                if time.monotonic() > deadline:
                    raise OutcomeUnknownError(f"POST {path} had no answer within {self._timeout_seconds} s") from error
            self._gateway_url = next(self._gateway_urls)
            # Random, growing delays keep many clients from retrying at the same moment.
            time.sleep(random.uniform(0, min(1, 0.01 * 2**attempt_index)))


def build_lines(quantities):
    return [{"item_id": item_id, "quantity": quantity} for item_id, quantity in quantities.items()]


def main(order_id, *gateway_urls):
    store = Client(gateway_urls, token=os.environ.get("JORVIK_TOKEN"))
    placed = store.place_order(order_id, "alice", {"lamp": 2}, amount=3998, hold_timeout_ms=900_000)
    if placed["state"] not in ("ORDER_STATE_HELD", "ORDER_STATE_CAPTURED"):
        sys.exit(f"order {order_id} is not confirmed: {placed}")
    store.capture_order(order_id)
    order = store.refund_order(f"return-{order_id}", order_id, {"lamp": 1}, amount=1999)
    print(f"order {order_id} is {order['state']}, with {order['refunded_amount']} of {order['amount']} refunded")


if __name__ == "__main__":
    if len(sys.argv) < 3:
        sys.exit(__doc__)
    main(*sys.argv[1:])
