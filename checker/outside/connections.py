"""HTTP connections that a thread keeps between its requests, since a TLS handshake costs more than most of those."""

import select
import ssl
import threading
from functools import cache
from http.client import HTTPConnection, HTTPSConnection
from pathlib import Path
from urllib.parse import urlsplit


class Connections(threading.local):
    def __init__(self) -> None:
        self._idle: dict[str, HTTPConnection] = {}

    def take(self, url: str, authority: Path, seconds: float) -> HTTPConnection:
        """A kept one, unless its peer has closed it."""
        if kept := self._idle.pop(url, None):
            if kept.sock and not _has_input(kept):
                kept.sock.settimeout(seconds)
                return kept
            kept.close()
        place = urlsplit(url)
        if place.scheme == "https":
            return HTTPSConnection(place.netloc, timeout=seconds, context=_trusting(authority.read_text()))
        return HTTPConnection(place.netloc, timeout=seconds)

    def keep(self, url: str, connection: HTTPConnection) -> None:
        self._idle[url] = connection


def _has_input(connection: HTTPConnection) -> bool:
    poll = select.poll()
    poll.register(connection.sock, select.POLLIN)
    return bool(poll.poll(0))


@cache
def _trusting(authority: str) -> ssl.SSLContext:
    context = ssl.create_default_context(cadata=authority)
    context.check_hostname = False
    return context
