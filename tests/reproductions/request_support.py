"""Gives the harnesses' requests the deadline that a destructive one needs, and writes token files."""

import json, urllib.parse, urllib.request

PRECONDITION_REQUIRED = 428
DEADLINE_MILLISECONDS = 3_600_000


def build_deadline_header(clock):
    """`clock` is the value of `wakedisk-clock`. The deadline outlasts every script."""
    clock_id, now = clock.split(":")
    return {"wakedisk-deadline": f"{clock_id}:{int(now) + DEADLINE_MILLISECONDS}"}


def exchange_with_deadline(connection, method, path, body, headers):
    """Returns the response on an `http.client` connection. Repeats a request that was refused for lack of a deadline."""
    connection.request(method, path, body, headers)
    response = connection.getresponse()
    if response.status != PRECONDITION_REQUIRED:
        return response
    connection.close()
    connection.request("GET", "/v1/host", None, headers)
    clock = connection.getresponse().headers["wakedisk-clock"]
    connection.close()
    connection.request(method, path, body, headers | build_deadline_header(clock))
    return connection.getresponse()


class DeadlineHandler(urllib.request.BaseHandler):
    """Does the same as `exchange_with_deadline` in a `urllib` opener."""

    def http_error_428(self, request, *_):
        probe = urllib.request.Request(urllib.parse.urljoin(request.full_url, "/v1/host"), headers=request.headers)
        with self.parent.open(probe, timeout=request.timeout) as response:
            request.headers |= build_deadline_header(response.headers["wakedisk-clock"])
        return self.parent.open(request, timeout=request.timeout)


def format_token_file(scopes_by_token):
    entries = enumerate(scopes_by_token.items())
    return json.dumps([{"name": f"token-{index}", "token": token, "scope": scope} for index, (token, scope) in entries])
