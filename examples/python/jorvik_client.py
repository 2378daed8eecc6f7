"""A small client of Jorvik's HTTP API, on the standard library alone.

    python3 examples/python/jorvik_client.py ORDER_ID http://127.0.0.1:7401 [GATEWAY_URL...]

places, captures and refunds an order on the catalog of the README's quick start.
"""

import concurrent.futures
import http.client
import json
import os
import random
import socket
import sys
import threading
import time
import urllib.error
import urllib.request

MAX_SEND_TIMEOUT_SECONDS = 15
MAX_SURVEY_TIMEOUT_SECONDS = 1
CLUSTER_ID_HEADER = "jorvik-cluster-id"
# A gateway refuses a call for this cluster at once, and names its own.
UNKNOWN_CLUSTER_ID = "0000000000000000"

# gRPC status codes. After any other, a send may have taken effect.
NOT_FOUND = 5
ALREADY_EXISTS = 6
PERMISSION_DENIED = 7
RESOURCE_EXHAUSTED = 8
# NOT_FOUND, ALREADY_EXISTS and FAILED_PRECONDITION describe the stored state.
STATE_CODES = frozenset({NOT_FOUND, ALREADY_EXISTS, 9})
# INVALID_ARGUMENT, PERMISSION_DENIED, UNIMPLEMENTED and UNAUTHENTICATED describe one send to one gateway.
REFUSAL_CODES = frozenset({3, PERMISSION_DENIED, 12, 16})


class RequestError(Exception):
    """No send of this call can take effect. code is a gRPC status code, and docs/api.md says whether a repeat may succeed."""

    def __init__(self, code, message):
        super().__init__(message)
        self.code = code


class ClusterMismatchError(RequestError):
    """gateway_urls lead to two clusters, or only to another than the Client's. To move to that cluster, create a new Client."""

    def __init__(self, message):
        super().__init__(PERMISSION_DENIED, message)


class OutcomeUnknownError(Exception):
    """The request may have taken effect. Repeat it with the same IDs, or call resolve_order."""


class RedirectRefusingHandler(urllib.request.HTTPRedirectHandler):
    """urllib would follow a redirect with a GET, whose reply is not the answer to the POST."""

    def redirect_request(self, *_):
        return None


OPENER = urllib.request.build_opener(RedirectRefusingHandler)


class Client:
    """Repeats each call on the next gateway until it has an answer. 64-bit integers arrive as strings.

    It stays with the first cluster that it reaches.
    """

    def __init__(self, gateway_urls, token=None, timeout_seconds=30):
        self._gateway_urls = list(gateway_urls)
        if not self._gateway_urls:
            raise ValueError("gateway_urls is empty")
        # The gateway at which a call starts. Each call advances its own copy, so threads may share a Client.
        self._gateway_index = 0
        self._headers = {"Content-Type": "application/json"}
        if token:
            self._headers["Authorization"] = f"Bearer {token}"
        self._needs_survey = len(self._gateway_urls) > 1
        self._timeout_seconds = timeout_seconds
        # A call outlasts two silent gateways. A smaller share would abandon slow ones.
        self._send_timeout_seconds = min(MAX_SEND_TIMEOUT_SECONDS, timeout_seconds / min(len(self._gateway_urls), 3))

    def place_order(self, order_id, shopper_id, quantities, amount, **optional_fields):
        """Returns outcome and state. Only a state of held or captured confirms the order."""
        # A placement's FAILED_PRECONDITION stores nothing, and ends with an upgrade.
        return self._post("/v1/orders", {ALREADY_EXISTS}, order_id=order_id, shopper_id=shopper_id, lines=build_lines(quantities), amount=amount, **optional_fields)

    def resolve_order(self, order_id):
        """Returns outcome and state, and aborts order_id if it has no outcome."""
        return self._post("/v1/orders:resolve", order_id=order_id)

    def capture_order(self, order_id):
        # A delayed send may find an order that a later send did not.
        return self._post("/v1/orders:capture", STATE_CODES - {NOT_FOUND}, order_id=order_id)["order"]

    def refund_order(self, request_id, order_id, quantities, amount):
        return self._post("/v1/orders:refund", request_id=request_id, order_id=order_id, returned_lines=build_lines(quantities), amount=amount)["order"]

    def _post(self, path, final_codes=STATE_CODES, /, **fields):
        """final_codes are the answers which prove that no earlier send can take effect."""
        deadline = time.monotonic() + self._timeout_seconds
        body = json.dumps(fields).encode()
        if self._needs_survey and CLUSTER_ID_HEADER not in self._headers:
            self._survey_gateways()
        may_take_effect, last_error = False, None
        max_delay_seconds = 0.01
        mismatched_indexes = set()
        # The gateways at which a send that named no cluster may have taken effect.
        unidentified_indexes = set()

        def check_same_cluster():
            if CLUSTER_ID_HEADER in self._headers and unidentified_indexes - {gateway_index}:
                raise OutcomeUnknownError(f"POST {path} had a send without an answer to a gateway whose cluster is not known")

        gateway_index = self._gateway_index
        while (remaining_seconds := deadline - time.monotonic()) > 0:
            request = urllib.request.Request(self._gateway_urls[gateway_index] + path, body, self._headers.copy())
            mismatched_indexes.discard(gateway_index)
            try:
                reply = self._send(request, min(self._send_timeout_seconds, remaining_seconds))
                check_same_cluster()
                return reply
            except ClusterMismatchError as error:
                mismatched_indexes.add(gateway_index)
                if len(mismatched_indexes) == len(self._gateway_urls):
                    if not may_take_effect:
                        raise
                    raise OutcomeUnknownError(f"POST {path} had a send without an answer, and then: {error}") from error
                last_error = error
            except RequestError as error:
                if error.code in STATE_CODES | REFUSAL_CODES:
                    check_same_cluster()
                    if error.code in final_codes or not may_take_effect:
                        raise
                    raise OutcomeUnknownError(f"POST {path} had a send without an answer, and then: {error}") from error
                may_take_effect |= error.code != RESOURCE_EXHAUSTED
                last_error = error
            except (OSError, http.client.HTTPException) as error:
                may_take_effect |= not isinstance(getattr(error, "reason", None), (ConnectionRefusedError, socket.gaierror))
                last_error = error
            if may_take_effect and not request.has_header(CLUSTER_ID_HEADER.capitalize()):
                unidentified_indexes.add(gateway_index)
            failed_index, gateway_index = gateway_index, (gateway_index + 1) % len(self._gateway_urls)
            if self._gateway_index == failed_index:
                self._gateway_index = gateway_index
            # Random, growing delays keep many clients from retrying at the same moment.
            time.sleep(max(0, min(random.uniform(0, max_delay_seconds), deadline - time.monotonic())))
            max_delay_seconds = min(1, 2 * max_delay_seconds)
        raise OutcomeUnknownError(f"POST {path} had no answer within {self._timeout_seconds} s") from last_error

    def _survey_gateways(self):
        """Adopts the cluster of the gateways that answer in time, so that a first send and its retry cannot reach two clusters."""
        timeout_seconds = min(MAX_SURVEY_TIMEOUT_SECONDS, self._send_timeout_seconds / 4)
        headers = {**self._headers, CLUSTER_ID_HEADER: UNKNOWN_CLUSTER_ID}
        # A malformed URL fails only the call that is sent to it.
        urls = [url for url in self._gateway_urls if "://" in url]
        replies = {start_send(urllib.request.Request(url + "/v1/status", headers=headers), timeout_seconds): url for url in urls}
        answers = [reply for reply in concurrent.futures.wait(replies, timeout_seconds).done if not reply.exception()]
        urls_by_cluster_id = {cluster_id: replies[reply] for reply in answers if (cluster_id := reply.result()[1])}
        if len(urls_by_cluster_id) > 1:
            raise ClusterMismatchError(f"gateway_urls lead to several clusters: {urls_by_cluster_id}; list the gateways of one")
        for cluster_id in urls_by_cluster_id:
            self._headers.setdefault(CLUSTER_ID_HEADER, cluster_id)
        self._needs_survey = not answers

    def _send(self, request, timeout_seconds):
        """Raises RequestError for any error that a gateway reports, and HTTPException for a reply that is not a gateway's."""
        status, cluster_id, body = send_with_timeout(request, timeout_seconds)
        if cluster_id and cluster_id != (expected_id := self._headers.setdefault(CLUSTER_ID_HEADER, cluster_id)):
            message = f"{request.full_url} serves cluster {cluster_id}, but this Client is for cluster {expected_id}"
            # A send that began before the first reply named no cluster, so the gateway has not refused it.
            if not request.has_header(CLUSTER_ID_HEADER.capitalize()):
                raise OutcomeUnknownError(message)
            raise ClusterMismatchError(message)
        try:
            reply = json.loads(body)
            if status == 200:
                return reply
            raise RequestError(int(reply["code"]), reply["message"])
        except (ValueError, KeyError, TypeError) as error:
            raise http.client.HTTPException(f"{request.full_url} gave HTTP {status} with a body that is not the API's") from error


def start_send(request, timeout_seconds):
    """Returns a Future of a thread, because a socket's timeout bounds neither name resolution nor a reply that arrives in parts."""
    reply = concurrent.futures.Future()

    def complete_reply():
        try:
            reply.set_result(send_request(request, timeout_seconds))
        except Exception as error:
            reply.set_exception(error)

    threading.Thread(target=complete_reply, daemon=True).start()
    return reply


def send_with_timeout(request, timeout_seconds):
    reply = start_send(request, timeout_seconds)
    if not concurrent.futures.wait([reply], timeout_seconds).done:
        raise TimeoutError(f"{request.full_url} did not answer within {timeout_seconds:.3f} s")
    return reply.result()


def send_request(request, timeout_seconds):
    """Returns the HTTP status, the gateway's cluster ID or None, and the body."""
    try:
        response = OPENER.open(request, timeout=timeout_seconds)
    except urllib.error.HTTPError as error:
        response = error
    with response:
        return response.status, response.headers[CLUSTER_ID_HEADER], response.read()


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
